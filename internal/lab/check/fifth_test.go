package check

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// inFifth has keepers 1 and 3 hold the work of the record as it now is.
func (w *world) inFifth() {
	w.edition = 5
	w.leaves.Work = map[uint64][]history.Work{1: {{Holders: 0b101, Dealings: len(w.record.Dealings), Shares: len(w.record.Shares)}}}
}

func TestWorkIsHeldAsBallotsAre(t *testing.T) {
	spoilt := func(spoil func(*history.Work)) func(*world) {
		return func(w *world) {
			w.inFifth()
			spoil(&w.leaves.Work[1][0])
		}
	}
	upgradedAt := func(t float64) func(*world) {
		return func(w *world) {
			w.inFifth()
			w.edition, w.leaves.Began, w.leaves.Work[1][0].Dealings = 4, &t, 0
		}
	}
	for _, sound := range []func(*world){(*world).inFifth, upgradedAt(3)} {
		if violations := (planted{world: sound}).judge(t).Violations; len(violations) > 0 {
			t.Errorf("a sound history has %q", violations)
		}
	}
	for _, test := range []planted{
		{name: "one holder", words: "that 1 boxes of shard 0 hold", world: spoilt(func(work *history.Work) { work.Holders = 0b1001 })},
		{name: "another shard", words: "boxes of shard 1 hold", world: spoilt(func(work *history.Work) { work.Shard = 1 })},
		{name: "a share that nobody holds", words: "hold 6 and 5", world: spoilt(func(work *history.Work) { work.Shares-- })},
		{name: "a dealing that was not taken", words: "hold 7 and 6", world: spoilt(func(work *history.Work) { work.Dealings++ })},
		{name: "dealings attested after the upgrade", words: "hold 0 and 6", world: upgradedAt(1.5)},
	} {
		test.rule = KeptBallots
		t.Run(test.name, test.mustBeCaught)
	}
}

func TestWhenTheSealIsDueInEdition5(t *testing.T) {
	// With the default window D is 27 s. The poll fails 10 s after its close, which is too late unless it was owed D.
	failingAt50 := func(change func(*world, float64)) func(*world, float64) {
		return func(w *world, x float64) {
			w.workload.Polls[0].Windows.Decrypt = 600
			w.tooFewAt(50)
			w.inFifth()
			change(w, x)
		}
	}
	testEdges(t, "first seen to have failed", []edge{
		{"a long dead gateway adds nothing", 0, 0.1, failingAt50(func(w *world, x float64) { w.strike(workload.Kill, gateways[2:], x, 99) })},
		{"nor do two", 1, 0, failingAt50(func(w *world, x float64) { w.strike(workload.Kill, gateways[int(x):], 0, 99) })},
		{"but it did in edition 4", 5, 4, failingAt50(func(w *world, x float64) {
			w.edition = int(x)
			w.strike(workload.Kill, gateways[2:], 0, 99)
		})},
		{"and does if a witness was struck", 90, 5, failingAt50(func(w *world, x float64) {
			w.strike(workload.Kill, gateways[2:], 0, 99)
			w.strike(workload.Slow, gateways[:1], x, x+1)
		})},
	})
	testEdges(t, "ended at", []edge{
		{"a crowd puts the last moment off", 0, 1, func(w *world, x float64) {
			w.faults = append(w.faults, history.Fault{Do: workload.Slow, Nodes: gateways[2:], Holds: true})
			w.workload.Polls[0].Windows.Decrypt = 1200
			w.tooFewAt(closes + 300 + 2.5)
			w.inFifth()
			w.leaves.Crowds = []history.Crowd{{From: 30, To: closes + x}, {Shard: 1, From: 30, To: 99}}
			w.keepWaiting(35, 38)
		}},
		{"by a quarter of the window at most", 642.1, 641.9, func(w *world, x float64) {
			w.faults = append(w.faults, history.Fault{Do: workload.Slow, Nodes: gateways[2:], Holds: true})
			w.workload.Polls[0].Windows.Decrypt = 1200
			w.tooFewAt(x)
			w.inFifth()
			w.leaves.Crowds = []history.Crowd{{From: 30, To: 2000}}
			w.keepWaiting(35, 38)
		}},
	})
}

// keepWaiting has a submission wait for its answer.
func (w *world) keepWaiting(from, until float64) {
	w.flood(1, from)
	w.casts[len(w.casts)-1].Answered = until
}

func TestACrowdThatPutsASealOffHadAWaitingVoter(t *testing.T) {
	putOff := func(wait func(x float64) (from, until float64)) func(*world, float64) {
		return func(w *world, x float64) {
			w.faults = append(w.faults, history.Fault{Do: workload.Slow, Nodes: gateways[2:], Holds: true})
			w.workload.Polls[0].Windows.Decrypt = 1200
			w.tooFewAt(closes + 400)
			w.inFifth()
			w.leaves.Crowds = []history.Crowd{{From: 30, To: closes + 100}}
			w.keepWaiting(wait(x))
		}
	}
	testEdges(t, "in which no voter waited", []edge{
		{"for a second", 0.9, 1, putOff(func(x float64) (float64, float64) { return 35, 35 + x })},
		{"while it lasted", 10, 30, putOff(func(x float64) (float64, float64) { return x, x + 5 })},
	})
}

func TestAPollWithNoTurnLeftAwaitsNoGateway(t *testing.T) {
	// Members are live only until 20 s after the close. That is long enough unless the seal could wait for D.
	testEdges(t, "though 6 members were live", []edge{{"in edition 5", 5, 4, func(w *world, x float64) {
		group := &w.workload.Polls[0]
		group.Windows.Decrypt, group.Misbehaving = 600, workload.Misbehaving{}
		w.casts = slices.DeleteFunc(w.casts, func(cast history.Cast) bool { return cast.Kind != plan.Valid })
		w.strike(workload.Kill, gateways[2:], 39.9, 999)
		w.strike(workload.Kill, operators(7, 10), 30, 999)
		w.strike(workload.Kill, operators(6, 6), 60, 999)
		w.sealAt(67)
		w.fail(decryptionTimeout, closes+600, nil)
		w.inFifth()
		w.edition = int(x)
	}}})
}

func TestOnlyAFullPollWarnsWithNoGateway(t *testing.T) {
	testEdges(t, "warns that it was full", []edge{{"an invalid ballot was too heavy", 0, 1, func(w *world, x float64) {
		w.record.Warnings = []history.Warning{{GivenUp: 1}}
		if at := slices.IndexFunc(w.casts, func(cast history.Cast) bool { return cast.Kind.Invalid() }); x > 0 {
			w.casts[at].Refusal = overWeight
		}
	}}})
}
