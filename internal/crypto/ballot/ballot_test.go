package ballot

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

func TestBallotNamesItself(t *testing.T) {
	e, pass := toyElection(), testPass(42, 3)
	data := e.cast(pass, testVote)
	if got, want := must(e.Verify(data)).Entry, (Entry{Serial: 42, Weight: 3, Digest: Digest(data), CiphertextDigest: must(e.Verify(data)).Ciphertext.Digest()}); got != want {
		t.Errorf("entry %v, want %v", got, want)
	}
	if must(Peek(data)) != pass.Credential {
		t.Error("Peek found another credential")
	}
	for _, at := range []int{0, len(data) / 2, len(data) - 1} {
		if Digest(flipped(data, at)) == Digest(data) {
			t.Errorf("the digest ignores byte %d", at)
		}
	}
}

func TestIneligibleCredentials(t *testing.T) {
	e := toyElection()
	promoted, renumbered, stolen := testPass(1, 1), testPass(1, 1), testPass(1, 1)
	promoted.Weight++
	renumbered.Serial++
	stolen.Seed = seedOf("thief")
	stolen.Voter = stolen.publicKey()
	otherJob := IssuePass(testRegistrar, testNetwork, testJobNumber+1, 1, 1)
	redirected := otherJob
	redirected.Job = testJobNumber

	for name, pass := range map[string]Pass{
		"another registrar":     IssuePass(signingKey("impostor"), testNetwork, testJobNumber, 1, 1),
		"another network":       IssuePass(testRegistrar, seedOf("testnet"), testJobNumber, 1, 1),
		"another job":           otherJob,
		"a changed job":         redirected,
		"a changed weight":      promoted,
		"a changed serial":      renumbered,
		"a changed key":         stolen,
		"a serial at the limit": testPass(testVoters, 1),
		"no weight":             testPass(1, 0),
		"a weight over the cap": testPass(1, 50001),
	} {
		_, err := e.Verify(e.cast(pass, testVote))
		wantError(t, name, err, ErrIneligible)
	}
	wantError(t, "the last serial and the whole weight", e.CheckCredential(testPass(testVoters-1, 50000).Credential), nil)
}

func TestBadBallots(t *testing.T) {
	e, pass := toyElection(), testPass(1, 1)
	data := e.cast(pass, testVote)
	parts := must(Split(e.Job.Params(), data))
	thief := pass
	thief.Seed = seedOf("thief")
	doubled := slices.Clone(testVote)
	doubled[2] = 2
	illegal := must(e.Job.Encrypt(e.Key, doubled, seedOf("illegal"))).Bytes()

	for name, test := range map[string]struct {
		data []byte
		want error
	}{
		"sealed again":           {Seal(pass, parts.Ciphertext, parts.Proof), nil},
		"empty":                  {nil, ErrMalformed},
		"no proof":               {Seal(pass, parts.Ciphertext, nil), ErrMalformed},
		"oversized":              {slices.Concat(data, data), ErrMalformed},
		"an element beyond q":    {Seal(pass, bytes.Repeat([]byte{0xff}, len(illegal)), parts.Proof), ErrMalformed},
		"signed by another":      {Seal(thief, parts.Ciphertext, parts.Proof), ErrBadSignature},
		"a changed ciphertext":   {flipped(data, CredentialSize), ErrBadSignature},
		"a changed proof":        {flipped(data, len(data)-ed25519.SignatureSize-1), ErrBadSignature},
		"an illegal vote":        {Seal(pass, illegal, parts.Proof), ErrBadProof},
		"a copy of another's":    {Seal(testPass(2, 1), parts.Ciphertext, parts.Proof), ErrBadProof},
		"proved at other weight": {Seal(testPass(1, 2), parts.Ciphertext, parts.Proof), ErrBadProof},
		"a short proof":          {Seal(pass, parts.Ciphertext, parts.Proof[:len(parts.Proof)-1]), ErrBadProof},
	} {
		_, err := e.Verify(test.data)
		wantError(t, name, err, test.want)
	}
	_, _, err := e.Make(pass, doubled)
	wantError(t, "making an illegal vote", err, ErrInvalidAnswer)
}

