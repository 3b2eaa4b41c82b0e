package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Raft's own election timer draws from crypto/rand, which no seed can replay,
// and it counts time in which this process was not running against the leader.
// So only a leader's engine is ever ticked, and followers use this timer.
const (
	heartbeatInterval   = 50 * time.Millisecond
	quorumCheckInterval = 1500 * time.Millisecond

	// After loyalty, a follower will vote for another. After patience, and its
	// turn, it asks for votes itself.
	loyalty  = 700 * time.Millisecond
	patience = 800 * time.Millisecond
	// turn separates the followers' campaigns, so that each hears of the one
	// before. It grows with the round trip, as far as maxDistance.
	maxDistance = 300 * time.Millisecond
	turn        = 120 * time.Millisecond
	jitter      = 30 * time.Millisecond
	// deafAfter is how long a leader goes on without hearing a majority.
	deafAfter = 1200 * time.Millisecond
	// giveUp is when callers are told that there is no leader.
	giveUp = 2 * time.Second
	// recoveryTime is how long after a start, or the end of a partition, a
	// leader is expected.
	recoveryTime = 2500 * time.Millisecond

	// maxStep is the most silence that one Advance can add. A follower that is
	// starved of CPU has likely not read its messages, and its leader may be
	// starved too, so its timer slows down with it.
	maxStep = 3 * tickInterval
)

type electionTimer struct {
	silence       time.Duration // since a leader was last heard
	campaignAt    time.Duration // the silence at which to campaign
	nextHeartbeat time.Duration
	decidedBy     time.Duration // when its last vote should have been counted, and the winner heard
	votedAt       time.Duration // on Node.awake: when its last vote was durable
	actedAt       time.Duration // when it last canvassed, voted or yielded
	yielded       bool          // to a far candidate, since its own last campaign
	withdrawn     bool          // from its latest campaign, in favour of a rival or of a fresh turn
	resigned      bool          // it led, and has heard no leader since
	hasty         hastyVotes
	// favourite is set until its first campaign, on the member whose log the others copy.
	favourite bool
	// sent is the latest that each member was sent since a leader was last heard.
	sent [MaxMembers]struct{ request, answer *raftpb.Message }
}

// startElectionTimer gives the first turn to the given member.
func (n *Node) startElectionTimer(first int) {
	// If there is a leader, an early pre-vote does not disturb it.
	n.election = electionTimer{campaignAt: n.turnAfter(first - 1), favourite: first == n.cfg.Self}
}

func (n *Node) turnAfter(member int) time.Duration { return n.ringDelay(member) + n.upTo(jitter) }

// ringDelay orders the members in a ring, starting after the given one.
func (n *Node) ringDelay(member int) time.Duration {
	rank := (n.cfg.Self - member - 1 + n.cfg.Members) % n.cfg.Members
	return time.Duration(rank) * max(turn, n.distance*3/4)
}

func (n *Node) upTo(d time.Duration) time.Duration {
	return time.Duration(n.cfg.Rand.Int64N(int64(d)))
}

func (n *Node) heardLeader(leader int) {
	n.election.silence, n.election.favourite, n.election.resigned = 0, false, false
	n.election.campaignAt, n.election.yielded = patience+n.turnAfter(leader), false
	n.election.hasty = hastyVotes{}
	clear(n.election.sent[:])
}

// Disconnected reports that a peer closed its connection, as happens at once
// when its process dies. If it was the leader, the election need not wait.
func (n *Node) Disconnected(peer int) {
	n.laggards.charge(peer, lagLimit*3/2) // it lags for the next second
	n.abandon(peer)
}

// abandon ends all loyalty to a member that no longer leads, if it is the leader here.
// The end of a cut brings a leader's old heartbeats and the news of its fall together.
// So raft is asked, and not n.leader, which may be as of the last Output.
func (n *Node) abandon(member int) {
	if n.raft == nil || n.raft.BasicStatus().Lead != raftID(member) {
		return
	}
	_ = n.raft.ForgetLeader() // fails for no follower
	n.election.silence = max(n.election.silence, loyalty)
	n.election.campaignAt = n.election.silence + 2*tickInterval + n.turnAfter(member)
}

