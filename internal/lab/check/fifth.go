package check

// What edition 5 changes: docs/promises.md.

import (
	"math/bits"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// These are in seconds.
const (
	// A gateway that was killed longDead before a close holds nothing: the rule's 30 s, and the time to notice.
	longDead = 40.0
	// A crowd adds a quarter of the decryption window to a poll's time for ballots, and no more than mostCrowded.
	mostCrowded = 3600.0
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

// lastMoment is [Poll.sealsBy], with the time that the log shows a crowd to have added.
func (j *judge) lastMoment(p *Poll, served spans) float64 {
	var crowds []spans
	for _, crowd := range j.leaves.Crowds {
		if crowd.Shard == p.Record.Shard && crowd.To > p.Closes {
			crowds = append(crowds, spans{{crowd.From, crowd.To}})
		}
	}
	uncrowded := intersection(served, union(crowds...).complement())
	return min(p.sealsBy(uncrowded), p.sealsBy(served)+min(mostCrowded, p.Group.Windows.Decrypt/4))
}
