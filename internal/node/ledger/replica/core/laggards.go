package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"
)

// A leader whose link is jammed, whose process stutters or whose streams keep breaking is never silent
// for long enough to be replaced. So each member notes which peers answer its pings far later than the rest
// do, and tells the others. Once enough to sign find that the leader lags, and answer each other promptly,
// they elect one of their own. Until then they follow it as ever: a slow leader is better than none.

const (
	// A peer is late while the others have answered a ping that is so much newer than its last.
	lateBy = pingInterval * 3 / 2
	// It lags once it has been late for lagLimit, which no one pause shorter than loyalty comes to.
	// Time in which it is not late takes off a quarter as much.
	lagLimit = loyalty - pingInterval
	// oustingRest spaces these elections, in case it is the load of leading that makes a member lag.
	oustingRest = 10 * time.Second
)

// laggards is what a Node knows of how promptly its peers answer.
type laggards struct {
	answered [MaxMembers]time.Duration // when the latest ping that each has answered was sent
	lateFor  [MaxMembers]time.Duration
	pulses   [MaxMembers]pulse
	// namedBy has, for each member, a bit for each that it finds to lag.
	namedBy   [MaxMembers]uint32
	contentAt time.Duration // when too few last found that the leader lags
	restUntil time.Duration
	tickedAt  time.Duration // on Node.awake
}

// A pulse follows a peer's own pings, which show whether what it sends is being held up.
type pulse struct {
	boot        uint64
	usual       time.Duration // the least by which our clock was ahead of theirs; it creeps up, as clocks drift
	timelyUntil time.Duration
}

func (p *pulse) note(ping *peerpb.Ping, now time.Duration) {
	ahead := now - time.Duration(ping.GetSent())
	if ping.GetBoot() != p.boot {
		p.boot, p.usual = ping.GetBoot(), ahead
	}
	p.usual = min(p.usual+time.Millisecond, ahead)
	if ahead-p.usual < heartbeatInterval {
		p.timelyUntil = now + pingInterval + heartbeatInterval
	}
}

func (l *laggards) charge(peer int, d time.Duration) {
	l.lateFor[peer] = min(max(l.lateFor[peer]+d, 0), 2*lagLimit)
}

func (l *laggards) names(member, laggard int) bool { return l.namedBy[member]>>laggard&1 == 1 }

// isPrompt reports whether an election that needs a peer would end soon.
func (n *Node) isPrompt(peer int) bool {
	l := &n.laggards
	return n.canSign(peer) && l.lateFor[peer] < lagLimit && n.now.Mono-l.answered[peer] <= pingInterval+maxDistance
}

// answeredWithout returns the latest ping that enough prompt members to sign have answered,
// leaving one out. It fails if that one is needed.
func (n *Node) answeredWithout(left int) (sent time.Duration, ok bool) {
	answered := append(make([]time.Duration, 0, MaxMembers), n.now.Mono)
	for peer := range n.peers {
		if peer != left && n.isPrompt(peer) {
			answered = append(answered, n.laggards.answered[peer])
		}
	}
	if len(answered) < n.cfg.Signers {
		return 0, false
	}
	slices.Sort(answered)
	return answered[len(answered)-n.cfg.Signers], true
}

func (n *Node) tickLaggards() {
	l, named := &n.laggards, uint32(0)
	elapsed := min(n.awake-l.tickedAt, maxStep)
	if n.gate != nil || elapsed < tickInterval {
		return
	}
	l.tickedAt = n.awake
	for peer := range n.peers {
		others, spare := n.answeredWithout(peer)
		switch {
		case !spare || others-l.answered[peer] <= lateBy:
			l.charge(peer, -elapsed/4)
		case n.now.Mono < l.pulses[peer].timelyUntil:
			l.charge(peer, elapsed/4) // our pings may only be waiting behind our own commands
		default:
			l.charge(peer, elapsed)
		}
		if spare && l.lateFor[peer] >= lagLimit {
			named |= 1 << peer
		}
	}
	before := n.leaderLags()
	if l.namedBy[n.cfg.Self] = named; n.leaderLags() && !before {
		n.clock.nextPing = n.now.Mono // which tells the others
	}
	n.oustLaggingLeader()
}

// laggardsToName keeps quiet for a while after one has been ousted.
func (n *Node) laggardsToName() uint32 {
	if n.now.Mono < n.laggards.restUntil {
		return 0
	}
	return n.laggards.namedBy[n.cfg.Self]
}

func (n *Node) leaderLags() bool { return n.leader >= 0 && n.laggards.names(n.cfg.Self, n.leader) }

func (n *Node) enoughFindThatLeaderLags() bool {
	if !n.leaderLags() || n.cannotSign() {
		return false
	}
	agreeing := 1
	for peer := range n.peers {
		if n.isPrompt(peer) && n.laggards.names(peer, n.leader) {
			agreeing++
		}
	}
	return agreeing >= n.cfg.Signers
}

// oustLaggingLeader stands as if it had been handed the lead, so that no loyalty is in the way.
func (n *Node) oustLaggingLeader() {
	l := &n.laggards
	if n.now.Mono < l.restUntil || !n.enoughFindThatLeaderLags() {
		l.contentAt = n.now.Mono
	} else if n.now.Mono-l.contentAt >= n.ringDelay(n.leader) {
		l.restUntil = n.now.Mono + oustingRest
		n.cfg.Logger.Warn("standing against a leader that answers late", "leader", n.leader+1)
		n.abandon(n.leader)
		n.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(raftID(n.leader)), Term: new(n.vote.Term)})
	}
}

// joinOusting is for when another has stood first. If that one's log is too short to win, this one's turn comes soon.
func (n *Node) joinOusting() {
	if n.leaderLags() {
		n.laggards.restUntil = n.now.Mono + oustingRest
		n.abandon(n.leader)
	}
}
