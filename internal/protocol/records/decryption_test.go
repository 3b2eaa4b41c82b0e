package records_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Group 0 has one voter, and groups 1 and 2 have two each. A forked ledger counts one
// blank ciphertext for group 1 in one history, and for group 2 in the other. Shares of
// both would release groups 1 and 2, and so the lone voter's ballot.
func TestOneTotalWithOtherGroupsWithheldIsAnotherDecryption(t *testing.T) {
	spec := bfv.Spec{Profile: bfv.Toy, Members: 2, Threshold: 2, MaxBallots: 9, MaxWeight: 9, Groups: 3, Questions: []question.Question{{Options: 2, Max: 1}}}
	members := []bfv.Member{{Identity: bytes.Repeat([]byte{1}, 32)}, {Identity: bytes.Repeat([]byte{2}, 32)}}
	job := must(bfv.NewJob([32]byte{}, [32]byte{}, must(bfv.NewParams(spec)), members))
	coefficients := make([]field.Element, bfv.Toy.Degree())
	transcript.Expand([32]byte{}).Elements(coefficients)
	key := must(bfv.ParseKey(bfv.Toy, field.AppendPacked(nil, coefficients)))

	var histories []*api.Job
	for _, group := range []uint32{1, 2} {
		voter, ballots := bfv.Voter{Weight: 1, Group: group}, []uint32{1, 2, 2}
		ciphertext, proof, err := job.EncryptVote(key, voter, []question.Answer{{}}, [bfv.SeedSize]byte{})
		total := must(job.VerifyVote(key, voter, must(ciphertext, err), proof)).Digest()
		ballots[group]++
		histories = append(histories, &api.Job{Closed: &api.Closed{TotalDigest: total[:], Withheld: withheld(2, ballots...)}})
	}
	first, second := histories[0].Closed, histories[1].Closed
	if !bytes.Equal(first.TotalDigest, second.TotalDigest) || !slices.Equal(first.Withheld, []uint32{0, 2}) || !slices.Equal(second.Withheld, []uint32{0, 1}) {
		t.Fatalf("the attack's histories are %v and %v", first, second)
	}
	if records.Decryption(histories[0]) == records.Decryption(histories[1]) {
		t.Error("a member would answer both")
	}
}
