// Package check judges a history against the five promises and the rules under
// which a run counts, as docs/promises.md states them.
//
// It is a second opinion. It sees only the history, and imports nothing from
// the product: not its rules, its encoding of votes, or its way of splitting a fee.
package check

import (
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
)

// The limits, in seconds. They are the specification: do not loosen them to
// make a run pass.
const (
	// owedAfter is how long a member must be live in a window before an answer is owed.
	owedAfter = 5.0
	// failWithin is how soon after its deadline a failing poll must be final.
	failWithin = 2.0
	// A valid ballot that was due more than lostAfter before the close, and never
	// acknowledged, counts as a wait of LostWait.
	lostAfter, LostWait = 1.0, 999.0
	// punctual is how late a timed fault may be delivered.
	punctual = 1.0
	// repairWithin is how long a box has to make good a lost disk.
	repairWithin = 30.0
	// tolerance absorbs the rounding of ledger time to milliseconds.
	tolerance = 0.002
)

// Rule names what a violation breaks.
type Rule string

const (
	OneFinalState Rule = "promise 1"
	RightResult   Rule = "promise 2"
	Secrecy       Rule = "promise 3"
	Timeliness    Rule = "promise 4"
	FeeOnce       Rule = "promise 5"
	Receipts      Rule = "receipts"
	KeptBallots   Rule = "audit"
	FairRun       Rule = "run" // enough traffic, faults that landed, nothing cut short
)

// Rules lists every rule, in the order of the documents.
var Rules = []Rule{OneFinalState, RightResult, Secrecy, Timeliness, FeeOnce, Receipts, KeptBallots, FairRun}

// Violation is one breach of a rule.
type Violation struct {
	Rule Rule
	What string
}

func (v Violation) String() string { return string(v.Rule) + ": " + v.What }

// Judgement is what a history shows. The run counts if it has no violations.
type Judgement struct {
	Violations []Violation
	Polls      []*Poll
	Strikes    []Strike
	// Quorum is when the fault log says that the ledger had one.
	Quorum []Span

	*liveness
}

// Poll is all that the history says of one poll.
type Poll struct {
	*plan.Poll
	Request *history.Request
	// Record is the first final record that was seen, or else the latest.
	Record *history.Record
	Opened *history.Opened
	Tally  *history.Tally
	Audit  *history.Audit
	Casts  []history.Cast

	// Acknowledged holds the last ballot that got a receipt, by serial.
	Acknowledged map[int]history.Cast
	ReceiptWaits []Wait
	// Lost counts the valid ballots whose voters began before the close and were never
	// counted, and LostOwed those of them that were owed a receipt.
	Lost, LostOwed int
	// BegunLate counts the others that were due before the close and were never counted: the lab itself began them after it.
	BegunLate int
	// EarliestLost is how long before the close the first of them began.
	EarliestLost float64
	// Excused is set if the poll failed, or never began, and was right to.
	Excused bool
	// Spared is set if the run audited only a sample of its polls, and not this one.
	Spared bool
	// WaitedForThreshold is set if too few members were live after the close.
	WaitedForThreshold bool

	// replaced holds the other ballots that got receipts.
	replaced  map[turn]history.Cast
	moves     []history.Move
	sightings []history.Sighting
	counted   *history.Counted
}

// Wait is how long something that was due at a time took.
type Wait struct{ Due, Seconds float64 }

// Complete reports whether the poll has a result.
func (p *Poll) Complete() bool { return p.Record != nil && p.Record.Stage == history.Complete }

// FirstReceipt returns when a voter had the receipt of their first ballot.
func (p *Poll) FirstReceipt(serial int) (at float64, ok bool) {
	cast, ok := p.receiptFor(turn{serial: serial})
	return cast.Answered, ok
}

type judge struct {
	Judgement
	history *history.History
	plan    *plan.Plan
	leaves  history.Leaves
	// lastSighting is when the replicas had been asked for the last time.
	lastSighting float64
	// sendings holds when each submission was first sent, in order, once it is needed.
	sendings []float64
}

// History judges a whole run.
func History(h *history.History) *Judgement {
	j := &judge{history: h, plan: plan.New(h.Run.Workload), leaves: leavesOf(h)}
	j.liveness = newLiveness(h)
	j.Quorum = j.quorum
	j.gather()
	for _, p := range j.Polls {
		j.finalState(p)
		if p.Record == nil {
			j.neverBegan(p)
			continue
		}
		j.receipts(p)
		j.owedReceipts(p)
		if p.Record.Final() {
			j.moved(p)
			j.result(p)
			j.secrecy(p)
			j.work(p)
			j.seal(p)
			j.crowdWasReal(p)
			j.silentLoss(p)
			j.outcome(p)
			j.payment(p)
			j.audit(p)
		}
	}
	j.balances()
	j.traffic()
	j.begunInTime()
	j.strikes()
	slices.SortStableFunc(j.Violations, func(a, b Violation) int {
		return slices.Index(Rules, a.Rule) - slices.Index(Rules, b.Rule)
	})
	return &j.Judgement
}

func (j *judge) violate(rule Rule, format string, args ...any) {
	j.Violations = append(j.Violations, Violation{rule, fmt.Sprintf(format, args...)})
}

func (j *judge) violateIn(p *Poll, rule Rule, format string, args ...any) {
	j.violate(rule, "poll %d %s", p.Index, fmt.Sprintf(format, args...))
}

// gather sorts the history's events by poll.
func (j *judge) gather() {
	for _, poll := range j.plan.Polls {
		j.Polls = append(j.Polls, &Poll{Poll: poll, Acknowledged: map[int]history.Cast{}, replaced: map[turn]history.Cast{}})
	}
	poll := func(index int) *Poll {
		if index < 0 || index >= len(j.Polls) {
			j.violate(FairRun, "the history speaks of poll %d, which is not in the workload", index)
			return new(Poll)
		}
		return j.Polls[index]
	}
	h := j.history
	for _, request := range h.Requests {
		poll(request.Poll).Request = &request
	}
	for _, move := range h.Moves {
		p := poll(move.Poll)
		p.moves = append(p.moves, move)
	}
	for _, sighting := range h.Sightings {
		p := poll(sighting.Poll)
		p.sightings = append(p.sightings, sighting)
		j.lastSighting = max(j.lastSighting, sighting.At)
	}
	for _, opened := range h.Opened {
		poll(opened.Poll).Opened = &opened
	}
	for _, tally := range h.Tallies {
		poll(tally.Poll).Tally = &tally
	}
	for _, cast := range h.Casts {
		p := poll(cast.Poll)
		p.Casts = append(p.Casts, cast)
	}
	for _, counted := range h.Counted {
		poll(counted.Poll).counted = &counted
	}
	for _, audit := range h.Audits {
		poll(audit.Poll).Audit = &audit
	}
	for _, spared := range h.Spared {
		for _, index := range spared.Polls {
			poll(index).Spared = true
		}
	}
}

// offenders gathers like violations within one poll, to be reported as one.
type offenders struct {
	order   []string
	serials map[string][]int
}

func (o *offenders) add(what string, serial int) {
	if o.serials == nil {
		o.serials = map[string][]int{}
	}
	if o.serials[what] == nil {
		o.order = append(o.order, what)
	}
	o.serials[what] = append(o.serials[what], serial)
}

func (j *judge) violateAll(p *Poll, rule Rule, o *offenders) {
	for _, what := range o.order {
		serials := slices.Sorted(slices.Values(o.serials[what]))
		j.violateIn(p, rule, "has %s: %d, such as serials %v", what, len(serials), serials[:min(len(serials), 5)])
	}
}
