package cli

import "testing"

func TestSigninSaysWhatIsMissing(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run(createPoll)
	const signin = "signin --url http://localhost --oidc-issuer none --oidc-client-id site"
	s.refused(exitUsage, "roll-id", signin)
	s.refused(exitUsage, "is not here", signin+" --poll 1 --register lost.json")
	s.refused(exitError, "is not there", signin+" --poll 1 --console lost")
	s.refused(exitError, `"none" is not an address`, signin+" --poll 1")
}
