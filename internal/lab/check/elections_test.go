package check

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/disclosure"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// asTransferable has each voter rank their pick first, and the next option second.
func asTransferable(h *history.History) {
	h.Run.Workload.Polls[0].Question.Kind = workload.STV
	for pick, voters := range h.Tallies[0].Counts {
		for range voters {
			h.Tallies[0].Rankings = append(h.Tallies[0].Rankings, []int{pick, (pick + 1) % 3})
		}
	}
	for i, cast := range h.Casts {
		places := slices.Repeat([]int{workload.NoAnswer}, 3)
		places[cast.Answer[0]], places[(cast.Answer[0]+1)%3] = 1, 2
		h.Casts[i].Answer = places
	}
	everywhere(h, func(r *history.Record) { r.Counts = nil })
}

func asWide(h *history.History) {
	counts := h.Tallies[0].Counts
	everywhere(h, func(r *history.Record) { r.Counts = nil })
	h.Tallies[0].Counts, h.Tallies[0].Wide = counts, true
}

func TestWhatOnlyReadersOpenIsHeldToWhatWasCast(t *testing.T) {
	for _, test := range []struct {
		name  string
		as    func(*history.History)
		plant func(*history.Tally)
	}{
		{"the rankings as cast", asTransferable, nil},
		{"a ranking lost", asTransferable, func(t *history.Tally) { t.Rankings = t.Rankings[1:] }},
		{"a second choice lost", asTransferable, func(t *history.Tally) { t.Rankings[0] = t.Rankings[0][:1] }},
		{"a ranking reversed", asTransferable, func(t *history.Tally) { slices.Reverse(t.Rankings[0]) }},
		{"a wide poll's counts", asWide, nil},
		{"a vote added", asWide, func(t *history.Tally) { t.Counts[0]++ }},
		{"a narrow poll with no counts", asWide, func(t *history.Tally) { t.Wide = false }},
	} {
		h := newWorld(t).history()
		if test.as(h); test.plant != nil {
			test.plant(&h.Tallies[0])
		}
		violations := History(h).Violations
		if caught := slices.ContainsFunc(violations, func(v Violation) bool { return v.Rule == RightResult }); caught != (test.plant != nil) {
			t.Errorf("%s: %q", test.name, violations)
		}
	}
}

func TestTheCheckerAndTheProductWithholdTheSameGroups(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		group := &workload.Group{Breakdowns: []int{2, 4, 5}, GroupMin: 2 + random.IntN(20)}
		p := &Poll{Poll: &plan.Poll{Group: group}, Acknowledged: map[int]history.Cast{}}
		cells := map[uint32]uint32{}
		for _, serial := range random.Perm(1000)[:1+random.IntN(1+random.IntN(1000))] {
			p.Acknowledged[serial] = history.Cast{}
			cells[uint32(p.GroupOf(serial))]++
		}
		least := uint32(group.GroupMin)
		policy := disclosure.Policy{Roll: disclosure.Breakdowns{2, 4, 5}, Uses: []uint32{0, 1, 2}, GroupMinimum: least, CellMinimum: min(5, least)}
		due, err := disclosure.NewPlan(policy, uint32(len(p.Acknowledged)), maps.All(cells))
		if err != nil {
			t.Fatal(err)
		}
		var want []uint32
		for _, g := range due.Withheld() {
			want = append(want, []uint32{0, 2, 6}[g.Breakdown]+g.Index)
		}
		if got := p.withheld(); !slices.Equal(got, want) {
			t.Fatalf("of %d ballots, with a minimum of %d, the checker withholds %v and the product %v", len(p.Acknowledged), least, got, want)
		}
	}
}
