package ballot

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

var voters = flag.Uint("voters", 200, "how many of TestAPollForAMillion's million vote; each takes 3 ms")

// Every ballot is made, verified and batched as in a real poll, and the total is decrypted by proved shares.
func TestAPollForAMillion(t *testing.T) {
	e := drawSpec(bfv.Spec{Profile: bfv.Standard, Members: 10, Threshold: 6, MaxBallots: 1_000_000, MaxWeight: 1_000_000, Questions: benchQuestions})
	e.deal()
	params := e.Job.Params()
	total, want := must(bfv.NewCiphertext(bfv.Standard, params.Slots)), make([]uint64, params.CountsLen())

	var mu sync.Mutex
	var workers sync.WaitGroup
	firsts := make(chan uint32)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for first := range firsts {
				sum, picks := e.voteInBatch(first, min(first+MaxBatch, uint32(*voters)))
				mu.Lock()
				total.Add(sum)
				for _, pick := range picks {
					want[pick]++
				}
				mu.Unlock()
			}
		})
	}
	for first := uint32(0); first < uint32(*voters); first += MaxBatch {
		firsts <- first
	}
	close(firsts)
	workers.Wait()

	var values []bfv.MemberValue
	for member := 5; member <= 10; member++ {
		share, verifier := e.share(member, total, nil), must(e.Job.NewShareVerifier(e.Key.Digest(), member, e.keys[member-1], e.slices[member-1]))
		wantError(t, "a share", verifier.Verify(total, nil, share), nil)
		values = append(values, bfv.MemberValue{Member: member, Value: share.Value})
	}
	got := must(params.Tally(total.C0(), nil, values))
	t.Logf("%d ballots in %d slots: %v", *voters, params.Slots, got)
	if !slices.Equal(got, want) {
		t.Errorf("want %v", want)
	}
}

// voteInBatch has a run of serials vote, and returns the sum of their verified ballots and what they picked.
func (e *election) voteInBatch(from, to uint32) (*bfv.Ciphertext, []int) {
	var picks []int
	var encoded [][]byte
	for serial := from; serial < to; serial++ {
		pick := rand.IntN(1 + rand.IntN(16))
		picks, encoded = append(picks, pick), append(encoded, e.cast(testPass(serial, 1), []question.Answer{{pick}}))
	}
	var verified []*Ballot
	for _, verdict := range e.VerifyEach(encoded) {
		verified = append(verified, must(verdict.Ballot, verdict.Err))
	}
	_, sum, err := e.NewBatch(verified)
	return must(sum, err), picks
}
