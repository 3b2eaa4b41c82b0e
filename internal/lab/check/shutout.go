package check

import (
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
)

const (
	// W is how many seconds before the close a voter must begin, for their loss to need a warning.
	W = 3.0
	// lastMinute is how long before a close the gateways' troubles are held against a poll.
	lastMinute = 60.0
)

// Warns reports whether the poll's seal, or its result, says that voters may have been shut out.
func (p *Poll) Warns() bool {
	return (p.Record != nil && p.Record.Warns()) || (p.Tally != nil && p.Tally.Warns)
}

// silentLoss checks that a poll that lost a timely voter says so. No fault and no overload excuses it.
func (j *judge) silentLoss(p *Poll) {
	if p.Record.Sealed == nil || p.Warns() {
		return
	}
	var lost offenders
	for _, cast := range p.Casts {
		if _, counted := p.receiptFor(turnOf(cast)); counted || cast.Kind != plan.Valid {
			continue
		}
		switch {
		case max(cast.Start(), cast.Woke) <= p.Closes-W:
			lost.add("voters who began in time, kept trying, and were lost with no warning", cast.Serial)
		case cast.Slept > 0 && cast.WasInLine():
			lost.add("voters who slept with a ticket, and were lost with no warning", cast.Serial)
		}
	}
	j.violateAll(p, Receipts, &lost)
}

// wokeInTime reports whether a voter who slept is owed what one who did not would be.
func (p *Poll) wokeInTime(cast history.Cast) bool {
	if cast.Woke <= p.Closes-W {
		return true
	}
	return cast.WasInLine() && p.Record.Sealed != nil && cast.Woke <= *p.Record.Sealed-leastChance
}

// hadSleepers reports whether a gateway may rightly have given up one of the poll's voters.
// It must take that back once the log has their ballot, and W is time enough to say so.
func (p *Poll) hadSleepers() bool {
	return slices.ContainsFunc(p.Casts, func(cast history.Cast) bool {
		counted, ok := p.receiptFor(turnOf(cast))
		return cast.Woke > max(0, p.Closes-lastMinute) && (!ok || counted.Answered > p.Closes-W)
	})
}

// keptWaiting reports whether a voter of any poll took over W just to open it, in this one's last minute.
func (j *judge) keptWaiting(p *Poll) bool {
	return slices.ContainsFunc(j.history.Casts, func(cast history.Cast) bool {
		return cast.Sent-cast.Start() > W && cast.Sent > p.Closes-lastMinute && cast.Start() < *p.Record.Sealed
	})
}
