package seat

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func ranks(members int, rank func(member int) int) (all []int) {
	for member := 1; member <= members; member++ {
		all = append(all, rank(member))
	}
	return all
}

func TestRanks(t *testing.T) {
	job := &api.Job{
		Stage:  api.Stage_STAGE_KEYGEN,
		Drawn:  &api.Drawn{Committee: make([]*api.Member, 5)},
		Keyed:  &api.Keyed{Dealings: []*api.Dealing{{Member: 2}, {Member: 4}, {Member: 3}}},
		Shares: []*api.Share{{Member: 4}, {Member: 2}, {Member: 5}},
	}
	working := func(member int) int { return records.WorkingRank(job, job, member) }
	if got := ranks(5, working); !slices.Equal(got, []int{0, 1, 2, 3, 4}) {
		t.Errorf("dealers rank %v", got)
	}
	job.Stage = api.Stage_STAGE_DECRYPTING
	if got := ranks(5, working); !slices.Equal(got, []int{3, 0, 1, 2, 4}) {
		t.Errorf("sharers rank %v", got)
	}
	job.Anchors = []*api.Anchor{{Member: 1, Hash: []byte{1}}, {Member: 5, Hash: []byte{1}}}
	if got := ranks(5, working); !slices.Equal(got, []int{0, 2, 3, 4, 1}) {
		t.Errorf("with anchors, sharers rank %v", got)
	}
	job.Lost = []uint32{5}
	if got := ranks(5, working); !slices.Equal(got, []int{0, 1, 2, 3, 4}) {
		t.Errorf("with a loss, sharers rank %v", got)
	}
	if got := ranks(5, func(member int) int { return publishingRank(job.Shares, member) }); !slices.Equal(got, []int{3, 1, 4, 0, 2}) {
		t.Errorf("publishers rank %v", got)
	}
}
