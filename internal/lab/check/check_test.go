package check

import (
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

type planted struct {
	name    string
	world   func(*world)
	history func(*history.History)
	// The history must break this rule, in these words.
	rule  Rule
	words string
}

func (p planted) judge(t *testing.T) *Judgement {
	w := newWorld(t)
	if p.world != nil {
		p.world(w)
	}
	h := w.history()
	if p.history != nil {
		p.history(h)
	}
	return History(h)
}

func sentEarly(first history.Cast) bool { return first.Sent > 10 && first.Sent < 30 }

func fiveDead(w *world) { w.strike(workload.Kill, operators(6, 10), 39.999, 90) }

var wrongHistories = []planted{
	{name: "a lost ballot", rule: RightResult, words: "acknowledged ballots that are not in its sum", history: func(h *history.History) {
		h.Counted[0].Serials, h.Counted[0].Ballots = h.Counted[0].Serials[1:], h.Counted[0].Ballots[1:]
	}},
	{name: "an extra ballot", rule: RightResult, words: "no voter has a receipt for", history: func(h *history.History) {
		h.Counted[0].Serials, h.Counted[0].Ballots = append(h.Counted[0].Serials, 99), append(h.Counted[0].Ballots, "stuffed")
	}},
	{name: "a swapped ballot", rule: RightResult, words: "no voter has a receipt for", history: func(h *history.History) {
		h.Counted[0].Ballots[3] = "another with the same vote"
	}},
	{name: "a group withheld for no reason", rule: RightResult, words: "should withhold []", history: func(h *history.History) {
		everywhere(h, func(r *history.Record) { r.Withheld = []uint32{0} })
	}},
	{name: "a wrong tally", rule: RightResult, words: "its acknowledged votes add up to", history: func(h *history.History) {
		everywhere(h, func(r *history.Record) { r.Counts = []uint64{r.Counts[0] - 1, r.Counts[1] + 1, r.Counts[2]} })
	}},
	{name: "a result that does not verify", rule: RightResult, words: "could not be verified", history: func(h *history.History) {
		h.Tallies[0].Error = "a share's proof does not hold"
	}},
	{name: "a late ballot counted", rule: RightResult, words: "late ballots that were acknowledged", world: func(w *world) {
		late := firstOf(w.casts, plan.Late)
		late.Receipt, late.Refusal = "receipt", ""
	}},
	{name: "a voter counted twice", rule: RightResult, words: "two different ballots", world: func(w *world) {
		double := firstOf(w.casts, plan.Double)
		double.Receipt, double.Refusal = "receipt", ""
	}},

	{name: "a changed final state", rule: OneFinalState, words: "two final records", history: func(h *history.History) {
		last := &h.Sightings[len(h.Sightings)-1].Record
		last.Stage, last.Failure = history.Failed, decryptionTimeout
	}},
	{name: "a replica that forgot the end", rule: OneFinalState, words: "had it in Voting", history: func(h *history.History) {
		h.Sightings[2].Record.Stage = "Voting"
	}},
	{name: "a replica that was not asked again", rule: OneFinalState, words: "no record from replica-3 in round 2", history: func(h *history.History) {
		h.Sightings = h.Sightings[:len(h.Sightings)-1]
	}},
	{name: "a log that disagrees", rule: OneFinalState, words: "one final record in the log", history: func(h *history.History) {
		h.Tallies[0].Fingerprint = "another"
	}},
	{name: "a request applied twice", rule: OneFinalState, words: "both job 1 and job 2", history: func(h *history.History) {
		h.Sightings = append(h.Sightings, history.Sighting{At: 60, Source: history.Watch, Record: history.Record{Job: 2, Stage: "KeyGen"}})
	}},
	{name: "a hung job", rule: OneFinalState, words: "hangs in Decrypting", history: func(h *history.History) {
		everywhere(h, func(r *history.Record) { r.Stage, r.Ended, r.Counts, r.Payouts = "Decrypting", nil, nil, nil })
	}},

	{name: "a share before the close", rule: Secrecy, words: "before its close", world: func(w *world) { w.record.Shares[0].At = closes - 1 }},
	{name: "one member's shares twice", rule: Secrecy, words: "fewer than 6", world: func(w *world) { w.record.Shares[1].Member = operator(1) }},
	{name: "too few ballots decrypted", rule: Secrecy, words: "its minimum is 21", world: func(w *world) { w.workload.Polls[0].MinBallots = 21 }},

	{name: "too few ballots put down to a sound ledger", rule: Timeliness, words: "is below its minimum", world: func(w *world) {
		w.tooFewAt(deadline)
		w.record.Failure = ledgerUnavailable
	}},
	{name: "failed though a threshold was live", rule: Timeliness, words: "though 6 members were live", world: func(w *world) {
		w.strike(workload.Kill, operators(7, 10), 30, 90)
		w.fail(decryptionTimeout, deadline, operators(1, 5))
	}},
	{name: "failed though six were live in turn", rule: Timeliness, words: "though 6 members were live", world: func(w *world) {
		w.strike(workload.Kill, operators(7, 10), 39.999, 90)
		w.strike(workload.Pause, operators(1, 3), 39.999, 45)
		w.strike(workload.Cut, operators(4, 6), 45, 90)
		w.fail(decryptionTimeout, deadline, operators(4, 6))
	}},
	{name: "failed though the members were only slow", rule: Timeliness, words: "though 10 members were live", world: func(w *world) {
		w.strike(workload.Slow, operators(1, 10), 30, 90)
		w.fail(decryptionTimeout, deadline, nil)
	}},
	{name: "complete with too few live", rule: Timeliness, words: "only 5 members were ever live", world: fiveDead},
	{name: "failed late", rule: Timeliness, words: "ended at 52.10", world: func(w *world) {
		fiveDead(w)
		w.fail(decryptionTimeout, deadline+2.1, operators(1, 5))
	}},
	{name: "failed late, and stamped in time", rule: Timeliness, words: "first seen to have failed", world: func(w *world) {
		fiveDead(w)
		w.fail(decryptionTimeout, deadline, operators(1, 5))
	}, history: func(h *history.History) { h.Sightings[0].At = deadline + 3 }},
	{name: "failed early", rule: Timeliness, words: "before its deadline", world: func(w *world) {
		fiveDead(w)
		w.fail(decryptionTimeout, deadline-1, operators(1, 5))
	}},
	{name: "failed for the wrong reason", rule: Timeliness, words: "ended as Failed LedgerUnavailable", world: func(w *world) {
		fiveDead(w)
		w.fail(ledgerUnavailable, deadline, operators(1, 5))
	}},
	{name: "blames the wrong members", rule: Timeliness, words: "as absent", world: func(w *world) {
		fiveDead(w)
		w.fail(decryptionTimeout, deadline, operators(1, 5))
		w.record.Absent = operators(5, 10)
	}},
	{name: "blames members for an outage", rule: Timeliness, words: "blames its members", world: func(w *world) {
		w.strike(workload.Kill, replicas, 39.999, 60)
		w.fail(decryptionTimeout, 61, nil)
	}},

	{name: "a fee paid twice", rule: FeeOnce, words: "2000 was paid", world: func(w *world) {
		w.record.Payouts = slices.Repeat(w.record.Payouts, 2)
	}},
	{name: "a fee paid twice in secret", rule: FeeOnce, words: "operator-1 has 1200", history: func(h *history.History) {
		h.Balances[1].Accounts[operator(1)] *= 2
	}},
	{name: "a fee paid and refunded", rule: FeeOnce, words: "1000 refunded", world: func(w *world) { w.record.Refund = fee }},
	{name: "a fee never paid", rule: FeeOnce, words: "0 was paid", world: func(w *world) { w.record.Payouts = nil }},
	{name: "a refund that never came", rule: FeeOnce, words: "requester has 3999", world: func(w *world) {
		fiveDead(w)
		w.fail(decryptionTimeout, deadline, operators(1, 5))
	}, history: func(h *history.History) { h.Balances[1].Accounts["requester"] -= fee }},
	{name: "a charge taken twice, and logged twice", rule: FeeOnce, words: "was charged 2", history: func(h *history.History) {
		h.Balances[1].Accounts["requester"] -= drawCharge
		h.Balances[1].Charged["requester"] += drawCharge
		h.Balances[1].TimesCharged["requester"]++
	}},
	{name: "a stranger paid", rule: FeeOnce, words: "operator-11", world: func(w *world) { w.record.Payouts[0].Account = operator(11) }},

	{name: "ballots turned away", rule: Receipts, words: "never acknowledged", world: func(w *world) { w.turnAway(sentEarly) }},
	{name: "ballots turned away after a short outage", rule: Receipts, words: "never acknowledged", world: func(w *world) {
		w.strike(workload.Kill, replicas, 31, 35)
		w.turnAway(sentEarly)
	}},
	{name: "another receipt for the same ballot", rule: Receipts, words: "another receipt", world: func(w *world) {
		firstOf(w.casts, plan.Resent).Receipt = "new"
	}},
	{name: "a counted ballot refused", rule: Receipts, words: "acknowledged and also refused", world: func(w *world) {
		resent := firstOf(w.casts, plan.Resent)
		resent.Receipt, resent.Refusal = "", tooLate
	}},
	{name: "a voter left in doubt", rule: Receipts, words: "neither a receipt nor", world: func(w *world) { firstOf(w.casts, plan.Late).Refusal = "" }},

	{name: "an audit that finds fraud", rule: KeptBallots, words: "fraud", world: func(w *world) { w.audit = history.AuditFraud }},
	{name: "a poll that was not audited", rule: KeptBallots, words: "was not audited", history: func(h *history.History) {
		h.Audits, h.Spared = nil, []history.Spared{{}}
	}},
	{name: "fraud in a poll that need not have been audited", rule: KeptBallots, words: "fraud", history: func(h *history.History) {
		h.Audits[0].Verdict, h.Spared = history.AuditFraud, []history.Spared{{Polls: []int{0}}}
	}},
	{name: "ballots lost with one disk", rule: KeptBallots, words: "no more than 1", world: func(w *world) {
		w.loseBallots()
		w.strike(workload.Wipe, boxes[:1], 20, 21)
	}},
	{name: "ballots lost with one disk and a pause", rule: KeptBallots, words: "no more than 1", world: func(w *world) {
		w.loseBallots()
		w.strike(workload.Wipe, boxes[:1], 20, 21)
		w.strike(workload.Pause, boxes[1:3], 22, 23)
	}},
	{name: "ballots lost for want of repair, with one box paused", rule: KeptBallots, words: "no more than 2", world: func(w *world) {
		w.loseBallots()
		w.workload.Network.Signers = 3
		w.strike(workload.Wipe, boxes[:1], 10, 11)
		w.strike(workload.Pause, boxes[2:3], 12, 55)
		w.strike(workload.Wipe, boxes[1:3], 60, 61)
	}},
	{name: "ballots lost for want of repair", rule: KeptBallots, words: "no more than 1", world: func(w *world) {
		w.loseBallots()
		w.strike(workload.Wipe, boxes[:1], 20, 21)
		w.strike(workload.Wipe, boxes[1:2], 60, 61)
	}},

	{name: "too little traffic", rule: FairRun, words: "too little traffic", world: func(w *world) { w.casts = w.casts[:10] }},
	{name: "a lab that fell behind", rule: FairRun, words: "too little traffic", world: func(w *world) {
		for i := range w.casts {
			w.casts[i].Sent = max(w.casts[i].Sent, closes-1)
		}
	}},
	{name: "a fault that never came", rule: FairRun, words: "never delivered", world: func(w *world) { w.faults = nil }},
	{name: "a fault that came late", rule: FairRun, words: "2.00 s late", world: func(w *world) { w.faults[0].From = 22 }},
	{name: "a fault after the end", rule: FairRun, words: "every poll had ended", world: func(w *world) { w.faults[0].Due, w.faults[0].From = 45, 45 }},
	{name: "a history cut short", rule: FairRun, words: "cut short", history: func(h *history.History) { h.Unfinished = []string{"run"} }},
	{name: "two histories cut short by one power cut", rule: FairRun, words: "cut short", history: func(h *history.History) {
		h.Unfinished = []string{"east", "east"}
		h.Faults = append(h.Faults, history.Fault{Do: workload.Kill, Hosts: []string{"east"}, Nodes: operators(11, 11), From: 30})
	}},
}

func TestCatchesPlantedHistories(t *testing.T) {
	for _, test := range wrongHistories {
		t.Run(test.name, test.mustBeCaught)
	}
}

func (p planted) mustBeCaught(t *testing.T) {
	violations := p.judge(t).Violations
	if !slices.ContainsFunc(violations, func(v Violation) bool { return v.Rule == p.rule && strings.Contains(v.What, p.words) }) {
		t.Errorf("want %s: ...%s..., got %q", p.rule, p.words, violations)
	}
}

var rightHistories = []planted{
	{name: "nothing goes wrong"},
	{name: "a host that lost its power", history: func(h *history.History) {
		h.Unfinished = []string{"east"}
		h.Faults = append(h.Faults, history.Fault{Do: workload.Kill, Hosts: []string{"east"}, Nodes: operators(11, 11), From: 30})
	}},
	{name: "too few members, failed on time", world: func(w *world) {
		fiveDead(w)
		w.fail(decryptionTimeout, deadline+1.9, operators(1, 5))
	}},
	{name: "the sixth member was live for under 5 s, and the poll failed", world: func(w *world) {
		w.strike(workload.Kill, operators(6, 10), 39.999, 45.1)
		w.fail(decryptionTimeout, deadline, operators(1, 5))
	}},
	{name: "the sixth member was live for under 5 s, and the poll completed", world: func(w *world) {
		w.strike(workload.Kill, operators(6, 10), 39.999, 45.1)
		w.record.Shares[5].At, w.record.Ended = 46, new(46.1)
	}},
	{name: "failed when the ledger came back", world: func(w *world) {
		w.strike(workload.Kill, replicas, 39.999, 60)
		w.fail(ledgerUnavailable, 61.9, nil)
	}},
	{name: "below the minimum, with the ledger out until the deadline", world: func(w *world) {
		w.strike(workload.Kill, replicas, 39.999, 60)
		w.tooFewAt(61)
		w.record.Failure = ledgerUnavailable
	}},
	{name: "below the minimum", world: func(w *world) {
		w.workload.Polls[0].MinBallots, w.record.Closed = 21, nil
		w.fail(tooFewBallots, closes, nil)
	}},
	{name: "ballots turned away by a shard without a quorum", world: func(w *world) {
		w.workload.Network.Shards = 1
		w.strike(workload.Pause, boxes[:2], 30, 40)
		w.turnAway(func(first history.Cast) bool { return first.Sent > 30 })
		w.warnIfStruck()
	}},
	{name: "ballots out of reach with one disk lost and a box dead", world: func(w *world) {
		w.loseBallots()
		w.strike(workload.Kill, boxes[2:3], 10, 500)
		w.strike(workload.Wipe, boxes[:1], 20, 21)
	}},
	{name: "a poll outside the audits' sample", history: func(h *history.History) {
		h.Audits, h.Spared = nil, []history.Spared{{Polls: []int{0}}}
	}},
	{name: "ballots lost with two disks", world: func(w *world) {
		w.loseBallots()
		w.strike(workload.Wipe, boxes[:1], 20, 21)
		w.strike(workload.Rollback, boxes[1:2], 25, 26)
	}},
}

func TestPassesRightHistories(t *testing.T) {
	for _, test := range rightHistories {
		t.Run(test.name, func(t *testing.T) {
			j := test.judge(t)
			if len(j.Violations) > 0 {
				t.Errorf("violations: %q", j.Violations)
			}
			if p := j.Polls[0]; p.Excused == p.Complete() {
				t.Errorf("the poll is %s, and excused is %v", p.Record.Stage, p.Excused)
			}
		})
	}
}

func TestSetsApartOnlyPollsThatLackedAThreshold(t *testing.T) {
	for dead, want := range map[int]bool{4: false, 5: true} {
		p := planted{world: func(w *world) {
			w.strike(workload.Kill, operators(11-dead, 10), 39, 44)
			w.record.Shares[5].At, w.record.Ended = 44.5, new(45.0)
		}}.judge(t).Polls[0]
		if p.WaitedForThreshold != want {
			t.Errorf("with %d dead, WaitedForThreshold is %v", dead, p.WaitedForThreshold)
		}
	}
}

func TestReceiptWaitsRunFromTheScheduledTime(t *testing.T) {
	waits := planted{world: func(w *world) {
		w.casts[0].Scheduled, w.casts[0].Sent, w.casts[0].Answered = 10, 12, 13
		w.casts[1].Scheduled, w.casts[2].Scheduled = closes-1.1, closes-0.9
		w.turnAway(func(first history.Cast) bool { return first.Serial == 1 || first.Serial == 2 })
	}}.judge(t).Polls[0].ReceiptWaits
	if len(waits) != 19 || waits[0].Seconds != 3 || waits[1].Seconds != LostWait {
		t.Errorf("got %d waits, beginning %v; want 19, beginning 3 and 999", len(waits), waits[:2])
	}
}

func TestQuorumFollowsTheRecoveryRule(t *testing.T) {
	w := newWorld(t)
	w.strike(workload.Kill, replicas[:1], 10, 20)
	w.strike(workload.Kill, replicas[1:2], 12, 13) // it cannot rejoin until the first is back
	w.strike(workload.Pause, replicas[:1], 30, 38)
	w.strike(workload.Pause, replicas[1:2], 32, 33) // it has forgotten nothing
	want := []Span{{-forever, 12}, {20, 32}, {33, forever}}
	if got := History(w.history()).Quorum; !slices.Equal(got, want) {
		t.Errorf("the quorum is %v, want %v", got, want)
	}
}

func TestAQuorumIsAsManyAsMustSign(t *testing.T) {
	w := newWorld(t)
	w.workload.Network.Signers = 3
	w.strike(workload.Split, replicas[:1], 10, 20)
	w.strike(workload.Slow, replicas[:1], 30, 35)
	want := []Span{{-forever, 10}, {20, forever}}
	if got := History(w.history()).Quorum; !slices.Equal(got, want) {
		t.Errorf("the quorum is %v, want %v", got, want)
	}
}