// Proofs share pooled memory and the poll's cached polynomials, and refusals must leave neither dirty.
func TestPollServesManyGoroutines(t *testing.T) {
	e := toyElection()
	var voters sync.WaitGroup
	for serial := range uint32(32) {
		voters.Go(func() {
			pass := testPass(serial, 1)
			for range 10 {
				data, opening, err := e.Make(pass, testVote)
				wantError(t, "a valid ballot", errors.Join(err, e.checkOpening(data, opening)), nil)
				parts := must(Split(e.Job.Params(), data))
				_, err = e.Verify(Seal(pass, parts.Ciphertext, flipped(parts.Proof, len(parts.Proof)-1)))
				wantError(t, "a damaged proof", err, ErrBadProof)
			}
		})
	}
	voters.Wait()
}

func (e *election) checkOpening(data []byte, opening Opening) error {
	_, err := e.CheckChallenge(NewChallenge(data, opening))
	return err
}

func TestChallenge(t *testing.T) {
	e := toyElection()
	data, opening, err := e.Make(testPass(1, 1), testVote)
	if err != nil {
		t.Fatal(err)
	}
	challenge := NewChallenge(data, opening)
	if vote := must(e.CheckChallenge(challenge)); !slices.Equal(vote, testVote) || challenge.Digest() != Digest(data) {
		t.Errorf("the challenge shows %v, or another digest than its ballot's", vote)
	}
	if bytes.Contains(slices.Concat(challenge.Ballot, challenge.SignatureHash, challenge.Opening), data[len(data)-32:]) {
		t.Error("the challenge gives away the signature")
	}

	otherVote := must(Encode(testContests, []Answer{{1}, {0, 3}, {3, 1}}))
	wantError(t, "another vote", e.checkOpening(data, Opening{opening.Seed, otherVote}), ErrWrongOpening)
	wantError(t, "a short vote", e.checkOpening(data, Opening{opening.Seed, testVote[1:]}), ErrWrongOpening)
	wantError(t, "another ballot", e.checkOpening(e.cast(testPass(1, 1), testVote), opening), ErrWrongOpening)
	wantError(t, "a bad credential", e.checkOpening(flipped(data, CredentialSize-1), opening), ErrIneligible)
	wantError(t, "a bad proof", e.checkOpening(flipped(data, len(data)-80), opening), ErrBadProof)
	_, err = e.CheckChallenge(Challenge{Ballot: data, Opening: challenge.Opening})
	wantError(t, "a ballot that can be cast", err, ErrMalformed)
}

func TestPassText(t *testing.T) {
	pass := IssuePass(testRegistrar, testNetwork, 1<<63, 1<<31, 9)
	text := pass.Text()
	if must(ParsePass(text)) != pass || url.QueryEscape(text) != text || len(text) != 153 {
		t.Errorf("%q does not stand for the pass in a URL", text)
	}
	for name, bad := range map[string]string{
		"cut short":       text[:152],
		"another version": "qg2" + text[3:],
		"a line break":    text[:80] + "\n" + text[81:],
		"spare bits set":  text[:152] + "B",
	} {
		_, err := ParsePass(bad)
		wantError(t, name, err, ErrMalformed)
	}
}

func TestPassKeepsItsSecretOutOfLogs(t *testing.T) {
	pass := testPass(1, 1)
	pass.Seed = [32]byte{211, 211}
	var output strings.Builder
	fmt.Fprintf(&output, "%v %+v %s", pass, &pass, pass)
	slog.New(slog.NewJSONHandler(&output, nil)).Info("voting", "pass", pass)
	if text := output.String(); strings.Contains(text, "211,") || strings.Contains(text, "211 ") {
		t.Errorf("the seed shows in %s", text)
	}
}

func TestCompilesToWebAssembly(t *testing.T) {
	build := exec.Command("go", "build", ".")
	build.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm")
	if output, err := build.CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}

func TestBallotSize(t *testing.T) {
	if size := MaxSize(drawElection(bfv.Standard, 10, 6, benchContests).Job.Params()); size > 55_000 {
		t.Errorf("a ballot may have %d bytes, want at most 55 KB", size)
	}
}
