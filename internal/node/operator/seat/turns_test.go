package seat

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

func ranks(members int, rank func(member int) int) (all []int) {
	for member := 1; member <= members; member++ {
		all = append(all, rank(member))
	}
	return all
}

func TestRanks(t *testing.T) {
	job := &api.Job{
		Stage:         api.Stage_STAGE_KEYGEN,
		Drawn:         &api.Drawn{Committee: make([]*api.Member, 5)},
		Keyed:         &api.Keyed{Dealings: []*api.Dealing{{Member: 2}, {Member: 4}, {Member: 3}}},
		BatchesSigned: []uint32{0, 0, 9, 3, 3},
		Shares:        []*api.Share{{Member: 4}, {Member: 2}, {Member: 5}},
	}
	working := func(member int) int { return workingRank(job, job, member) }
	if got := ranks(5, working); !slices.Equal(got, []int{0, 1, 2, 3, 4}) {
		t.Errorf("dealers rank %v", got)
	}
	job.Stage = api.Stage_STAGE_DECRYPTING
	if got := ranks(5, working); !slices.Equal(got, []int{4, 3, 0, 1, 2}) {
		t.Errorf("sharers rank %v", got)
	}
	job.Anchors = []*api.Anchor{{Member: 1, Hash: []byte{1}}, {Member: 5, Hash: []byte{1}}}
	if got := ranks(5, working); !slices.Equal(got, []int{1, 4, 2, 3, 0}) {
		t.Errorf("with anchors, sharers rank %v", got)
	}
	job.Lost = []uint32{5}
	if got := ranks(5, working); !slices.Equal(got, []int{0, 3, 1, 2, 4}) {
		t.Errorf("with a loss, sharers rank %v", got)
	}
	if got := ranks(5, func(member int) int { return publishingRank(job.Shares, member) }); !slices.Equal(got, []int{3, 1, 4, 0, 2}) {
		t.Errorf("publishers rank %v", got)
	}
}

func TestAnchorsAreSetShortlyBeforeTheClose(t *testing.T) {
	const lead = 30 * time.Second
	closes := time.UnixMilli(1_800_000_000_000)
	s := New(Config{Random: rand.New(rand.NewPCG(1, 1))})
	s.proved = &api.Job{Requested: &api.Requested{Spec: &api.JobSpec{ClosesMs: closes.UnixMilli()}}, Keyed: new(api.Keyed)}
	s.round.stage = api.Stage_STAGE_VOTING
	for _, left := range []time.Duration{time.Second, 20 * time.Second, lead, 100 * time.Second, 24 * time.Hour} {
		for range 200 {
			if ahead := closes.Sub(s.anchoringTime(closes.Add(-left))); ahead > min(left, lead+anchoringSpan) || ahead < min(left/2, lead) {
				t.Fatalf("with %v left, anchored %v ahead", left, ahead)
			}
		}
	}
}
