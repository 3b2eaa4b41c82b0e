package core

import "time"

// Ledger time runs only while Config.Signers members can sign what is committed. To answer
// is not enough for that, since a signature waits for the log's disk, for applying, and for the floor's disk.

// An opening is where the log ended when the gate opened, and when that was on Node.awake.
type opening struct {
	last uint64
	at   time.Duration
}

// catchingUp reports whether the log that the gate left is taking long to apply, as it does after a lost disk.
func (n *Node) catchingUp() bool {
	if n.raft == nil || n.applied.Index >= n.opening.last || n.awake-n.opening.at <= minOutage {
		return false
	}
	return n.applied.Index < n.raft.BasicStatus().GetCommit()
}

// A floorSync is the application's sync of the last root that it signs.
type floorSync struct {
	id    uint64        // zero if none is under way
	since time.Duration // on Node.awake, so that a pause is not taken for a disk that hangs
}

// SyncingFloor says which sync of the floor is under way, by a number that no
// earlier one had, or by zero that none is.
func (n *Node) SyncingFloor(id uint64) {
	if id != n.floorSync.id {
		n.floorSync = floorSync{id, n.awake}
	}
}

func (n *Node) cannotSign() bool {
	floorHangs := n.floorSync.id != 0 && n.awake-n.floorSync.since > minOutage
	logHangs := len(n.writes) > 0 && n.awake-n.writes[0].awake > minOutage
	return floorHangs || logHangs || n.catchingUp() || n.astray
}

func (n *Node) enoughCanSign() bool {
	able := 0
	if !n.cannotSign() {
		able++
	}
	for peer := range n.peers {
		if m := n.members[peer]; n.awake < m.openUntil && !m.cannotSign {
			able++
		}
	}
	return able >= n.cfg.Signers
}

// SetAstray says whether the application has found its state to be wrong, and so signs nothing.
func (n *Node) SetAstray(astray bool) { n.astray = astray }

func (n *Node) tooFewSigners() bool {
	could := n.cfg.Members
	for peer := range n.peers {
		if m := n.members[peer]; n.awake < m.openUntil && m.cannotSign {
			could--
		}
	}
	return could < n.cfg.Signers
}
