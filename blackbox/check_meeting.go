//go:build linux

package main

import (
	"cmp"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// Moved closes and standing rolls, by docs/meetings.md: P52, P55 and P56.

// firstClose is that of the request.
func (p *Poll) firstClose() int64 {
	if len(p.Job.GetMoves()) == 0 {
		return p.Close
	}
	return p.Job.Requested.Spec.ClosesMs
}

// closeAfter returns the close that so many moves left.
func (p *Poll) closeAfter(moves int) int64 {
	if moves = min(moves, len(p.Job.Moves)); moves > 0 {
		return p.Job.Moves[moves-1].ClosesMs
	}
	return p.Job.Requested.Spec.ClosesMs
}

func (c *checker) votersBy(p *Poll, at int64) (n int) {
	for _, r := range p.Rows {
		if r.Row.Turn == 0 && c.bundleOf(r).GetTimeMs() <= at {
			n++
		}
	}
	return n
}

// objections returns each reason of docs/api.md that was true of a move at some moment in a stretch of time.
func (c *checker) objections(p *Poll, number int, closes, from, until int64) (reasons []string) {
	spec, before := p.Job.Requested.Spec, p.closeAfter(number-1)
	earliest, latest := cmp.Or(spec.EarliestCloseMs, spec.ClosesMs), max(spec.LatestCloseMs, spec.ClosesMs)
	if p.Job.Keyed == nil || from < p.Job.Keyed.TimeMs {
		reasons = append(reasons, "TooEarly")
	}
	if until >= min(before, p.Job.Final.TimeMs) {
		reasons = append(reasons, "TooLate")
	}
	if closes < until+silence || closes < earliest || closes > latest || (closes <= before && c.votersBy(p, from) < p.Min) {
		reasons = append(reasons, "InvalidJob")
	}
	return reasons
}

// moves checks that the close moved just when its organiser was told so, only as the rules allow, and was refused only for a reason that was true.
func (c *checker) moves(p *Poll) {
	logged, told := p.Job.Moves, 0
	for i, m := range logged {
		if int(m.Number) != i+1 || len(c.objections(p, i+1, m.ClosesMs, m.TimeMs, m.TimeMs)) > 0 {
			c.fail("P55: job %d has a move that the rules forbid: %v", p.ID, m)
		}
	}
	for _, m := range p.Moves {
		a, number := c.oneAnswer("a move", m.Answers), int(m.Number)
		c.tally["move "+a.Says]++
		isTaken := number <= len(logged)
		isMade := isTaken && logged[number-1].ClosesMs == m.Closes
		reasons := c.objections(p, number, m.Closes, a.Sent-slack, a.Done+slack)
		if isTaken && logged[number-1].TimeMs <= a.Done+slack {
			reasons = append(reasons, "Stale")
		}
		if a.Done+slack >= p.Close { // which a rival may have brought forward
			reasons = append(reasons, "TooLate")
		}
		hasCause := a.Says == "" || a.expired() || slices.Contains(reasons, a.Says)
		if a.Says == "ok" {
			told++
		}
		if isMade != (a.Says == "ok") || (!isMade && !hasCause) {
			c.fail("P52: job %d's move was answered %q at %+d ms, and its record has %v", p.ID, a.Says, a.Done-p.Close, logged)
		}
	}
	if told < len(logged) {
		c.fail("P52: job %d has a move that nobody was told of: %v", p.ID, logged)
	}
	if p.Job.Sealed != nil && int(p.Job.Sealed.Moves) != len(logged) {
		c.fail("P55: job %d's seal counts %d moves, and its record has %d", p.ID, p.Job.Sealed.Moves, len(logged))
	}
}

// admits is true of a voter number that a poll was made for, or that its standing roll had by the close.
func (c *checker) admits(p *Poll, serial int64) bool {
	spec := p.Job.Requested.Spec
	return serial < int64(spec.MaxVoters) || spec.Roll == 0 || slices.ContainsFunc(c.changesOf(int64(spec.Roll)), func(change *api.RollChanged) bool {
		return change.TimeMs < p.Close && serial < int64(change.Size)
	})
}

// joins checks that a roll grew just when its registrar was told so.
func (c *checker) joins(p *Poll) {
	for _, j := range c.Joins {
		if j.Job != p.ID {
			continue
		}
		a, changes := c.oneAnswer("a new member", j.Answers), c.changesOf(int64(p.Job.Requested.Spec.Roll))
		c.tally["new member "+a.Says]++
		isTaken := j.Follows < int64(len(changes))
		isMade := isTaken && len(changes[j.Follows].Generations) == 0 && int64(changes[j.Follows].Size) == j.Serial+1
		if isMade != (a.Says == "ok") || (!isMade && !a.expired() && (a.Says != "Stale" || !isTaken)) {
			c.fail("P56: adding serial %d to job %d's roll was answered %s; made: %v", j.Serial, p.ID, a.Says, isMade)
		}
	}
}

// lastRequest returns the answers to a poll's request. On a standing roll, it checks that just those were refused which named an old revision.
func (c *checker) lastRequest(p *Poll) []Answer {
	if len(p.Requests) == 0 {
		return p.Answers
	}
	last := len(p.Requests) - 1
	for i, r := range p.Requests[:last] {
		c.tally["requests that a change of their roll overtook"]++
		if c.oneAnswer("a request", r.Answers); p.Requests[i+1].Follows <= r.Follows {
			c.fail("P56: a request was called stale at revision %d, which is its roll's", r.Follows)
		}
	}
	var revision uint64
	for _, e := range c.events {
		spec := p.Job.GetRequested().GetSpec()
		if change := e.GetRollChanged(); change != nil && change.Roll == spec.GetRoll() {
			revision = change.Revision
		} else if e.GetRequested() != nil && int64(e.Job) == p.ID && spec.GetRollRevision() != revision {
			c.fail("P56: job %d was made on revision %d of a roll that was at %d", p.ID, spec.GetRollRevision(), revision)
		}
	}
	return p.Requests[last].Answers
}
