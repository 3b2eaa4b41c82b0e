package report

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

const (
	// window is the seconds over which a rate is taken.
	window = 10.0
	// A network has recovered when receipts stay at this share of the voters who come. Windows with under leastJudged of those are too noisy to say.
	recovered, leastJudged = 0.9, 100
)

// Crowd is how the poll with the most voters fared, and the others beside it.
// A receipt here is a voter's first, at the moment when their client had verified it.
type Crowd struct {
	Poll     int `json:"poll"`
	Voters   int `json:"voters"`
	Receipts int `json:"receipts"`
	// Offered is the rate at which its voters came.
	Offered float64 `json:"offered_per_s"`
	// Seconds run from its first voter to its last answer, so they take in the whole backlog. Rate is its receipts over them.
	Seconds float64 `json:"seconds"`
	Rate    float64 `json:"receipts_per_s"`
	// Kept is Rate as a share of the workload's best rate, if it has one.
	Kept float64 `json:"kept,omitempty"`
	// ToSeal runs from its first voter.
	ToSeal float64 `json:"first_voter_to_seal"`
	// Best is the rate of all polls' receipts in the run's best ten seconds.
	Best float64 `json:"best_per_s"`
	// LookUpWait is how long voters with devices took to open their polls. It is part of the receipt wait.
	LookUpWait Wait `json:"look_up_wait"`
	// OthersWait is the receipt wait in all other polls.
	OthersWait Wait       `json:"other_polls_wait"`
	Windows    []Window   `json:"windows"`
	Recoveries []Recovery `json:"recoveries,omitempty"`
}

// A Window is ten seconds of a run. The waits are of the voters who were due in it.
type Window struct {
	From       float64 `json:"from"`
	Offered    float64 `json:"offered_per_s"`
	Receipts   float64 `json:"receipts_per_s"`
	OthersWait Wait    `json:"other_polls_wait"`
}

// A Recovery has the seconds from a fault's end. One that never came is [check.LostWait].
type Recovery struct {
	Fault string  `json:"fault"`
	Ended float64 `json:"ended"`
	// Rate is until the end of the last ten seconds, before the next fault, with receipts for under nine tenths as many as came in them.
	Rate float64 `json:"rate"`
	// Backlog is until all who had come by then had their answers.
	Backlog float64 `json:"backlog"`
}

// moments are in order.
type moments []float64

func (m moments) in(from, to float64) int {
	first, _ := slices.BinarySearch(m, from)
	end, _ := slices.BinarySearch(m, to)
	return end - first
}

// A flow has when voters were due, and when they had their first receipts.
type flow struct {
	due, receipts moments
	// answers has each voter's wait for a receipt or a refusal. Those who slept are left out, since their wait is their own.
	answers []check.Wait
}

func flowOf(polls ...*check.Poll) (f flow) {
	for _, p := range polls {
		for _, cast := range p.Casts {
			if cast.Kind != plan.Valid {
				continue
			}
			f.due = append(f.due, cast.Scheduled)
			answered := cast.Answered
			if at, ok := p.FirstReceipt(cast.Serial); ok {
				f.receipts, answered = append(f.receipts, at), at
			}
			if cast.Woke == 0 {
				f.answers = append(f.answers, check.Wait{Due: cast.Scheduled, Seconds: answered - cast.Scheduled})
			}
		}
	}
	slices.Sort(f.due)
	slices.Sort(f.receipts)
	return f
}

// answeredAll returns when all who were due before some time had their answers.
func (f flow) answeredAll(before float64) (last float64) {
	for _, wait := range f.answers {
		if wait.Due < before {
			last = max(last, wait.Due+wait.Seconds)
		}
	}
	return last
}

func perSecond(n int, seconds float64) float64 {
	if seconds <= 0 {
		return 0
	}
	return round(float64(n) / seconds)
}

