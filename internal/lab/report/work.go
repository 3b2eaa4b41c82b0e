package report

import (
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/history"
)

// Work divides all nodes' CPU seconds by what was going on between two samples. Where ballots came
// beside keys or closes, they are charged what they cost in the seconds that they had to themselves.
type Work struct {
	// Keys is from a request to its key, Ballots from a voter's start to their answer, and Closes from a seal to its tally.
	Keys    float64 `json:"keys"`
	Ballots float64 `json:"ballots"`
	Closes  float64 `json:"closes"`
	Idle    float64 `json:"idle"`
	// Estimated is how much of those was spent while two kinds of work overlapped.
	Estimated float64 `json:"estimated"`

	PerKeyMs    float64 `json:"per_key_ms"`
	PerBallotMs float64 `json:"per_ballot_ms"`
	PerCloseMs  float64 `json:"per_close_ms"`
}

// spans counts how many of some stretches of time touch another.
type spans struct{ begins, ends moments }

func (s *spans) add(from, to float64) { s.begins, s.ends = append(s.begins, from), append(s.ends, to) }

func (s spans) touching(from, to float64) int {
	return s.begins.in(math.Inf(-1), to) - s.ends.in(math.Inf(-1), from)
}

// A step is the time between two of one machine's samples.
type step struct {
	cpu                            float64
	keys, closes, voters, receipts int
}

func stepsOf(h *history.History, j *check.Judgement) map[string][]step {
	var keys, closes, voters spans
	for _, p := range j.Polls {
		if r := p.Record; r != nil && r.Ended != nil {
			keys.add(r.Requested, valueOr(r.Keyed, *r.Ended))
			if r.Sealed != nil {
				closes.add(*r.Sealed, *r.Ended)
			}
		}
		for _, cast := range p.Casts {
			voters.add(cast.Start(), cast.Answered)
		}
	}
	for _, s := range []spans{keys, closes, voters} {
		slices.Sort(s.begins)
		slices.Sort(s.ends)
	}
	receipts := flowOf(j.Polls...).receipts
	steps, last := map[string][]step{}, map[string]history.Sample{}
	for _, sample := range h.Samples {
		before, from, to := last[sample.Part], last[sample.Part].At, sample.At
		s := step{0, keys.touching(from, to), closes.touching(from, to), voters.touching(from, to), receipts.in(from, to)}
		for _, kind := range nodeKinds {
			s.cpu += sample.CPU[kind] - before.CPU[kind]
		}
		steps[sample.Part], last[sample.Part] = append(steps[sample.Part], s), sample
	}
	return steps
}

func (r *Report) divideWork() {
	w := &r.Work
	for _, steps := range stepsOf(r.history, r.judgement) {
		w.add(steps)
	}
	var keys, closes int
	for _, p := range r.judgement.Polls {
		if p.Record != nil && p.Record.Keyed != nil {
			keys++
		}
		if p.Complete() {
			closes++
		}
	}
	each := func(cpu float64, n int) float64 { return round(1000 * cpu / float64(max(1, n))) }
	w.PerKeyMs, w.PerBallotMs, w.PerCloseMs = each(w.Keys, keys), each(w.Ballots, r.Ballots.Acknowledged), each(w.Closes, closes)
	for _, seconds := range []*float64{&w.Keys, &w.Ballots, &w.Closes, &w.Idle, &w.Estimated} {
		*seconds = round(*seconds)
	}
}

// add takes one machine's steps.
func (w *Work) add(steps []step) {
	var alone step
	for _, s := range steps {
		if s.keys+s.closes == 0 && s.voters > 0 {
			alone.cpu, alone.receipts = alone.cpu+s.cpu, alone.receipts+s.receipts
		}
	}
	w.Ballots += alone.cpu
	for _, s := range steps {
		polls := float64(s.keys + s.closes)
		if polls == 0 {
			if s.voters == 0 {
				w.Idle += s.cpu
			}
			continue
		}
		ballots := min(s.cpu, alone.cpu*float64(s.receipts)/float64(max(1, alone.receipts)))
		w.Ballots += ballots
		w.Keys += (s.cpu - ballots) * float64(s.keys) / polls
		w.Closes += (s.cpu - ballots) * float64(s.closes) / polls
		if s.voters > 0 || min(s.keys, s.closes) > 0 {
			w.Estimated += s.cpu
		}
	}
}

func (w Work) write(out io.Writer) {
	fmt.Fprintln(out, "\nall nodes, by work\tCPU s\tms for each")
	fmt.Fprintf(out, "keys\t%.1f\t%.1f\nballots\t%.1f\t%.2f\ncloses\t%.1f\t%.1f\n", w.Keys, w.PerKeyMs, w.Ballots, w.PerBallotMs, w.Closes, w.PerCloseMs)
	fmt.Fprintf(out, "idle\t%.1f\t\nestimated, in overlaps\t%.1f\t\n", w.Idle, w.Estimated)
}
