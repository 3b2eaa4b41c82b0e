package core

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A candidate that stands again drops the votes that are being written for it. If a slow disk is needed for a majority,
// every new term would void the one before. So it keeps its term for as long as such a voter is heard, and has yet to answer.

// longestVote is for a vote that waits behind one other write. Any slower disk counts as hung.
const longestVote = 2 * StuckAfter

// A reply is a member's latest to a request for its vote.
type reply struct {
	term    uint64
	granted bool
}

// noteReply takes a member that canvasses for a later term to have refused, unless it has answered. It is
// writing no vote, and if it is in a later term it ignores the request.
func (n *Node) noteReply(from int, m *raftpb.Message) {
	last, term := &n.members[from].reply, n.vote.Term
	switch kind := m.GetType(); {
	case kind == raftpb.MsgVoteResp && m.GetTerm() == term:
		*last = reply{term, !m.GetReject()}
	case kind == raftpb.MsgPreVote && m.GetTerm() > term && last.term != term:
		*last = reply{term: term}
	}
}

// awaitedVoters lists those who have yet to answer this candidate, if it can win with them and nobody could without.
func (n *Node) awaitedVoters() (awaited []int) {
	if n.raft.BasicStatus().RaftState != raft.StateCandidate || n.awake-n.election.votedAt > longestVote {
		return nil
	}
	answered, granted := 1, 1
	for peer := range n.peers {
		switch m := &n.members[peer]; {
		case m.reply == reply{n.vote.Term, true}:
			answered, granted = answered+1, granted+1
		case m.reply.term == n.vote.Term:
			answered++
		case n.awake < m.openUntil:
			awaited = append(awaited, peer)
		}
	}
	if answered >= n.majority() || granted+len(awaited) < n.majority() {
		return nil
	}
	return awaited
}

// askAgain is in case a request or its answer was lost, or came while the voter was still loyal. To raft it is a duplicate.
func (n *Node) askAgain(voters []int) {
	for _, peer := range voters {
		if request := n.election.sent[peer].request; request != nil {
			n.deliver(Message{From: n.cfg.Self, To: peer, Raft: request})
		}
	}
}

// roundTripTo is that of a peer's latest ping, unless that is too long to wait for.
func (n *Node) roundTripTo(peer int) time.Duration {
	e := n.members[peer].echo
	return max(n.distance, min(e.heard-e.sent, patience))
}

// canvassTakes bounds a candidate's round trip to any voter, by the way through this member.
// One that answers no pings is deaf, and will ask for no vote.
func (n *Node) canvassTakes(candidate int) time.Duration {
	if n.now.Mono-n.members[candidate].echo.heard >= loyalty {
		return n.distance
	}
	var onward time.Duration
	for _, peer := range n.answering() {
		if peer != candidate {
			onward = max(onward, n.roundTripTo(peer))
		}
	}
	return min(n.roundTripTo(candidate)+onward, patience)
}

// hastyVotes are those that a replica has given, since it last heard a leader, to candidates of version 4.0.
// Such a one does stand again, so beside a slow disk it cannot win, and it voids the terms of those who could.
type hastyVotes struct {
	count int
	last  time.Duration // on Node.awake
}

func (n *Node) noteVote(vote Vote) {
	if vote.For != 0 && n.members[memberOf(vote.For)].hasty {
		n.election.hasty = hastyVotes{n.election.hasty.count + 1, n.awake}
	}
}

// standsInstead reports whether such a candidate has had its turns, and this replica's log is as good as the one that it asks with.
func (n *Node) standsInstead(candidate int, request *raftpb.Message) bool {
	given := n.election.hasty
	hadTurns := given.count >= 2 && n.awake-given.last < 2*longestVote
	return n.members[candidate].hasty && hadTurns && !n.log.last.Behind(Position{request.GetLogTerm(), request.GetIndex()})
}
