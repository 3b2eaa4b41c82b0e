package check

import (
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// keepOut has the first voter begin at a time, and open the poll only after its close.
func (w *world) keepOut(began float64) {
	cast := w.lose(closes + 1)
	cast.Scheduled, cast.Began = began, began
}

// sleep has the first voter send at 30 s, get a ticket, and sleep until a time. They are never counted.
func (w *world) sleep(until float64) {
	cast := w.lose(30, gateways[0])
	cast.Slept, cast.Woke, cast.Answered = 31, until, max(until, cast.Answered)
}

func TestALostVoterNeedsAWarning(t *testing.T) {
	testEdges(t, "lost with no warning", []edge{
		{"who began W early, and could not open the poll", 37, 37.01, func(w *world, x float64) { w.keepOut(x) }},
		{"unless the seal warns", 0, 1, func(w *world, x float64) {
			w.keepOut(30)
			w.record.CutShort = x == 1
		}},
		{"no fault excuses it", 0, 1, func(w *world, x float64) {
			w.strike(workload.Pause, gateways, 20, 41)
			w.lose(30)
			w.record.CutShort = x == 1
		}},
		{"nor that the poll failed", 0, 1, func(w *world, x float64) {
			w.keepOut(30)
			w.tooFewAt(closes)
			w.record.CutShort = x == 1
		}},
		{"who slept with a ticket", 0, 1, func(w *world, x float64) {
			w.sleep(46)
			w.record.CutShort = x == 1
		}},
	})
}

func TestAWarningThatComesAfterTheSealCounts(t *testing.T) {
	late := planted{world: func(w *world) { w.keepOut(30) }, history: func(h *history.History) { h.Tallies[0].Warns = true }}.judge(t)
	if p := late.Polls[0]; len(late.Violations) > 0 || p.Lost != 1 || p.EarliestLost != 10 {
		t.Errorf("%d were lost, from %v s early; violations: %q", p.Lost, p.EarliestLost, late.Violations)
	}
}

func TestASleeperIsOwedAReceiptIfTheyWakeInTime(t *testing.T) {
	testEdges(t, "owed a receipt", []edge{
		{"W before the close", 37, 37.01, func(w *world, x float64) {
			w.sleep(x)
			w.record.CutShort = true
		}},
		{"or with a ticket, 3 s before the seal", 41, 41.01, func(w *world, x float64) {
			w.sleep(x)
			w.sealAt(44)
			w.record.CutShort = true
		}},
	})
}

func TestASlowLookUpIsAReasonToWarn(t *testing.T) {
	testEdges(t, "cut short, with no fault", []edge{
		{"of over W", 2.9, 3.1, func(w *world, x float64) {
			cast := &w.casts[0]
			cast.Scheduled, cast.Began, cast.Sent, cast.Answered = 20, 20, 20+x, 25
			w.record.CutShort = true
		}},
	})
}

func TestASleeperIsAReasonToWarnOnlyUntilTheyAreCounted(t *testing.T) {
	testEdges(t, "cut short, with no fault", []edge{
		{"W before the close", 37, 37.1, func(w *world, x float64) {
			cast := &w.casts[0]
			cast.Slept, cast.Woke, cast.Answered = 25, 30, x
			w.record.CutShort = true
		}},
	})
}

func TestAVoterWhomTheLabBeganAfterTheCloseIsCountedApart(t *testing.T) {
	p := planted{world: func(w *world) { w.lose(closes + 1).Scheduled = closes - 0.5 }}.judge(t).Polls[0]
	if p.Lost != 0 || p.BegunLate != 1 {
		t.Errorf("%d were lost, and %d begun late", p.Lost, p.BegunLate)
	}
}

func TestARunDoesNotCountIfItsVotersBeganAfterTheirClose(t *testing.T) {
	beginLate := func(voters int, early float64) func(*world) {
		return func(w *world) {
			w.lose(closes + 1).Scheduled = closes - early
			for i := range voters - 1 {
				late := w.casts[0]
				late.Number, late.Serial = 1000+i, 1000+i
				w.casts = append(w.casts, late)
			}
		}
	}
	for name, test := range map[string]struct {
		world func(*world)
		fails bool
	}{
		"one who would have been owed a receipt": {beginLate(1, 1), true},
		"one of the last second":                 {beginLate(1, 0.99), false},
		"a hundred of those":                     {beginLate(100, 0.1), false},
		"more":                                   {beginLate(101, 0.1), true},
	} {
		violations := planted{world: test.world}.judge(t).Violations
		found := slices.ContainsFunc(violations, func(v Violation) bool { return v.Rule == FairRun && strings.Contains(v.What, "the lab began") })
		if found != test.fails {
			t.Errorf("%s: got %q", name, violations)
		}
	}
}
