package core

import "github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"

// A replica that cannot run on its database may still have the only copy of entries that
// were confirmed. So it starts again as condemned: it stays at the gate, where it applies
// nothing and others can copy from it, and gives the database up once they have no need of it.

// rebuildUnlessNeeded ends a condemned replica's attempt at the gate.
func (n *Node) rebuildUnlessNeeded(logIsNeeded bool) {
	switch {
	case logIsNeeded:
		n.restartGate("the database is damaged, and is kept until another replica has copied its log, which one does when it starts")
	case !n.hasSoundPeer():
		n.restartGate("the database is damaged, and is kept until another replica has a sound one")
	default:
		n.out.Rebuild = true
		n.restartGate("giving up the database")
	}
}

// logIsNeeded reports whether the gate would find too many blank members, were this log
// gone. Condemned replicas go in the order of their numbers, so it counts on no earlier one.
func (n *Node) logIsNeeded() bool {
	answers := n.gate.answers
	var best Position
	for member, answer := range answers {
		leaving := member <= n.cfg.Self && answer.GetCondemned()
		if last := position(answer.GetLast()); !leaving && best.Behind(last) {
			best = last
		}
	}
	blank := 0
	for member, answer := range answers {
		if n.countsAsBlank(member, best) || best.Behind(position(answer.GetLast())) {
			blank++
		}
	}
	return blank >= n.majority()
}

func (n *Node) hasSoundPeer() bool {
	for peer := range n.peers {
		if hasDatabase(n.gate.answers[peer]) && !n.members[peer].damaged {
			return true
		}
	}
	return false
}

func hasDatabase(status *peerpb.Status) bool {
	return status.GetTerm() > 0 && !status.GetBlank() && !status.GetCondemned() && status.GetOwed().GetIndex() == 0
}
