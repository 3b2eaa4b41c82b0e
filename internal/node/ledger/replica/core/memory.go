package core

import "github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"

// A disk may be put back, but a machine's memory is not. So a restart is only a pause, which raft bears, if:
//
//  1. the disk has every promise that the last process left in that memory; and
//  2. no process of this replica has run elsewhere since. One that did was let in by at least half of the
//     members. So enough peers to make a majority with this replica must say that they have met none.
//
// Processes that follow each other in that way are one line. At a handover the members change, so there the peers
// must be enough to meet every majority of the last era, and the best of their logs is copied as ever.

// A Memory is what a process leaves for the next, in a place that no backup holds and a reboot erases.
type Memory struct {
	// Line is zero until the process has been through the gate.
	Line uint64
	// Era and Members are those with which the line was last open.
	Era     [32]byte
	Members uint64
	// Vote and Last are durable, and cover all that it has promised.
	Vote Vote
	Last Position
	// Lines has each peer's, unless a process from outside that has polled this replica since.
	Lines [MaxMembers]uint64
}

// recall keeps the last process's Memory if the disk bears it out.
func (n *Node) recall(m Memory) {
	sound := !n.blank && !n.restored && !n.condemned && n.owed == Position{}
	follows := m.Era == n.cfg.Era || (m.Era == n.cfg.HandedOver && m.Era != [32]byte{})
	voted := n.vote == m.Vote || n.vote.Term > m.Vote.Term || m.Vote == Vote{Term: n.vote.Term}
	if m.Line == 0 || !sound || !follows || !voted {
		return
	}
	if held, _ := n.log.contains(m.Last); held || m.Last.Index < n.log.base.Index {
		n.memory = m
	}
}

// rememberOpening is for when all that the gate wrote is durable.
func (n *Node) rememberOpening() {
	m := &n.memory
	if m.Line == 0 {
		m.Line = n.boot
	}
	m.Era, m.Members, m.Vote, m.Last = n.cfg.Era, uint64(n.cfg.Members), n.vote, n.log.last
}

// noteAsker stops vouching for a peer's line once a process from outside it seeks to come in.
func (n *Node) noteAsker(peer int, line uint64) {
	if line != n.memory.Lines[peer] || line == 0 {
		n.memory.Lines[peer], n.members[peer].lineBrokeAt = 0, n.now.Mono
	}
}

// noteLine passes over a pong that may be a dead process's.
func (n *Node) noteLine(peer int, pong *peerpb.Pong) {
	if pong.GetOpen() && pong.GetPing().GetSent() > int64(n.members[peer].lineBrokeAt) {
		n.memory.Lines[peer] = pong.GetLine()
	}
}

// isVouchedFor reports whether the answers so far let this process go on from where the last one stopped.
func (n *Node) isVouchedFor() bool {
	needed := n.majority() - 1
	if n.memory.Era != n.cfg.Era {
		needed = max(1, (int(n.memory.Members)-1)/2)
	}
	for peer := range n.peers {
		if n.gate.answers[peer].GetVouchesFor() == n.memory.Line {
			needed--
		}
	}
	return n.memory.Line != 0 && needed <= 0
}
