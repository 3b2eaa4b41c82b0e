package check

import "github.com/quorumglass/quorumglass/internal/lab/history"

// A shard of boxes takes and keeps a poll's ballots. A box inside a replica is live
// whenever that is, so only boxes that run apart can change when a poll has a quorum.

// boxesOf returns the boxes of a poll's shard, if they run apart.
func (j *judge) boxesOf(p *Poll) []string { return j.shards[p.Record.Shard] }

// quorumFor returns when the ledger had a quorum, and so had the poll's shard.
func (j *judge) quorumFor(p *Poll) spans {
	if len(j.boxesOf(p)) == 0 {
		return j.quorum
	}
	return intersection(j.quorum, j.anyOf(j.plan.Workload.Network.Quorum(), j.boxesOf(p)))
}

// wholeFor returns when no replica, and no box of the poll's shard, was under a fault.
func (j *judge) wholeFor(p *Poll) spans {
	whole := j.ledgerWhole
	for _, box := range j.boxesOf(p) {
		whole = intersection(whole, j.struck(box, anyFault).complement())
	}
	return whole
}

// takesBallots reports whether a node has a part in taking the poll's ballots.
func (j *judge) takesBallots(p *Poll, node history.Node) bool {
	switch node.Kind {
	case history.Operator:
		return false
	case history.Box:
		return node.Shard == p.Record.Shard
	}
	return true
}
