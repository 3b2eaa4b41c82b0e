package core

import "time"

// The election's timers suit round trips of up to maxDistance. Beyond that it goes by progress. A peer answers
// in the order in which it is asked, so while it still answers pings from before a request, that answer is on its way.

// An echo is a peer's latest answer to a ping.
type echo struct{ sent, heard time.Duration }

// farthest is the longest round trip that is waited for.
const farthest = 10 * time.Second

// answerIsOnItsWay reports whether a far peer is still answering what was sent up to some time.
func (n *Node) answerIsOnItsWay(peer int, asked time.Duration) bool {
	e := n.members[peer].echo
	return n.now.Mono-e.heard < loyalty && e.heard-e.sent > maxDistance && e.heard-e.sent <= farthest && e.sent <= asked+turn
}

// awaitsFarAnswers reports whether a majority has yet to answer what was sent at some time, and is about to.
func (n *Node) awaitsFarAnswers(asked time.Duration) bool {
	near, far := 1, 0
	for peer := range n.peers {
		if n.answerIsOnItsWay(peer, asked) {
			far++
		} else if n.awake < n.members[peer].openUntil {
			near++
		}
	}
	return near < n.majority() && near+far >= n.majority()
}

// vouchForFarFollowers keeps raft from deposing a new leader before its first heartbeats can have been answered.
func (n *Node) vouchForFarFollowers() {
	l := n.leading
	if n.now.Mono-l.vouchedAt < quorumCheckInterval/2 || !n.awaitsFarAnswers(l.since) {
		return
	}
	l.vouchedAt = n.now.Mono
	for _, peer := range n.answering() {
		n.resendAppends(peer)
	}
}
