package check

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// boxed plays an edge with so many shards apart from the replicas.
func boxed(shards int, change func(*world, float64)) func(*world, float64) {
	return func(w *world, x float64) {
		w.workload.Network.Shards = shards
		change(w, x)
	}
}

func (p planted) boxed(shards int) planted {
	change := p.world
	p.world = func(w *world) {
		w.workload.Network.Shards = shards
		if change != nil {
			change(w)
		}
	}
	return p
}

func TestEveryLieIsCaughtWithBoxesApart(t *testing.T) {
	for _, lie := range wrongHistories {
		t.Run(lie.name, lie.boxed(2).mustBeCaught)
	}
}

func TestWhoIsOwedAReceiptWithBoxes(t *testing.T) {
	testEdges(t, "owed a receipt", []edge{
		{"whoever had a ticket", 1, 0, boxed(0, func(w *world, x float64) { w.lose(39.9, gateways[:int(x)]...) })},
		{"whatever the members do", 39, 39.01, boxed(0, func(w *world, x float64) {
			w.strike(workload.Kill, operators(1, 10), 30, 45)
			w.sealAt(45)
			w.lose(x)
		})},
		{"while Q boxes are live", 1, 2, boxed(2, func(w *world, x float64) {
			w.strike(workload.Kill, boxes[:int(x)], 37, 41)
			w.lose(38)
		})},
		{"of its own shard", 3, 0, boxed(2, func(w *world, x float64) {
			w.strike(workload.Kill, boxes[int(x):][:3], 37, 41)
			w.lose(38)
		})},
		{"less 2 s after they return", 39.95, 40.05, boxed(2, func(w *world, x float64) {
			w.strike(workload.Kill, boxes, 37, x)
			w.lose(38)
		})},
		{"a second more for each 2,000 of backlog", 1950, 2000, boxed(0, backlog)},
		{"or each 4,000, with two shards", 3950, 4000, boxed(2, backlog)},
	})
}

func backlog(w *world, ballots float64) {
	w.strike(workload.Kill, replicas, 36, 39)
	w.flood(int(ballots), 37)
	w.lose(38)
}

func TestWhenTheSealIsDueWithBoxes(t *testing.T) {
	testEdges(t, "first seen to have failed", []edge{
		{"2 s after the close, whatever the members do", 44, 43.9, boxed(0, func(w *world, x float64) {
			fiveDead(w)
			w.tooFewAt(x)
		})},
		{"no later for a voter who had a ticket and an answer", 44, 43.9, boxed(0, func(w *world, x float64) {
			w.casts[0].Tries[0].InLine = new(w.casts[0].Sent)
			w.tooFewAt(x)
		})},
		{"after Q boxes return", 46, 45.9, boxed(2, func(w *world, x float64) {
			w.strike(workload.Pause, boxes[:2], 39.999, 42)
			w.tooFewAt(x)
		})},
		{"but not another shard's", 44, 43.9, boxed(2, func(w *world, x float64) {
			w.strike(workload.Pause, boxes[3:], 39.999, 42)
			w.tooFewAt(x)
		})},
	})
}

func TestABoxsFaultIsTheLedgers(t *testing.T) {
	testEdges(t, "members were live", []edge{
		{"no total without Q boxes", 1, 2, boxed(2, func(w *world, x float64) {
			w.strike(workload.Kill, boxes[:int(x)], 39.999, 60)
			w.fail(ledgerUnavailable, deadline, nil)
		})},
	})
	testEdges(t, "missed its decryption window", []edge{
		{"only in its own shard", 3, 2, boxed(2, func(w *world, x float64) {
			fiveDead(w)
			w.strike(workload.Slow, boxes[int(x):][:1], 41, 42)
			w.fail(ledgerUnavailable, deadline, nil)
		})},
	})
	for _, lie := range []planted{
		{name: "members blamed for it", rule: Timeliness, words: "blames its members", world: func(w *world) {
			w.strike(workload.Kill, boxes[:2], 39.999, 60)
			w.fail(decryptionTimeout, deadline, nil)
		}},
		{name: "it is no excuse for a key", rule: Timeliness, words: "live in its key window", world: func(w *world) {
			w.strike(workload.Kill, boxes, 0, 60)
			w.record.Keyed, w.record.Sealed, w.record.Closed, w.casts = nil, nil, nil, nil
			w.fail(ledgerUnavailable, 11.1, nil)
		}},
		{name: "members blamed for too few ballots", rule: Timeliness, words: "which takes no ballots", world: func(w *world) {
			w.strike(workload.Kill, operators(1, 5), 30, 50)
			w.tooFewAt(41)
			w.record.Failure, w.record.Absent = committeeUnreachable, operators(1, 5)
		}},
	} {
		t.Run(lie.name, lie.boxed(2).mustBeCaught)
	}
}

