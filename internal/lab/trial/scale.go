package trial

import (
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

const (
	whaleName = "operator-1" // it has the largest stake
	// A whale's poll may wait for its key twice as long as another, and this many
	// seconds more: spare members step in for a silent one only after a delay.
	spareSlack = 1.5
)

// Whale plays a workload that pauses the operator with the largest stake, which
// must be on at least so many committees.
func Whale(w *workload.Workload, committees int) *Trial {
	t := &Trial{Workload: w}
	t.Review = func(j *check.Judgement) {
		var pause *history.Fault
		for _, strike := range j.Strikes {
			if pause == nil && strike.Missed == "" && strike.Do == workload.Pause && strike.Target == workload.BusiestOperator {
				pause = strike.Fault
			}
		}
		if pause == nil || pause.To == nil {
			t.Expect(false, "the busiest operator is paused", "no such fault landed and ended")
			return
		}
		var its, others []float64
		drawn := 0
		for _, p := range j.Polls {
			r := p.Record
			if r == nil || r.Drawn == nil || *r.Drawn < pause.From || *r.Drawn+p.Group.Windows.KeyGen > *pause.To {
				continue
			}
			waits := &others
			if slices.Contains(r.Committee, whaleName) {
				waits, drawn = &its, drawn+1
			}
			if r.Keyed != nil {
				*waits = append(*waits, *r.Keyed-r.Requested)
			}
		}
		t.Expect(drawn >= committees, "it is paused for whole key windows", "of %d polls, from %.1f s to %.1f s", drawn, pause.From, *pause.To)
		t.Expect(len(its) == drawn, "each of them gets its key in time", "%d of %d", len(its), drawn)
		if len(its) == 0 || len(others) == 0 {
			t.Expect(false, "about as fast as the others", "there is nothing to compare")
			return
		}
		t.Expect(median(its) <= 2*median(others)+spareSlack && slices.Max(its) <= 2*slices.Max(others)+spareSlack, "about as fast as the others",
			"median %.2f s and worst %.2f s, against %.2f s and %.2f s for %d others", median(its), slices.Max(its), median(others), slices.Max(others), len(others))
	}
	return t
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

// Rush plays a workload whose polls all start together and close together.
func Rush(w *workload.Workload) *Trial {
	t := &Trial{Workload: w}
	t.Review = func(j *check.Judgement) {
		var requested, closes, keySlack, tallySlack []float64
		for _, p := range j.Polls {
			requested, closes = append(requested, p.Requested), append(closes, p.Closes)
			// A result that the ledger had to publish itself was at the deadline, not before it.
			if r := p.Record; p.Complete() && r.Publisher != "" {
				keySlack = append(keySlack, *r.Drawn+p.Group.Windows.KeyGen-*r.Keyed)
				tallySlack = append(tallySlack, p.Deadline()-*r.Ended)
			}
		}
		starting, closing := slices.Max(requested)-slices.Min(requested), slices.Max(closes)-slices.Min(closes)
		t.Expect(starting <= 1 && closing <= 1, "the polls start and close together", "%d start within %.2f s and close within %.2f s", len(j.Polls), starting, closing)
		t.Expect(len(tallySlack) == len(j.Polls), "none misses a deadline", "%d of %d were published by a member in time", len(tallySlack), len(j.Polls))
		if len(tallySlack) > 0 {
			t.Expect(true, "the least time to spare", "%.1f s for a key and %.1f s for a result", slices.Min(keySlack), slices.Min(tallySlack))
		}
	}
	return t
}