// resign has a leader that has fallen, with no successor known, canvass soon. Until
// it does, its followers stay loyal to it. A rival is given the time to win.
func (n *Node) resign(toRival bool) {
	e := &n.election
	e.resigned, e.campaignAt = true, e.silence
	if toRival {
		e.campaignAt += n.distance + turn/2
	}
}

func isCanvass(kind raftpb.MessageType) bool {
	return kind == raftpb.MsgPreVote || kind == raftpb.MsgVote
}

// remember keeps a message for resendElection, if it is part of an election.
func (n *Node) remember(m Message) {
	switch kind := m.Raft.GetType(); {
	case isCanvass(kind):
		n.election.sent[m.To].request = proto.CloneOf(m.Raft)
	case kind == raftpb.MsgPreVoteResp || kind == raftpb.MsgVoteResp:
		n.election.sent[m.To].answer = proto.CloneOf(m.Raft)
	}
}

// resendElection repeats what a peer may have missed while its stream was down, so
// that nobody waits for the next campaign. To raft these are only duplicates.
func (n *Node) resendElection(peer int) {
	sent := n.election.sent[peer]
	for _, m := range []*raftpb.Message{sent.request, sent.answer} {
		if m != nil {
			n.deliver(Message{From: n.cfg.Self, To: peer, Raft: m})
		}
	}
}

// heardFrom notices the end of a partition. The campaigns that failed during it
// have put the next one far off, and it should not be waited for.
func (n *Node) heardFrom(peer int) {
	wasCutOff := !n.hearsMajority()
	n.heardAt[peer] = n.now.Mono
	if e := &n.election; wasCutOff && n.hearsMajority() && e.silence >= loyalty {
		e.campaignAt = min(e.campaignAt, e.silence+n.turnAfter(-1))
		// Only now and then, or a flapping link would keep callers waiting, and void every campaign.
		if n.now.Mono > n.recoversBy+recoveryTime {
			n.recoversBy = n.now.Mono + recoveryTime
			// Everybody's old requests may now arrive together, and split the vote.
			// Only the last leader's stand, since its log is the best.
			e.withdrawn = e.withdrawn || !e.resigned
		}
	}
}

func (n *Node) recovering() bool { return n.now.Mono < n.recoversBy }

func (n *Node) hearsMajority() bool {
	heard := 1
	for peer := range n.peers {
		if n.now.Mono-n.heardAt[peer] < loyalty {
			heard++
		}
	}
	return heard >= n.majority()
}

// postponeCampaign gives an election under way the time to finish. That time
// grows while elections fail, in case the disks or the network are slow. Those that
// failed in a partition say nothing of that, so it starts afresh when one ends.
func (n *Node) postponeCampaign() {
	e := &n.election
	e.actedAt = n.now.Mono
	failing := min(e.silence, n.now.Mono-(n.recoversBy-recoveryTime))
	wait := min(turn+failing/8, patience)
	e.campaignAt = max(e.campaignAt, e.silence+n.distance+wait+n.upTo(wait))
}

// writingVote reports whether an election is waiting for this replica's disk. To begin
// another would void that one, and on slow disks each would void the one before.
func (n *Node) writingVote() bool {
	return slices.ContainsFunc(n.writes, func(w pendingWrite) bool { return w.votes })
}

// withholdsPreVote keeps a member with a quick disk from voiding an election that slower ones are
// about to decide. Nor does a laggard get one, until the rest have had the time to elect one of their own.
// They may not reach each other, and its log may be the longest.
func (n *Node) withholdsPreVote(candidate int) bool {
	shunned := n.laggards.names(n.cfg.Self, candidate) && n.election.silence < giveUp
	return n.writingVote() || n.now.Mono < n.election.decidedBy || shunned
}

