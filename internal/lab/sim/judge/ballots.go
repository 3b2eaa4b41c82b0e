package judge

import (
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
)

const (
	alreadyVoted, revoked, overWeight = "AlreadyVoted", "Revoked", "OverWeight"
	tooLate, notCounted               = "TooLate", "NotCounted"

	// clockSpread is how far, in seconds, a gateway's idea of the time may lag.
	clockSpread = 0.25
)

// takeLastClose judges a poll whose close could move by the one that it came to have.
func (p *poll) takeLastClose() {
	planned := p.Closes
	p.Closes = history.NewClock(p.History.Run.Start).FromMs(p.job.ClosesMs())
	// The checker is given that as the only close. It demands the moves of a workload, and these may be refused.
	for i := range p.History.Sightings {
		p.History.Sightings[i].Record.Moves = nil
	}
	for _, c := range p.casts {
		// A gateway that has yet to read of a move gives tickets that are dated too late to be of use.
		all := len(c.Tickets)
		c.Tickets = slices.DeleteFunc(c.Tickets, func(t Ticket) bool {
			if t.TimeMs >= p.job.ClosesMs() {
				c.Try(t.Gateway, 0).InLine = nil
			}
			return t.TimeMs >= p.job.ClosesMs()
		})
		// That is a kind which may be counted and need not be. checkRows still minds when it was sent.
		if c.Kind == plan.Late && (p.Closes > planned+clockSpread || len(c.Tickets) < all) {
			c.Kind = plan.Double
		}
	}
}

// checkRows demands that the log took only what it should have, and lists that for the checker.
func (p *poll) checkRows() {
	counted, turns, room := history.Counted{Poll: p.Index}, map[uint32]uint32{}, p.job.Spec().MaxWeight
	p.open = p.Log
	for at, l := range p.Log {
		if l.Job == p.job.Id && l.GetSealed() != nil {
			p.open = p.Log[:at]
		}
		for _, g := range l.GetRollChanged().GetGenerations() {
			if l.GetRollChanged().Roll == p.job.Id && turns[g.Serial] > 0 {
				p.violate("rolls", "had the pass of voter %d replaced, who had voted", g.Serial)
			}
		}
		for _, row := range l.Rows {
			if row.Job != p.job.Id {
				continue
			}
			switch first := row.Turn == 0; {
			case at > len(p.open):
				p.violate("rows", "took voter %d after its seal", row.Serial)
			case row.Turn != turns[row.Serial] || row.Turn > p.job.Spec().Changes:
				p.violate("rows", "took turn %d of voter %d, who had had %d", row.Turn, row.Serial, turns[row.Serial])
			case first && p.revokes(p.Log[:at], row.Serial, row.Generation):
				p.violate("rolls", "took voter %d with a pass that had been replaced", row.Serial)
			case first && row.Weight > room:
				p.violate("weights", "took voter %d, for whom it had no room", row.Serial)
			case !p.anyCast(row, func(c *Cast) bool { return c.Sent < p.Closes+clockSpread }):
				p.violate("rows", "took a ballot of voter %d that nobody sent before the close", row.Serial)
			case !p.anyCast(row, func(c *Cast) bool { return c.Receipt != "" }):
				p.violate("rows", "took turn %d of voter %d, who has no receipt for it", row.Turn, row.Serial)
			}
			if p.rows, turns[row.Serial] = append(p.rows, row), row.Turn+1; row.Turn == 0 {
				room -= min(room, row.Weight)
				counted.Serials, counted.Ballots = append(counted.Serials, int(row.Serial)), append(counted.Ballots, history.Short(row.Digest))
			}
		}
	}
	p.History.Counted = append(p.History.Counted, counted)
}

func (p *poll) anyCast(row *api.Row, fits func(*Cast) bool) bool {
	ballot := history.Short(row.Digest)
	return slices.ContainsFunc(p.casts, func(c *Cast) bool { return c.Ballot == ballot && fits(c) })
}

func (p *poll) revokes(leaves []Leaf, serial, generation uint32) bool {
	return slices.ContainsFunc(leaves, func(l Leaf) bool { return l.Revokes(p.job.RollID(), serial, generation) })
}

// checkAnswers demands that the log bears out what each voter was told. It tells the checker
// that the ballots which were revoked, or did not fit, must not count.
func (p *poll) checkAnswers() {
	room := p.job.Spec().MaxWeight
	taken := map[[2]uint32]string{}
	for _, row := range p.rows {
		if taken[[2]uint32{row.Serial, row.Turn}] = history.Short(row.Digest); row.Turn == 0 {
			room -= min(room, row.Weight)
		}
	}
	for _, c := range p.casts {
		took := taken[[2]uint32{uint32(c.Serial), c.Turn}]
		if (c.Receipt != "") != (took == c.Ballot) {
			p.violate("receipts", "took %q for turn %d of voter %d, and %q was told %q", took, c.Turn, c.Serial, c.Ballot, c.Receipt+c.Refusal+c.Error)
		}
		if c.Kind.Invalid() || c.Receipt != "" {
			continue
		}
		fair := map[string]bool{
			tooLate: true, notCounted: true, alreadyVoted: took != "",
			revoked:    c.Turn == 0 && p.revokes(p.open, uint32(c.Serial), c.Generation),
			overWeight: c.Turn == 0 && p.Weight(c.Serial) > room,
		}
		if !fair[c.Refusal] {
			p.violate("receipts", "wrongly told voter %d %q", c.Serial, c.Refusal+c.Error)
		}
		if fair[revoked] || fair[overWeight] {
			c.Kind = plan.Ineligible
		}
	}
}