func TestASealWarnsOnlyForAReason(t *testing.T) {
	warns := func(struck ...string) func(*world, float64) {
		return boxed(2, func(w *world, x float64) {
			w.record.Warnings = []history.Warning{{Gateway: "http://gateway", GivenUp: 1}}
			w.strike(workload.Slow, struck[int(x):][:1], 39, 41)
		})
	}
	testEdges(t, "cut short, with no fault", []edge{
		{"a gateway's fault, and no member's", 0, 1, warns(operator(1), gateways[0])},
		{"a box's, in its own shard", 0, 1, warns(boxes[3], boxes[2])},
	})
}

func TestBallotsSurviveAllButQBoxes(t *testing.T) {
	lost := func(shards int, change func(*world, float64)) func(*world, float64) {
		return boxed(shards, func(w *world, x float64) {
			w.audit = history.AuditUnavailable
			w.strike(workload.Wipe, operators(1, 10), 10, 11)
			change(w, x)
		})
	}
	testEdges(t, "boxes' disks at once", []edge{
		{"Q - 1 boxes, and every member", 1, 2, lost(2, func(w *world, x float64) { w.strike(workload.Wipe, boxes[:int(x)], 20, 21) })},
		{"of its own shard", 2, 1, lost(2, func(w *world, x float64) { w.strike(workload.Wipe, boxes[int(x):], 20, 21) })},
		{"and as many again after 30 s", 51.1, 50.9, lost(2, func(w *world, x float64) {
			w.strike(workload.Rollback, boxes[:1], 20, 21)
			w.strike(workload.Wipe, boxes[1:2], x, 52)
		})},
	})
	inside := planted{rule: KeptBallots, words: "boxes' disks at once", world: func(w *world) {
		w.audit = history.AuditUnavailable
		w.strike(workload.Wipe, replicas[:1], 20, 21)
		w.strike(workload.Wipe, replicas[1:2], 25, 26)
	}}
	t.Run("replicas' faults excuse nothing", inside.boxed(0).mustBeCaught)
}

func TestKeepersGetTheirPartOfTheCharge(t *testing.T) {
	// The requester is charged 30 for room.
	pay := func(logged uint64, got ...uint64) func(*history.History) {
		return func(h *history.History) {
			h.Run.Keepers = []string{"keeper-1", "keeper-2", "keeper-3"}
			final := &h.Balances[1]
			final.Accounts["requester"] -= 30
			final.Charged["requester"] += 30
			final.EachKeeper = logged
			for i, amount := range got {
				final.Accounts[h.Run.Keepers[i]] = amount
			}
		}
	}
	if violations := (planted{history: pay(10, 10, 10, 10)}).boxed(0).judge(t).Violations; len(violations) > 0 {
		t.Errorf("a true history has %q", violations)
	}
	for _, lie := range []planted{
		{name: "one is short", words: "keeper-2 has 9, and should have 10", history: pay(10, 10, 9, 10)},
		{name: "one is paid twice", words: "keeper-3 has 20, and should have 10", history: pay(10, 10, 10, 20)},
		{name: "one is not asked", words: "balance of keeper-3 is not in the history", history: pay(10, 10, 10)},
		{name: "one is unseated for nothing", words: "keeper-2 went unpaid", history: func(h *history.History) {
			pay(10, 10, 0, 10)(h)
			h.Balances[1].Forgone = map[string]uint64{"keeper-2": 10}
		}},
		{name: "one is unseated for another", words: "keeper-2 went unpaid", history: func(h *history.History) {
			pay(10, 10, 0, 10)(h)
			h.Balances[1].Forgone = map[string]uint64{"keeper-2": 10}
			h.Faults = append(h.Faults, history.Fault{Do: workload.Replace, Nodes: replicas[:1]})
		}},
		{name: "money is made", words: "keepers were paid 33", history: pay(11, 11, 11, 11)},
	} {
		lie.rule = FeeOnce
		t.Run(lie.name, lie.boxed(0).mustBeCaught)
	}
}
