package ballot

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

func TestVerifyEachBlamesOnlyOffenders(t *testing.T) {
	e := newElection(bfv.Toy, 3, 2, testQuestions)
	good := func(serial uint32) []byte { return e.cast(testPass(serial, 1), testAnswers) }
	parts := must(Split(e.Job.Params(), good(6)))
	ballots := [][]byte{
		good(0)[:200],
		good(1),
		flipped(good(2), CredentialSize-2),
		good(3),
		flipped(good(4), headerSizeV2),
		good(testVoters),
		Seal(testPass(6, 1), parts.Ciphertext, flipped(parts.Proof, 0)),
		good(7),
	}
	want := []error{ErrMalformed, nil, ErrIneligible, nil, ErrBadSignature, ErrIneligible, ErrBadProof, nil}
	for i, verdict := range e.VerifyEach(ballots) {
		wantError(t, "in company", verdict.Err, want[i])
		if want[i] == nil && verdict.Ballot.Entry != (Entry{Serial: uint32(i), Weight: 1, Digest: Digest(ballots[i]), CiphertextDigest: verdict.Ballot.Ciphertext.Digest()}) {
			t.Errorf("ballot %d became %+v", i, verdict.Ballot.Entry)
		}
	}
}
