package check

import (
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/history"
)

// This file has what differs from edition 3 on, where a shard of boxes takes and
// keeps a poll's ballots. A box inside a replica is live whenever that is, so only
// boxes that run apart can change when a poll has a quorum.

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

// able returns when the poll could take ballots, given a gateway.
func (j *judge) able(p *Poll) spans {
	if j.history.Run.Boxed() {
		return j.quorumFor(p)
	}
	return intersection(j.quorum, j.anyOf(p.Group.Threshold, p.Record.Committee))
}

// takesBallots reports whether a node has a part in taking the poll's ballots.
func (j *judge) takesBallots(p *Poll, node history.Node) bool {
	switch node.Kind {
	case history.Operator:
		return !j.history.Run.Boxed() && slices.Contains(p.Record.Committee, node.Name)
	case history.Box:
		return node.Shard == p.Record.Shard
	}
	return true
}

// A custody is the nodes that keep a poll's ballots, and how many of their disks those must outlive.
type custody struct {
	kind     string
	nodes    []string
	survives int
}

// custodyOf names no nodes for boxes inside the replicas, so no loss is excused there:
// replicas' faults excused none while members kept the ballots.
func (j *judge) custodyOf(p *Poll) custody {
	if j.history.Run.Boxed() {
		return custody{"boxes", j.boxesOf(p), j.plan.Workload.Network.Quorum() - 1}
	}
	return custody{"members", p.Record.Committee, survivable(p.Group.Threshold)}
}
