package core

import "time"

// A leader whose link is jammed still gets heartbeats through, seconds late, and so would keep
// the lead while the log stands still. Followers that reach each other quickly therefore drop its
// messages for a while. To raft that is a cut, and they elect another.
const (
	// jammedAfter is how long a peer's pongs must all take over maxRoundTrip.
	// Those that a pause or a cut has held up come together, and quick ones follow.
	jammedAfter = 1500 * time.Millisecond
	shunFor     = 4 * time.Second
	// If that brought no election, the jam is this follower's own, and to drop messages only slows it.
	shunAgainAfter = 10 * time.Minute
)

// A jam is a run of late pongs from one peer. Its times are on Node.awake, and zero if there is none.
type jam struct{ first, last time.Duration }

func (n *Node) noteRoundTrip(peer int, took time.Duration) {
	switch j := &n.members[peer].jam; {
	case took <= maxRoundTrip:
		*j = jam{}
	case j.first == 0 || n.awake-j.last > answerTimeout:
		*j = jam{n.awake, n.awake}
	default:
		j.last = n.awake
	}
}

type shunning struct {
	leader int
	term   uint64
	until  time.Duration
}

// shuns reports whether to drop one of raft's messages from a peer.
func (n *Node) shuns(peer int) bool {
	s := &n.shunned
	mayBegin := s.term != n.vote.Term || n.now.Mono > s.until+shunAgainAfter
	if peer == n.leader && mayBegin && n.isJammed(peer) {
		*s = shunning{peer, n.vote.Term, n.now.Mono + shunFor}
		n.cfg.Logger.Warn("the leader answers far more slowly than the others; seeking another", "leader", peer+1)
	}
	return peer == s.leader && s.term == n.vote.Term && n.now.Mono < s.until && n.members[peer].jam != jam{}
}

// isJammed is false unless the others who answer quickly are enough to sign.
func (n *Node) isJammed(leader int) bool {
	if j := n.members[leader].jam; j.last-j.first < jammedAfter {
		return false
	}
	quick := 1
	for _, peer := range n.signers() {
		if r := n.clock.readings[peer]; peer != leader && n.now.Mono < r.expires && time.Duration(r.high-r.low) < maxDistance {
			quick++
		}
	}
	return quick >= n.cfg.Signers
}