// awaitOthersVotes allows the other voters as long again as this one took to write its vote.
// A candidate allows more, since to stand again drops the votes that it has, and some must first copy its log.
func (n *Node) awaitOthersVotes(took time.Duration) {
	e, wait := &n.election, min(took, patience)
	if n.raft != nil && n.raft.BasicStatus().RaftState == raft.StateCandidate {
		wait *= 3
	}
	distance := n.distance
	if e.votedAt = n.awake; n.vote.For != 0 && n.vote.For != raftID(n.cfg.Self) {
		distance = n.roundTripTo(memberOf(n.vote.For))
		e.decidedBy = n.now.Mono + distance + turn/2
	}
	e.campaignAt = max(e.campaignAt, e.silence+distance+turn+wait+n.upTo(turn))
}

// awaitCandidate gives one who has been granted a pre-vote the time to ask for
// the vote. It is less than postponeCampaign's, so nobody can be held back for good.
// Of two who canvass at once, the later in number withdraws, or they might split the vote.
func (n *Node) awaitCandidate(candidate int) {
	e := &n.election
	if candidate < n.cfg.Self && n.raft.BasicStatus().RaftState == raft.StatePreCandidate {
		e.withdrawn = true
	}
	if !e.yielded {
		e.yielded, e.actedAt = true, n.now.Mono
	}
	e.campaignAt = max(e.campaignAt, e.silence+n.canvassTakes(candidate)+turn/2)
}

func (n *Node) tickElection(elapsed time.Duration) {
	e := &n.election
	if n.leading != nil {
		n.heardLeader(n.cfg.Self)
		n.tickHandOver()
		n.vouchForFarFollowers()
		if n.now.Mono >= e.nextHeartbeat && !n.logStuck() {
			e.nextHeartbeat = n.now.Mono + heartbeatInterval
			n.raft.Tick()
		}
		n.stepDownIfDeaf()
		return
	}
	e.silence += min(elapsed, maxStep)
	if e.silence >= loyalty && n.leader >= 0 {
		_ = n.raft.ForgetLeader() // fails for no follower
	}
	// One that is still writing could not count its own pre-vote, and would only hold up those with quicker disks.
	if e.silence >= e.campaignAt && len(n.writes) == 0 {
		if n.awaitsFarAnswers(e.actedAt) {
			e.campaignAt = e.silence + n.upTo(turn)
			return
		}
		if voters := n.awaitedVoters(); len(voters) > 0 {
			n.askAgain(voters)
			e.campaignAt = e.silence + n.distance + turn + n.upTo(turn)
			return
		}
		n.postponeCampaign()
		if e.favourite {
			// Its request waits at the others' gates. To begin again would void their answers.
			e.campaignAt += patience
		}
		e.withdrawn, e.favourite, e.yielded = false, false, false
		_ = n.raft.Campaign()
		n.countEndorsements()
	}
}

// stepDownIfDeaf frees the followers of a leader that does not hear them. Raft would
// take up to two of its checks of the quorum, so those are brought forward. They send nothing: see route.
func (n *Node) stepDownIfDeaf() {
	if n.hears(n.majority()) {
		n.leading.heardAt = n.awake
	}
	if n.awake-n.leading.heardAt <= deafAfter-loyalty {
		return
	}
	for range 2 * quorumCheckInterval / heartbeatInterval {
		if n.raft.BasicStatus().RaftState == raft.StateLeader {
			n.raft.Tick()
		}
	}
	n.drainEngine()
}

// endorse gives a pre-vote unasked, to the member that a poll has shown to have the
// best log of a ledger with no quorum. It saves that member a round trip. A pre-vote
// promises nothing, so it need not wait for the gate; the vote itself does.
func (n *Node) endorse(member int, term uint64) {
	grant := &raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: new(raftID(n.cfg.Self)), To: new(raftID(member)), Term: new(term)}
	n.deliver(Message{From: n.cfg.Self, To: member, Raft: grant})
}

// countEndorsements drops any that are for an election which has already been held.
func (n *Node) countEndorsements() {
	for _, m := range n.endorsements {
		if m.GetTerm() == n.vote.Term+1 && !m.GetReject() {
			n.step(m)
		}
	}
	n.endorsements = nil
}

// unavailable says why no proposal or read can succeed for now, if that is so.
func (n *Node) unavailable() error {
	switch {
	case n.gate != nil:
		return ErrNotReady
	case n.cutOff(), n.election.silence >= giveUp && !n.recovering():
		return ErrNoLeader
	}
	return nil
}
