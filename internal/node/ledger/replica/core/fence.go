package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Half of an even number of members are too few to commit a marker, yet share a member with every
// majority. So between them they know of all that has been decided. They do not know what may still be:
// a leader or candidate that is out of reach may hold a promise that the starting replica has
// forgotten, and complete its majority later. A fence shuts out every such leader and candidate, for
// to pass it one must repeat it, and whoever learns of it first gives up all the promises that it holds.

// A Fence is the Count-th that the process Boot has raised. The zero Fence lets everything by.
type Fence struct{ Boot, Count uint64 }

// Fences travel with every Message: its sender's, and its receiver's as the sender knew it.
type Fences struct{ Sender, Receiver Fence }

// fences is one process's record of them. None is stored.
type fences struct {
	own       Fence
	known     [MaxMembers]Fence
	raisedFor [MaxMembers]uint64 // the last process of each member that was given one
}

// isNews cannot tell which of two processes is the later, so a dead one's message may cost an election.
func (f *fences) isNews(from int, fence Fence) bool {
	known := f.known[from]
	return fence.Count > 0 && (fence.Boot != known.Boot || fence.Count > known.Count)
}

// shutsOut reports whether a message asks for a promise, and was sent in ignorance of this fence.
func (f *fences) shutsOut(m Message) bool {
	kind := m.Raft.GetType()
	return (kind == raftpb.MsgVote || isFromLeader(kind)) && f.own.Count > 0 && m.Fences.Receiver != f.own
}

// usesFences leaves out a ledger of two, where half of the members are all of the others.
func (n *Node) usesFences() bool { return n.cfg.Members%2 == 0 && n.cfg.Members > 2 }

// meetsEveryMajority reports whether so many members include one of any majority.
func (n *Node) meetsEveryMajority(count int) bool { return count+n.majority() > n.cfg.Members }

func (n *Node) learnFence(from int, fence Fence) {
	if n.usesFences() && n.fences.isNews(from, fence) {
		n.standDown()
		n.fences.known[from] = fence
	}
}

func (n *Node) raiseFence() {
	n.standDown()
	if n.canvass.GetType() == raftpb.MsgVote {
		n.canvass = nil
	}
	n.fences.own = Fence{n.boot, n.fences.own.Count + 1}
}

// raiseFirstFence stands in for any fence that an earlier process of this replica had raised,
// and that a peer was let in by. It does that as well at any moment after this one's start.
func (n *Node) raiseFirstFence() {
	if n.usesFences() && n.fences.own.Count == 0 {
		n.raiseFence()
	}
}

// fenceForPoll raises any fence that the answer to a poll should be behind.
// asker is the polling process if it asks for one, and otherwise zero.
func (n *Node) fenceForPoll(from int, asker uint64) {
	switch {
	case n.gate != nil:
		// With so many at their gates there can be no marker, so this replica will need its fence.
		// If the others learned of it only as their own gates opened, it would void their first election.
		if n.gate.stage <= secondPoll && n.meetsEveryMajority(1+n.pollers()) {
			n.raiseFirstFence()
		}
	case n.usesFences() && asker != 0 && asker != n.fences.raisedFor[from]:
		// A ledger that works without the asker is spared the election. Those that are heard here may not hear each other.
		if n.members[from].openUntil = 0; !n.enoughCanSign() || n.election.silence >= giveUp {
			n.fences.raisedFor[from] = asker
			n.raiseFence()
		}
	}
}

// pollers counts the peers that have polled this process, and have not been heard to be open since.
func (n *Node) pollers() (count int) {
	for peer := range n.peers {
		if n.polledBy[peer] != 0 && n.awake >= n.members[peer].openUntil {
			count++
		}
	}
	return count
}

// standDown drops the votes and acknowledgements that this replica holds, by moving on to the next term.
func (n *Node) standDown() {
	n.drainEngine() // what raft has already asked for goes out under the old fences
	if n.raft == nil {
		return
	}
	status := n.raft.BasicStatus()
	if status.RaftState != raft.StateLeader && status.RaftState != raft.StateCandidate {
		return
	}
	n.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(status.ID), Term: new(status.GetTerm() + 1)})
	n.drainEngine()
	clear(n.election.sent[:])
	n.resign(false)
}