func crowdOf(j *check.Judgement, w *workload.Workload) (c Crowd) {
	largest := slices.MaxFunc(j.Polls, func(a, b *check.Poll) int { return cmp.Compare(a.Voters, b.Voters) })
	own, all := flowOf(largest), flowOf(j.Polls...)
	if len(own.due) == 0 {
		return c
	}
	first, last := own.due[0], own.answeredAll(math.Inf(1))
	c = Crowd{Poll: largest.Index, Voters: largest.Voters, Receipts: len(own.receipts), Seconds: round(max(0, last-first))}
	c.Offered = perSecond(len(own.due), own.due[len(own.due)-1]-first)
	c.Rate = perSecond(own.receipts.in(first, last+0.001), c.Seconds)
	if w.BestRate > 0 {
		c.Kept = round(c.Rate / w.BestRate)
	}
	if largest.Record != nil && largest.Record.Sealed != nil {
		c.ToSeal = round(*largest.Record.Sealed - first)
	}
	for _, at := range all.receipts {
		c.Best = max(c.Best, perSecond(all.receipts.in(at, at+window), window))
	}
	c.timeWaits(j, largest, all)
	c.Recoveries = recoveriesOf(j, all)
	return c
}

func (c *Crowd) timeWaits(j *check.Judgement, largest *check.Poll, all flow) {
	var lookUps, others []float64
	byWindow := map[float64][]float64{}
	for _, p := range j.Polls {
		for _, cast := range p.Casts {
			lookUps = append(lookUps, cast.Sent-cast.Start())
		}
		for _, wait := range p.ReceiptWaits {
			if from := window * math.Floor(wait.Due/window); p != largest {
				others, byWindow[from] = append(others, wait.Seconds), append(byWindow[from], wait.Seconds)
			}
		}
	}
	c.LookUpWait, c.OthersWait = waitOf(lookUps), waitOf(others)
	for from, end := 0.0, all.answeredAll(math.Inf(1)); from <= end; from += window {
		to := from + window
		c.Windows = append(c.Windows, Window{from, perSecond(all.due.in(from, to), window), perSecond(all.receipts.in(from, to), window), waitOf(byWindow[from])})
	}
}

// recoveriesOf leaves out a fault after which too few voters came to tell.
func recoveriesOf(j *check.Judgement, all flow) (recoveries []Recovery) {
	for _, s := range j.Strikes {
		if s.Fault == nil || s.Fault.To == nil {
			continue
		}
		ended, until := *s.Fault.To, all.due[len(all.due)-1]
		for _, next := range j.Strikes {
			if next.Fault != nil && next.Fault.From > ended {
				until = min(until, next.Fault.From)
			}
		}
		if rate, judged := all.recovery(ended, until); judged {
			recoveries = append(recoveries, Recovery{s.String(), round(ended), rate, round(max(0, all.answeredAll(ended)-ended))})
		}
	}
	return recoveries
}

func (f flow) recovery(ended, until float64) (seconds float64, judged bool) {
	for from := ended; from+window <= until; from++ {
		switch came := f.due.in(from, from+window); {
		case came < leastJudged:
			continue
		case float64(f.receipts.in(from, from+window)) < recovered*float64(came):
			seconds = check.LostWait
		case seconds == check.LostWait:
			seconds = round(from - 1 + window - ended)
		}
		judged = true
	}
	return seconds, judged
}

func (c Crowd) write(w io.Writer) {
	fmt.Fprintf(w, "\nlargest poll\t%d of %d voters, who came at %.0f a second, had receipts in %.1f s: %.0f a second", c.Receipts, c.Voters, c.Offered, c.Seconds, c.Rate)
	if c.Kept > 0 {
		fmt.Fprintf(w, ", or %.0f%% of the best rate", 100*c.Kept)
	}
	fmt.Fprintf(w, "\n\t%.1f s from its first voter to its seal\n", c.ToSeal)
	fmt.Fprintf(w, "best ten seconds\t%.0f receipts a second, in all polls\n", c.Best)
	for _, r := range c.Recoveries[:min(len(c.Recoveries), worstShown)] {
		fmt.Fprintf(w, "after %s\tfrom %.0f s, the rate was back in %.0f s, and the backlog gone in %.1f s\n", r.Fault, r.Ended, r.Rate, r.Backlog)
	}
}

func (c Crowd) writeWindows(w io.Writer) {
	fmt.Fprintln(w, "\nten seconds from\tvoters a second\treceipts a second\tother polls' p99\tand worst")
	for _, each := range c.Windows {
		fmt.Fprintf(w, "%.0f\t%.0f\t%.0f\t%.3f\t%.3f\n", each.From, each.Offered, each.Receipts, each.OthersWait.P99, each.OthersWait.Max)
	}
}
