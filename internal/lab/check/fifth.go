package check

// What edition 5 changes: docs/promises.md.

import (
	"math/bits"
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// These are in seconds.
const (
	// A gateway that was killed longDead before a close holds nothing: the rule's 30 s, and the time to notice.
	longDead = 40.0
	// A crowd adds a quarter of the decryption window to a poll's time for ballots, and no more than mostCrowded.
	mostCrowded = 3600.0
	// A crowd is logged once it has lasted W, and some voter in it waits at least leastCrowdedWait.
	leastCrowdedWait = 1.0
)

func leavesOf(h *history.History) (leaves history.Leaves) {
	for _, balances := range h.Balances {
		if balances.Final {
			leaves = balances.Leaves
		}
	}
	if h.Run.Edition >= 5 {
		leaves.Began = new(-forever)
	}
	return leaves
}

// inFifthAt reports whether the network followed edition 5 at some time.
func (j *judge) inFifthAt(t float64) bool { return j.leaves.Began != nil && *j.leaves.Began < t }

// work checks that the log has each of a poll's dealings and shares on the word of Q boxes of its shard.
func (j *judge) work(p *Poll) {
	network, r := j.plan.Workload.Network, p.Record
	var dealings, shares int
	for _, work := range j.leaves.Work[r.Job] {
		if holders := bits.OnesCount32(work.Holders & (1<<network.Ledgers - 1)); holders < network.Quorum() || work.Shard != r.Shard {
			j.violateIn(p, KeptBallots, "is of shard %d, and took work that %d boxes of shard %d hold", r.Shard, holders, work.Shard)
		}
		dealings, shares = dealings+work.Dealings, shares+work.Shares
	}
	isCarried := func(c history.Contribution) bool { return j.inFifthAt(c.At) }
	if dealings < count(r.Dealings, isCarried) || shares < count(r.Shares, isCarried) || dealings > len(r.Dealings) || shares > len(r.Shares) {
		j.violateIn(p, KeptBallots, "took %d dealings and %d shares, and the log has boxes hold %d and %d", len(r.Dealings), len(r.Shares), dealings, shares)
	}
}

// hasNoTurnLeft reports whether a poll of edition 5 can take no more ballots, and so awaits no gateway.
func (j *judge) hasNoTurnLeft(p *Poll) bool {
	return j.inFifthAt(p.Closes) && p.Group.Changes.Allowed == 0 && len(p.Acknowledged) >= max(p.Room(), p.Group.MinBallots)
}

// isLongDead reports whether a gateway must not add D to a seal that is otherwise due at some time. That takes
// witnesses: every other gateway is as dead, or had no fault in the last minute, as some had, and nor had the ledger.
func (j *judge) isLongDead(p *Poll, gateway string, due float64) bool {
	isDead := func(gateway string) bool {
		return j.struck(gateway, workload.Action.EndsProcess).covers(Span{p.Closes - longDead, due + sealWithinIfStruck})
	}
	watched, witnesses := Span{p.Closes - lastMinute, due + sealWithinIfStruck}, 0
	for other, troubled := range j.troubled {
		if !troubled.touches(watched) {
			witnesses++
		} else if !isDead(other) {
			return false
		}
	}
	return j.inFifthAt(p.Closes) && isDead(gateway) && witnesses > 0 && j.ledgerWhole.covers(watched)
}

// crowdsOf returns the times that the log calls crowded in a poll's shard, if they outlasted its close.
func (j *judge) crowdsOf(p *Poll) spans {
	var crowds []spans
	for _, crowd := range j.leaves.Crowds {
		if crowd.Shard == p.Record.Shard && crowd.To > p.Closes {
			crowds = append(crowds, spans{{crowd.From, crowd.To}})
		}
	}
	return union(crowds...)
}

// lastMoment is [Poll.sealsBy], with the time that the log shows a crowd to have added.
func (j *judge) lastMoment(p *Poll, served spans) float64 {
	uncrowded := intersection(served, j.crowdsOf(p).complement())
	return min(p.sealsBy(uncrowded), p.sealsBy(served)+min(mostCrowded, p.Group.Windows.Decrypt/4))
}

// crowdWasReal checks the gateways' word for a crowd that put a seal off, against the voters' own record.
func (j *judge) crowdWasReal(p *Poll) {
	if p.Record.Sealed == nil || *p.Record.Sealed <= p.sealsBy(j.quorumFor(p))+sealWithin {
		return
	}
	for _, crowd := range j.crowdsOf(p) {
		waitedInIt := func(cast history.Cast) bool {
			return spans{{crowd.From - W, crowd.To}}.within(Span{cast.Start(), cast.Answered}) >= leastCrowdedWait
		}
		isReal := slices.ContainsFunc(j.Polls, func(other *Poll) bool {
			return other.Record != nil && other.Record.Shard == p.Record.Shard && slices.ContainsFunc(other.Casts, waitedInIt)
		})
		if crowd.From < *p.Record.Sealed && !isReal {
			j.violateIn(p, Timeliness, "was put off by a crowd from %.2f s to %.2f s, in which no voter waited", crowd.From, crowd.To)
		}
	}
}
