package report

import (
	"cmp"
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/check"
)

const worstShown = 5

// Tally is one poll's tally wait, and the six steps that add up to it.
type Tally struct {
	Poll    int     `json:"poll"`
	Job     uint64  `json:"job"`
	Ballots int     `json:"ballots"`
	Wait    float64 `json:"wait"`

	Seal       float64 `json:"seal"`        // until the ledger sealed the poll
	Close      float64 `json:"close"`       // until it committed the total
	FirstShare float64 `json:"first_share"` // until it accepted a share
	Threshold  float64 `json:"threshold"`   // until it accepted the t-th
	Publish    float64 `json:"publish"`     // until the poll was Complete
	Verify     float64 `json:"verify"`      // until the observer had verified it

	// Struck lists the members that were under a fault during the wait.
	Struck []string `json:"struck,omitempty"`
}

// TallyStages summarizes each step of the tally wait by itself.
type TallyStages struct {
	Seal       Wait `json:"seal"`
	Close      Wait `json:"close"`
	FirstShare Wait `json:"first_share"`
	Threshold  Wait `json:"threshold"`
	Publish    Wait `json:"publish"`
	Verify     Wait `json:"verify"`
}

func (r *Report) timeTallies() {
	var waited []float64
	for _, p := range r.judgement.Polls {
		switch {
		case !p.Complete() || p.Tally == nil:
		case p.WaitedForThreshold:
			waited = append(waited, p.Tally.At-p.Closes)
		default:
			r.tallies = append(r.tallies, r.tallyOf(p))
		}
	}
	over := func(part func(Tally) float64) Wait {
		var seconds []float64
		for _, tally := range r.tallies {
			seconds = append(seconds, part(tally))
		}
		return waitOf(seconds)
	}
	r.ThresholdWait = waitOf(waited)
	r.TallyWait = over(func(t Tally) float64 { return t.Wait })
	r.TallyStages = TallyStages{
		Seal:       over(func(t Tally) float64 { return t.Seal }),
		Close:      over(func(t Tally) float64 { return t.Close }),
		FirstShare: over(func(t Tally) float64 { return t.FirstShare }),
		Threshold:  over(func(t Tally) float64 { return t.Threshold }),
		Publish:    over(func(t Tally) float64 { return t.Publish }),
		Verify:     over(func(t Tally) float64 { return t.Verify }),
	}
	slices.SortFunc(r.tallies, func(a, b Tally) int { return cmp.Compare(b.Wait, a.Wait) })
	r.WorstPolls = r.tallies[:min(len(r.tallies), worstShown)]
}

func (r *Report) tallyOf(p *check.Poll) Tally {
	record := p.Record
	t := Tally{Poll: p.Index, Job: record.Job, Ballots: record.Ballots, Wait: round(p.Tally.At - p.Closes)}
	if record.Closed != nil && record.Ended != nil && len(record.Shares) >= p.Group.Threshold {
		first, last := record.Shares[0].At, record.Shares[p.Group.Threshold-1].At
		sealed := *cmp.Or(record.Sealed, record.Closed)
		t.Seal, t.Close = round(sealed-p.Closes), round(*record.Closed-sealed)
		t.FirstShare, t.Threshold = round(first-*record.Closed), round(last-first)
		t.Publish, t.Verify = round(*record.Ended-last), round(p.Tally.At-*record.Ended)
	}
	t.Struck = r.struck(p, record.Committee)
	return t
}

// struck lists the faults on any of the nodes between a poll's close and its tally.
func (r *Report) struck(p *check.Poll, nodes []string) (faults []string) {
	for _, fault := range r.history.Faults {
		if fault.From > p.Tally.At || (fault.To != nil && *fault.To < p.Closes) {
			continue
		}
		for _, node := range fault.Nodes {
			if slices.Contains(nodes, node) {
				faults = append(faults, string(fault.Do)+" "+node)
			}
		}
	}
	return faults
}
