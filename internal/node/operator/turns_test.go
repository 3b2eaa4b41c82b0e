package operator

import (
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
	working := func(member int) int { return workingRank(job, member) }
	if got := ranks(5, working); !slices.Equal(got, []int{0, 1, 2, 3, 4}) {
		t.Errorf("dealers rank %v", got)
	}
	job.Stage = api.Stage_STAGE_DECRYPTING
	if got := ranks(5, working); !slices.Equal(got, []int{4, 3, 0, 1, 2}) {
		t.Errorf("sharers rank %v", got)
	}
	job.Anchors = []*api.Anchor{{Member: 1}, {Member: 5}}
	if got := ranks(5, working); !slices.Equal(got, []int{1, 4, 2, 3, 0}) {
		t.Errorf("with anchors, sharers rank %v", got)
	}
	if got := ranks(5, func(member int) int { return publishingRank(job, member) }); !slices.Equal(got, []int{3, 1, 4, 0, 2}) {
		t.Errorf("publishers rank %v", got)
	}
}

func TestAnchorsAreSetShortlyBeforeTheClose(t *testing.T) {
	const lead = 30 * time.Second
	for _, left := range []time.Duration{time.Second, 20 * time.Second, lead, 100 * time.Second, 24 * time.Hour} {
		for range 200 {
			if ahead := left - anchoringDelay(left, lead); ahead > lead+anchoringSpan || ahead < min(left/2, lead) {
				t.Fatalf("with %v left, anchored %v ahead", left, ahead)
			}
		}
	}
}

func TestStandInsFillEachVacancy(t *testing.T) {
	certificate := new(api.Certificate)
	for _, member := range []uint32{1, 2, 3, 4} {
		certificate.Signatures = append(certificate.Signatures, &api.Certificate_Signature{Member: member})
	}
	tests := []struct {
		batch        uint32
		absent, want []int
	}{
		{0, nil, []int{1, 2, 3, 4}},
		{0, []int{7}, []int{1, 2, 3, 4}},
		{0, []int{2}, []int{1, 2, 3, 4, 5}},
		{6, []int{2}, []int{1, 2, 3, 4, 7}},
		{0, []int{2, 3, 5}, []int{1, 2, 3, 4, 6, 7}},
		{0, []int{1, 2, 3, 5, 6}, []int{1, 2, 3, 4, 7}},
	}
	for _, test := range tests {
		got := keepers(&api.Batch{Number: test.batch, Certificate: certificate}, 7, test.absent)
		if slices.Sort(got); !slices.Equal(got, test.want) {
			t.Errorf("batch %d without %v: kept by %v, want %v", test.batch, test.absent, got, test.want)
		}
	}
}
