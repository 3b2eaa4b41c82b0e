package check

import (
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// In all of these the poll closes at 40 s, is sealed by 45 s, and has its deadline at 50 s.

// An edge is one clause of a rule, between two worlds that differ only in a number.
type edge struct {
	name          string
	breaks, keeps float64
	world         func(w *world, x float64)
}

func testEdges(t *testing.T, words string, edges []edge) {
	for _, e := range edges {
		t.Run(e.name, func(t *testing.T) {
			for x, want := range map[float64]bool{e.breaks: true, e.keeps: false} {
				violations := planted{world: func(w *world) { e.world(w, x) }}.judge(t).Violations
				// Planted ballots and faults are not in the plan.
				violations = slices.DeleteFunc(violations, func(v Violation) bool { return v.Rule == FairRun })
				found := slices.ContainsFunc(violations, func(v Violation) bool { return strings.Contains(v.What, words) })
				if found != want || (!want && len(violations) > 0) {
					t.Errorf("with %v, a violation that says %q is wanted: %v; got %q", x, words, want, violations)
				}
			}
		})
	}
}

func TestWhoIsOwedAReceipt(t *testing.T) {
	first, second, third := gateways[:1], gateways[1:2], gateways[2:]
	testEdges(t, "owed a receipt", []edge{
		{"sent a second early", 39, 39.01, func(w *world, x float64) { w.lose(x) }},
		{"and four round trips", 38.59, 38.61, func(w *world, x float64) {
			w.workload.Network.RoundTripMs = 100
			w.lose(x)
		}},
		{"or told that it was in line", 1, 0, func(w *world, x float64) { w.lose(39.9, gateways[:int(x)]...) }},
		{"3 s early if its first gateway was struck", 37, 37.01, func(w *world, x float64) {
			w.strike(workload.Slow, first, 44, 46)
			w.lose(x)
		}},
		{"but at any time if that one had it in line", 1, 0, func(w *world, x float64) {
			w.strike(workload.Kill, first, 39.95, 50)
			w.lose(39.9, gateways[:int(x)]...)
		}},
		{"one that releases falsely spoils no other's word", 2, 1, func(w *world, x float64) {
			w.faults = append(w.faults, history.Fault{Do: workload.Slow, Nodes: first, Betrays: true})
			w.lose(39.5, gateways[:int(x)]...)
		}},
		{"a fault before its sending is no matter", 37.9, 38.1, func(w *world, x float64) {
			w.strike(workload.Pause, first, 30, x)
			w.lose(38)
		}},
		{"nor one after its answer", 45.1, 44.9, func(w *world, x float64) {
			w.strike(workload.Pause, first, x, 46)
			w.lose(38)
		}},
		{"nor one on another gateway", 1, 0, func(w *world, x float64) {
			w.strike(workload.Kill, gateways[int(x):][:1], 30, 50)
			w.lose(38)
		}},
		{"a restarted gateway is struck until the ledger has a quorum", 37.9, 38.1, func(w *world, x float64) {
			w.strike(workload.Kill, first, 30, 31)
			w.strike(workload.Pause, replicas, 30, x)
			w.lose(38)
		}},

		{"a short chance will do if the network worked throughout", 50, 40.5, func(w *world, x float64) {
			w.workload.Polls[0].Windows.Decrypt = 2
			w.strike(workload.Pause, replicas, x, x+0.1)
			w.lose(39)
		}},
		{"3 s before the close + G, less 2 s after a quorum returns", 39.95, 40.05, func(w *world, x float64) {
			w.strike(workload.Kill, replicas, 37, x)
			w.lose(38)
		}},
		{"or a gateway", 33.95, 34.05, func(w *world, x float64) {
			w.strike(workload.Pause, gateways, 20, x)
			w.workload.Network.Shards = 1
			w.strike(workload.Cut, boxes[:2], 39, 45)
			w.sealAt(45)
			w.lose(30)
		}},
		{"a quorum is as many as must sign", 2, 3, func(w *world, x float64) {
			w.workload.Network.Signers = int(x)
			w.strike(workload.Split, replicas[:1], 37, 41)
			w.lose(38)
		}},
		{"the 3 s may come in parts", 41.95, 42.05, func(w *world, x float64) {
			w.strike(workload.Pause, replicas, 39, x)
			w.lose(37)
		}},
		{"a second more for each 2,000 that were sent in the outage", 1950, 2000, func(w *world, x float64) {
			w.strike(workload.Kill, replicas, 36, 39)
			w.flood(int(x), 37)
			w.lose(38)
		}},
		{"but not for those that were sent while it worked", 35.9, 36.1, func(w *world, x float64) {
			w.strike(workload.Kill, replicas, 36, 39)
			w.flood(4000, x)
			w.lose(38)
		}},
		{"an outage puts the last moment off, until five minutes before the deadline", 3334.9, 3335.1, func(w *world, x float64) {
			w.workload.Polls[0].Windows.Decrypt = 3600
			w.strike(workload.Pause, replicas, 37, x)
			w.sealAt(3340)
			w.lose(38)
		}},

		{"it stops for good once every gateway has been struck near the close", 36.9, 37.1, func(w *world, x float64) {
			w.strike(workload.Pause, first, 37.2, 37.3)
			w.strike(workload.Pause, second, 37.4, 37.5)
			w.strike(workload.Pause, third, 30, x)
			w.lose(36)
		}},
		{"or two that had it in line", 1, 2, func(w *world, x float64) {
			w.strike(workload.Kill, gateways[:2], 38, 38.1)
			w.lose(36, gateways[:int(x)]...)
		}},
		{"but not if those were struck earlier", 36.9, 37.1, func(w *world, x float64) {
			w.strike(workload.Kill, gateways[:2], 36.5, x)
			w.lose(36, gateways[:2]...)
		}},
		{"or after it had had its 3 s", 39.1, 38.9, func(w *world, x float64) {
			w.strike(workload.Kill, gateways[:2], x, 39.5)
			w.lose(36, gateways[:2]...)
		}},
	})
}

func TestWhenTheSealIsDue(t *testing.T) {
	// The limit is 2 s after it is due, and the lab sees a failure 0.05 s after it happens.
	testEdges(t, "first seen to have failed", []edge{
		{"2 s after the close", 44, 43.9, func(w *world, x float64) { w.tooFewAt(x) }},
		{"4 s with a gateway under a fault", 46, 45.9, func(w *world, x float64) {
			w.strike(workload.Slow, gateways[2:], 39, 41)
			w.tooFewAt(x)
		}},
		{"2 s after a gateway has been back for 3, if all were out", 46.5, 46.4, func(w *world, x float64) {
			w.strike(workload.Pause, gateways, 36, 39.5)
			w.strike(workload.Slow, gateways[2:], 39, 41)
			w.tooFewAt(x)
		}},
		{"even if all were back by the close", 46.5, 46.4, func(w *world, x float64) {
			w.strike(workload.Pause, gateways, 36, 39.5)
			w.tooFewAt(x)
		}},
		{"but not if one was never out", 44, 43.9, func(w *world, x float64) {
			w.strike(workload.Pause, gateways[1:], 36, 39.5)
			w.tooFewAt(x)
		}},
		{"after 15 s with a quorum, if they were up only while there was none", 62, 61.9, func(w *world, x float64) {
			w.workload.Polls[0].Windows.Decrypt = 60
			w.strike(workload.Pause, replicas, 39.999, 43)
			w.strike(workload.Pause, gateways, 42.5, 70)
			w.tooFewAt(x)
		}},
		{"but not if they only blinked", 46, 45.9, func(w *world, x float64) {
			w.strike(workload.Pause, gateways, 39.4, 39.5)
			w.strike(workload.Slow, gateways[2:], 39, 41)
			w.tooFewAt(x)
		}},
		{"nor if they blinked in turn", 46, 45.9, func(w *world, x float64) {
			w.strike(workload.Pause, gateways[:2], 41, 41.1)
			w.strike(workload.Pause, gateways[2:], 41.5, 41.6)
			w.tooFewAt(x)
		}},
		{"after the last new receipt", 45, 44.9, func(w *world, x float64) {
			w.casts[slices.IndexFunc(w.casts, w.sentOnce)].Answered = 41
			w.tooFewAt(x)
		}},
		{"not after an old one", 44, 43.9, func(w *world, x float64) {
			firstOf(w.casts, plan.Resent).Answered = 41
			w.tooFewAt(x)
		}},
		{"after a quorum returns", 46, 45.9, func(w *world, x float64) {
			w.strike(workload.Pause, replicas, 41, 42)
			w.tooFewAt(x)
		}},
		{"at the close + G with a gateway that holds for ever", 47, 46.9, func(w *world, x float64) {
			w.faults = append(w.faults, history.Fault{Do: workload.Slow, Nodes: gateways[2:], Holds: true})
			w.tooFewAt(x)
		}},
		{"but only while that one is live", 46, 45.9, func(w *world, x float64) {
			w.faults = append(w.faults, history.Fault{Do: workload.Slow, Nodes: gateways[2:], Holds: true})
			w.strike(workload.Kill, gateways[2:], 30, 60)
			w.tooFewAt(x)
		}},
		{"at the close + G at the latest", 47, 46.9, func(w *world, x float64) {
			w.workload.Network.Shards = 1
			w.strike(workload.Kill, boxes[:2], 39.999, 90)
			w.tooFewAt(x)
		}},
	})
}

func (w *world) sentOnce(cast history.Cast) bool {
	return count(w.casts, func(other history.Cast) bool { return other.Ballot == cast.Ballot }) == 1
}

func TestMembersOweFromTheSeal(t *testing.T) {
	sixthLiveUntil := func(w *world, x float64) {
		w.strike(workload.Kill, operators(7, 10), 30, 90)
		w.strike(workload.Kill, operators(6, 6), x, 90)
		w.fail(decryptionTimeout, w.workload.Polls[0].Windows.Decrypt+closes, nil)
	}
	testEdges(t, "though 6 members were live", []edge{
		{"5 s from the seal", 46, 45.9, func(w *world, x float64) {
			w.sealAt(41)
			sixthLiveUntil(w, x)
		}},
		{"or from when it was due", 47, 46.9, func(w *world, x float64) {
			w.sealAt(45)
			sixthLiveUntil(w, x)
		}},
		{"all of a shorter window, from the close", 40, 40.1, func(w *world, x float64) {
			w.workload.Polls[0].Windows.Decrypt = 3
			w.sealAt(41)
			w.strike(workload.Pause, operators(6, 6), 39.9, x)
			sixthLiveUntil(w, 89)
		}},
	})
}

func TestAPollIsCutShortOnlyForAReason(t *testing.T) {
	cutShort := func(reason func(*world, float64)) func(*world, float64) {
		return func(w *world, x float64) {
			w.sealAt(45)
			w.record.CutShort = true
			reason(w, x)
		}
	}
	testEdges(t, "cut short, with no fault", []edge{
		{"a fault before its seal", 45.1, 44.9, cutShort(func(w *world, x float64) { w.strike(workload.Slow, gateways, x, 46) })},
		{"on a box of its own shard", 3, 2, boxed(2, cutShort(func(w *world, x float64) { w.strike(workload.Slow, boxes[int(x):][:1], 39, 41) }))},
		{"and not on its members", 0, 1, cutShort(func(w *world, x float64) {
			w.strike(workload.Slow, append(operators(1, 4), gateways[:int(x)]...), 39, 41)
		})},
		{"a machine with no time to spare", 0.85, 0.95, cutShort(func(w *world, x float64) { w.samples = []history.Sample{{At: 41, Busy: x}} })},
		{"at the close", 30, 40, cutShort(func(w *world, x float64) { w.samples = []history.Sample{{At: x, Busy: 1}} })},
	})
}

func TestTheSealAndItsRefusals(t *testing.T) {
	for _, test := range []planted{
		{name: "sealed early", rule: Timeliness, words: "was sealed at 39.900", world: func(w *world) { w.record.Sealed = new(39.9) }},
		{name: "never sealed", rule: Timeliness, words: "has no seal", world: func(w *world) { w.record.Sealed = nil }},
		{name: "too few, before the close", rule: Timeliness, words: "before its deadline", world: func(w *world) { w.tooFewAt(39.9) }},
		{name: "a share before the seal", rule: Secrecy, words: "before its seal", world: func(w *world) { w.record.Sealed = new(40.6) }},
		{name: "in line, and too late", rule: Receipts, words: "were in line, and were refused as TooLate", world: func(w *world) {
			w.lose(39.9, gateways[0]).Refusal = tooLate
		}},
		{name: "its own gateway says so", rule: Receipts, words: "in line at gateway-1, and that it refused", world: func(w *world) {
			w.lose(39.9, gateways[0]).Tries[0].Refusal = tooLate
		}},
		{name: "a pause is no excuse for that", rule: Receipts, words: "in line at gateway-1, and that it refused", world: func(w *world) {
			w.lose(39.9, gateways[0]).Tries[0].Refusal = tooLate
			w.strike(workload.Pause, gateways[:1], 40, 41)
		}},
		{name: "nor is an earlier restart", rule: Receipts, words: "in line at gateway-1, and that it refused", world: func(w *world) {
			w.lose(39.9, gateways[0]).Tries[0].Refusal = tooLate
			w.strike(workload.Kill, gateways[:1], 38, 39.8)
		}},
		{name: "nor a restart since, for it has a ticket", rule: Receipts, words: "in line at gateway-1, and that it refused", world: func(w *world) {
			w.lose(39.9, gateways[0]).Tries[0].Refusal = tooLate
			w.strike(workload.Kill, gateways[:1], 40, 41)
		}},
		{name: "counted, and refused by one gateway", rule: Receipts, words: "also refused as NotCounted by gateway-1", world: func(w *world) {
			w.casts[0].Tries[0].Refusal = notCounted
		}},
		{name: "a late ballot said to have been in line", rule: Receipts, words: "late ballots that were wrongly refused", world: func(w *world) {
			firstOf(w.casts, plan.Late).Refusal = notCounted
		}},
		{name: "given up before the close", rule: Receipts, words: "wrongly refused as NotCounted", world: func(w *world) {
			w.lose(30, gateways[0]).Answered = 35
		}},
	} {
		t.Run(test.name, test.mustBeCaught)
	}
}
