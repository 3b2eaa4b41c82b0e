package pollcmd

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
)

func TestSigninSaysWhatIsMissing(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll)
	const signin = "signin --url http://localhost --oidc-issuer none --oidc-client-id site"
	s.Refused(command.ExitUsage, "roll-id", signin)
	s.Refused(command.ExitUsage, "is not here", signin+" --poll 1 --register lost.json")
	s.Refused(command.ExitError, "is not there", signin+" --poll 1 --console lost")
	s.Refused(command.ExitError, `"none" is not an address`, signin+" --poll 1")
}
