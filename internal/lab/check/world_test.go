package check

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

const oneElection = `{
	"name": "planted", "seed": 1, "profile": "toy",
	"network": {"ledgers": 3, "gateways": 3, "operators": 12, "stake_zipf": 0},
	"polls": [{
		"count": 1, "committee": 10, "threshold": 6, "min_ballots": 5,
		"question": {"kind": "single", "options": 3},
		"requested": [1, 1], "closes": [40, 40], "windows": {"keygen": 10, "decrypt": 10},
		"ballots": {"largest": 20, "zipf": 0, "smallest": 20}, "arrival": "even",
		"misbehaving": {"resent": 0.1, "double": 0.1, "invalid": 0.1, "late": 0.1}
	}],
	"faults": [{"at": 20, "do": "pause", "target": "operators", "count": 1, "for": 1}]
}`

const (
	fee        = 1000
	funds      = 5000
	drawCharge = 1
	closes     = 40.0
	deadline   = 50.0
)

// A world is what happened in one poll, from which a history is written. It
// starts out faultless. A test changes the world to make a history that hangs
// together, or changes the history to make one that does not.
type world struct {
	workload *workload.Workload
	record   history.Record
	casts    []history.Cast
	faults   []history.Fault
	samples  []history.Sample
	audit    history.Verdict
	edition  int
	leaves   history.Leaves
}

func operator(number int) string { return fmt.Sprintf("operator-%d", number) }

func operators(from, to int) (names []string) {
	for number := from; number <= to; number++ {
		names = append(names, operator(number))
	}
	return names
}

func answers(members []string, at float64) (all []history.Contribution) {
	for _, member := range members {
		all = append(all, history.Contribution{Member: member, At: at})
	}
	return all
}

var replicas = []string{"replica-1", "replica-2", "replica-3"}

// The poll's shard has the first three.
var boxes = []string{"box-1", "box-2", "box-3", "box-4", "box-5", "box-6"}

var gateways = []string{"gateway-1", "gateway-2", "gateway-3"}

func newWorld(t *testing.T) *world {
	t.Helper()
	parsed, err := workload.Parse([]byte(oneElection))
	if err != nil {
		t.Fatal(err)
	}
	w := &world{workload: parsed, audit: history.AuditOK}
	w.record = history.Record{
		Job: 1, Stage: history.Complete, Fingerprint: "final",
		Requested: 1, Drawn: new(1.1), Keyed: new(2.0), Sealed: new(closes), Closed: new(closes), Ended: new(closes + 1),
		Committee: operators(1, 10), Dealings: answers(operators(1, 6), 2), Shares: answers(operators(1, 6), closes+0.5),
		Payouts: []history.Payout{{Account: operator(1), Amount: 600}, {Account: operator(2), Amount: 400}},
	}
	w.faults = []history.Fault{{ID: "0.0", Do: workload.Pause, Nodes: operators(12, 12), Due: 20, From: 20.01, To: new(21.01)}}
	for number, s := range plan.New(parsed).Polls[0].Submissions() {
		at := s.Time(2, closes)
		cast := history.Cast{Number: number, Kind: s.Kind, Serial: s.Serial, Answer: s.Answer, Scheduled: at, Sent: at, Answered: at + 0.001}
		cast.Ballot, cast.Tries = fmt.Sprint("other ", number), []history.Try{{Gateway: gateways[0], Sent: at}}
		switch s.Kind {
		case plan.Valid, plan.Resent:
			cast.Ballot, cast.Receipt = fmt.Sprint("ballot ", s.Serial), fmt.Sprint("receipt ", s.Serial)
		case plan.Double:
			cast.Refusal = alreadyVoted
		case plan.Late:
			cast.Refusal = tooLate
		default:
			cast.Refusal = "BadProof"
		}
		w.casts = append(w.casts, cast)
	}
	return w
}

func (w *world) strike(do workload.Action, nodes []string, from, to float64) {
	w.faults = append(w.faults, history.Fault{Do: do, Nodes: nodes, From: from, To: &to})
}

// fail ends the poll at a time, with the shares of these members only.
func (w *world) fail(reason string, at float64, sharers []string) {
	r := &w.record
	r.Stage, r.Failure, r.Ended, r.Payouts, r.Refund = history.Failed, reason, &at, nil, fee
	r.Shares = answers(sharers, closes+0.5)
	if reason == decryptionTimeout {
		r.Absent = slices.DeleteFunc(operators(1, 10), func(member string) bool { return slices.Contains(sharers, member) })
	}
}

// turnAway has the chosen voters refused as too late, once the poll has closed.
func (w *world) turnAway(chosen func(first history.Cast) bool) {
	for i, cast := range slices.Clone(w.casts) {
		if cast.Serial < 20 && !cast.Kind.Invalid() && chosen(w.casts[cast.Serial]) {
			w.casts[i].Receipt, w.casts[i].Refusal, w.casts[i].Answered = "", tooLate, max(cast.Sent, closes)+0.1
		}
	}
}

