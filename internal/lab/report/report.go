// Package report turns a judged history into figures: as JSON, as a summary for
// the terminal, and as a page with plots.
package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
)

// Report is the outcome of a run. docs/lab.md explains the main keys.
type Report struct {
	Name    string `json:"name"`
	Seed    uint64 `json:"seed"`
	Profile string `json:"profile"`

	OK         bool     `json:"ok"`
	Violations []string `json:"violations"`

	Polls       Polls   `json:"polls"`
	TallyWait   Wait    `json:"tally_wait"`
	OpenWait    Wait    `json:"open_wait"`
	ReceiptWait Wait    `json:"receipt_wait"`
	Ballots     Ballots `json:"ballots"`
	Resources
	Faults                    Faults `json:"faults"`
	BusiestOperatorCommittees int    `json:"busiest_operator_committees"`

	// ThresholdWait is the tally wait of the polls that had to wait for members.
	ThresholdWait Wait        `json:"threshold_wait"`
	TallyStages   TallyStages `json:"tally_stages"`
	WorstPolls    []Tally     `json:"worst_polls"`
	// BusiestOpenWait is the open wait of the polls that drew the largest stake.
	BusiestOpenWait Wait `json:"busiest_operator_open_wait"`
	// SendLag is how late the lab itself was with ballots. It is part of ReceiptWait.
	SendLag  Wait       `json:"send_lag"`
	Audits   Audits     `json:"audits"`
	Gateways []*Gateway `json:"gateways"`
	Ledger   Ledger     `json:"ledger"`

	Crowd Crowd `json:"crowd"`
	Work  Work  `json:"cpu_by_work"`
	Time  Time  `json:"time"`
	// LabLimits has the signs that the lab's own voters, and not the nodes, set the pace.
	LabLimits []string `json:"lab_was_the_limit,omitempty"`
	// OverMemory has the kinds of node of which one passed its documented memory.
	OverMemory []string `json:"over_memory,omitempty"`

	history   *history.History
	judgement *check.Judgement
	tallies   []Tally
}

// Polls counts how the polls ended. Those that are Excused failed rightly, and those that
// WaitedForThreshold had too few live members after the close.
type Polls struct {
	Planned            int            `json:"planned"`
	Complete           int            `json:"complete"`
	Failed             map[string]int `json:"failed"`
	Excused            int            `json:"excused"`
	WaitedForThreshold int            `json:"waited_for_threshold"`
	CutShort           int            `json:"cut_short"`
	// WarnedInVain counts those that were cut short and lost nobody, and LostUnwarned those that were not, and lost a voter who began W early.
	WarnedInVain int `json:"warned_in_vain"`
	LostUnwarned int `json:"lost_unwarned"`
	// These rates run from the first request to the last key, and from the first close to the last tally.
	OpenedPerSecond  float64 `json:"opened_per_s"`
	TalliedPerSecond float64 `json:"tallied_per_s"`
}

// Ballots counts submissions. Valid and Acknowledged count voters, and Refused
// every kind of submission.
type Ballots struct {
	Valid        int            `json:"valid"`
	Acknowledged int            `json:"acknowledged"`
	Refused      map[string]int `json:"refused"`
	Sent         map[string]int `json:"sent"`
	Batches      int            `json:"batches"`
	// Lost counts the valid ballots whose voters began before the close and were never
	// counted, and LostOwed those of them that were owed a receipt.
	Lost              int `json:"lost"`
	LostOwed          int `json:"lost_owed"`
	CountedAfterClose int `json:"counted_after_close"`
	// EarliestLost is the seconds before their close at which the earliest lost voter began.
	EarliestLost float64 `json:"earliest_lost"`
	// BegunLate counts the others that were due before the close and were never counted: the lab itself began them after it.
	BegunLate int `json:"begun_late"`
}

// Faults counts the workload's strikes, and the faults that were made by other means.
type Faults struct {
	Planned int      `json:"planned"`
	Landed  int      `json:"landed"`
	Missed  []string `json:"missed,omitempty"`
	Other   int      `json:"other,omitempty"`
}

// Audits counts the full audits by verdict. Several run at once.
type Audits struct {
	Verdicts map[history.Verdict]int `json:"verdicts"`
	// Spared counts the polls that were left out, when only a random sample was audited.
	Spared  int     `json:"spared,omitempty"`
	Seconds float64 `json:"seconds"`
	Longest float64 `json:"longest"`
}

// Wait summarizes some waits, in seconds.
type Wait struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

func waitOf(seconds []float64) Wait {
	if len(seconds) == 0 {
		return Wait{}
	}
	rank := ranks(seconds)
	return Wait{rank(0.5), rank(0.99), rank(1)}
}

// ranks returns a function that gives the number which a share of some numbers do not pass.
func ranks(numbers []float64) func(share float64) float64 {
	sorted := slices.Sorted(slices.Values(numbers))
	return func(share float64) float64 { return round(sorted[int(math.Ceil(share*float64(len(sorted))))-1]) }
}

func round(x float64) float64 { return math.Round(x*1000) / 1000 }