// lose has the first voter send at a time, be put in line by some gateways, and never be counted.
func (w *world) lose(sent float64, inLineAt ...string) *history.Cast {
	w.turnAway(func(first history.Cast) bool { return first.Serial == 0 })
	cast := &w.casts[0]
	cast.Scheduled, cast.Sent, cast.Answered, cast.Tries[0].Sent = sent, sent, closes+5, sent
	for _, gateway := range inLineAt {
		cast.Try(gateway, sent).InLine, cast.Refusal = new(sent+0.01), notCounted
	}
	if sent <= closes-W {
		w.warnIfStruck()
	}
	return cast
}

// warnIfStruck has the seal warn, if a fault was planted. Without that, to lose an early voter is a violation of its own.
func (w *world) warnIfStruck() {
	w.record.CutShort = w.record.CutShort || len(w.faults) > 1
}

// loseBallots has the audit miss some, in a shard whose boxes run apart.
func (w *world) loseBallots() { w.workload.Network.Shards, w.audit = 1, history.AuditUnavailable }

// flood sends so much garbage at a time. Only its number matters, so it is not in the plan.
func (w *world) flood(ballots int, at float64) {
	for i := range ballots {
		w.casts = append(w.casts, history.Cast{Number: 1000 + i, Kind: plan.Garbage, Serial: 99, Sent: at, Refusal: "Malformed"})
	}
}

// sealAt moves the seal, and all that follows it.
func (w *world) sealAt(t float64) {
	r := &w.record
	r.Sealed, r.Closed, r.Ended, r.Shares = &t, &t, new(t+1), answers(operators(1, 6), t+0.5)
}

// tooFewAt fails the poll for want of ballots.
func (w *world) tooFewAt(t float64) {
	w.workload.Polls[0].MinBallots, w.record.Sealed, w.record.Closed = 21, &t, nil
	w.fail(tooFewBallots, t, nil)
}

func (w *world) history() *history.History {
	h := &history.History{
		Run:      history.Run{Workload: w.workload, DrawCharge: drawCharge, DrawWindow: 30, AwayAfter: 30, Retention: 3600, Edition: w.edition},
		Requests: []history.Request{{Sent: 1, Answered: 1.1, Account: "requester", Fee: fee, Job: 1}},
		Opened:   []history.Opened{{At: 2}},
		Casts:    w.casts,
		Faults:   w.faults,
		Samples:  w.samples,
		Audits:   []history.Audit{{From: 101, To: 102, Verdict: w.audit}},
	}
	for kind, names := range map[string][]string{history.Ledger: replicas, history.Gateway: gateways, history.Operator: operators(1, 12)} {
		for _, name := range names {
			h.Run.Nodes = append(h.Run.Nodes, history.Node{Name: name, Kind: kind})
		}
	}
	for i, name := range boxes[:3*w.workload.Network.Shards] {
		h.Run.Nodes = append(h.Run.Nodes, history.Node{Name: name, Kind: history.Box, Shard: i / 3})
	}
	record, counted := w.record, history.Counted{}
	counts := make([]uint64, 3)
	for _, cast := range w.casts {
		if cast.Receipt != "" && !slices.Contains(counted.Serials, cast.Serial) {
			counted.Serials, counted.Ballots = append(counted.Serials, cast.Serial), append(counted.Ballots, cast.Ballot)
			counts[cast.Answer[0]]++
		}
	}
	if record.Ballots = len(counted.Serials); record.Stage == history.Complete {
		record.Counts = counts
	}
	h.Counted = []history.Counted{counted}
	h.Tallies = []history.Tally{{At: *record.Ended + 0.1, Counts: record.Counts, Fingerprint: record.Fingerprint}}
	h.Sightings = []history.Sighting{{At: *record.Ended + 0.05, Source: history.Watch, Record: record}}
	for round := 1; round <= 2; round++ {
		for _, replica := range replicas {
			h.Sightings = append(h.Sightings, history.Sighting{At: 100 * float64(round), Source: replica, Round: round, Record: record})
		}
	}
	before := map[string]uint64{"requester": funds, operator(1): 0, operator(2): 0, operator(11): 0}
	after := map[string]uint64{"requester": funds - drawCharge - fee + record.Refund, operator(1): 0, operator(2): 0, operator(11): 0}
	for _, payout := range record.Payouts {
		after[payout.Account] += payout.Amount
	}
	h.Balances = []history.Balances{{Accounts: before}, {
		Final: true, Leaves: w.leaves, Accounts: after, Charged: map[string]uint64{"requester": drawCharge}, TimesCharged: map[string]uint64{"requester": 1},
	}}
	return h
}

// everywhere changes the record in all that was said of it.
func everywhere(h *history.History, change func(*history.Record)) {
	for i := range h.Sightings {
		change(&h.Sightings[i].Record)
	}
	h.Tallies[0].Counts = h.Sightings[0].Record.Counts
}

func firstOf(casts []history.Cast, kind plan.Kind) *history.Cast {
	return &casts[slices.IndexFunc(casts, func(cast history.Cast) bool { return cast.Kind == kind })]
}