// New judges a history and reports on it.
func New(h *history.History) *Report {
	w, j := h.Run.Workload, check.History(h)
	r := &Report{Name: w.Name, Seed: w.Seed, Profile: w.Profile, OK: len(j.Violations) == 0, Violations: []string{}, history: h, judgement: j}
	for _, violation := range j.Violations {
		r.Violations = append(r.Violations, violation.String())
	}
	r.countPolls()
	r.timeKeys()
	r.timeTallies()
	r.countBallots()
	r.countGateways()
	r.countFaults()
	r.countAudits()
	r.Ledger = ledgerOf(h)
	r.Resources = resourcesOf(h, r.Ballots.Acknowledged, r.Polls.Planned)
	r.Crowd = crowdOf(j, w)
	r.ratePolls()
	r.divideWork()
	r.divideTime()
	r.findLimits()
	return r
}

func (r *Report) countPolls() {
	r.Polls = Polls{Planned: len(r.judgement.Polls), Failed: map[string]int{}}
	for _, p := range r.judgement.Polls {
		if p.Complete() {
			r.Polls.Complete++
		} else if p.Record != nil && p.Record.Final() {
			r.Polls.Failed[p.Record.Failure]++
		}
		if p.Excused {
			r.Polls.Excused++
		}
		if p.WaitedForThreshold {
			r.Polls.WaitedForThreshold++
		}
		if p.Warns() {
			r.Polls.CutShort++
		}
		if p.Warns() && p.Lost == 0 {
			r.Polls.WarnedInVain++
		}
		if !p.Warns() && p.EarliestLost >= check.W {
			r.Polls.LostUnwarned++
		}
	}
}

func (r *Report) ratePolls() {
	firstRequest, firstClose := math.Inf(1), math.Inf(1)
	var lastKey, lastTally float64
	for _, p := range r.judgement.Polls {
		firstRequest, firstClose = min(firstRequest, p.Requested), min(firstClose, p.Closes)
		if p.Opened != nil {
			lastKey = max(lastKey, p.Opened.At)
		}
		if p.Complete() && p.Tally != nil {
			lastTally = max(lastTally, p.Tally.At)
		}
	}
	r.Polls.OpenedPerSecond = perSecond(len(r.history.Opened), lastKey-firstRequest)
	r.Polls.TalliedPerSecond = perSecond(r.Polls.Complete, lastTally-firstClose)
}

func (r *Report) timeKeys() {
	var busiest string // the operators are listed by falling stake
	for _, node := range r.history.Run.Nodes {
		if node.Kind == history.Operator {
			busiest = cmp.Or(busiest, node.Name)
		}
	}
	var all, withBusiest []float64
	for _, p := range r.judgement.Polls {
		drewBusiest := p.Record != nil && slices.Contains(p.Record.Committee, busiest)
		if drewBusiest {
			r.BusiestOperatorCommittees++
		}
		if p.Opened == nil {
			continue
		}
		all = append(all, p.Opened.At-p.Requested)
		if drewBusiest {
			withBusiest = append(withBusiest, p.Opened.At-p.Requested)
		}
	}
	r.OpenWait, r.BusiestOpenWait = waitOf(all), waitOf(withBusiest)
}

func (r *Report) countBallots() {
	r.Ballots = Ballots{Refused: map[string]int{}, Sent: map[string]int{}}
	var lags []float64
	for _, p := range r.judgement.Polls {
		r.Ballots.Acknowledged += len(p.Acknowledged)
		r.Ballots.Lost += p.Lost
		r.Ballots.LostOwed += p.LostOwed
		r.Ballots.BegunLate += p.BegunLate
		r.Ballots.EarliestLost = max(r.Ballots.EarliestLost, round(p.EarliestLost))
		for _, cast := range p.Casts {
			r.Ballots.Sent[string(cast.Kind)]++
			lags = append(lags, cast.Start()-cast.Scheduled)
			if cast.Refusal != "" {
				r.Ballots.Refused[cast.Refusal]++
			}
		}
	}
	for _, counted := range r.history.Counted {
		r.Ballots.Batches += counted.Batches
		r.Ballots.CountedAfterClose += counted.AfterClose
	}
	r.Ballots.Valid, r.ReceiptWait, r.SendLag = r.Ballots.Sent[string(plan.Valid)], ReceiptWait(r.judgement), waitOf(lags)
}

func (r *Report) countFaults() {
	r.Faults.Planned = len(r.judgement.Strikes)
	for _, s := range r.judgement.Strikes {
		if s.Missed == "" {
			r.Faults.Landed++
		} else {
			r.Faults.Missed = append(r.Faults.Missed, fmt.Sprintf("%s (%s): %s", s.ID, s.Strike, s.Missed))
		}
	}
	for _, fault := range r.history.Faults {
		if fault.ID == "" {
			r.Faults.Other++
		}
	}
}

func (r *Report) countAudits() {
	r.Audits.Verdicts = map[history.Verdict]int{}
	for _, p := range r.judgement.Polls {
		if p.Spared && p.Audit == nil {
			r.Audits.Spared++
		}
	}
	from := math.Inf(1)
	for _, audit := range r.history.Audits {
		from = min(from, audit.From)
	}
	for _, audit := range r.history.Audits {
		r.Audits.Verdicts[audit.Verdict]++
		r.Audits.Seconds = max(r.Audits.Seconds, round(audit.To-from))
		r.Audits.Longest = max(r.Audits.Longest, round(audit.To-audit.From))
	}
}

// ReceiptWait summarizes how long the voters of all polls waited.
func ReceiptWait(j *check.Judgement) Wait {
	var seconds []float64
	for _, p := range j.Polls {
		for _, wait := range p.ReceiptWaits {
			seconds = append(seconds, wait.Seconds)
		}
	}
	return waitOf(seconds)
}
