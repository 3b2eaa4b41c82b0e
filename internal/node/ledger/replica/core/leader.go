package core

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"
)

// An outage shows in the log as a gap between stamps, because a working leader
// stamps an entry every tickEvery, and one that has committed nothing for
// stallAfter stamps no more.
const (
	tickEvery  = 250 * time.Millisecond
	stallAfter = 500 * time.Millisecond
	minOutage  = time.Second
)

// tickSpacing is the longest that a tick follows behind a command. The application
// signs its state at ticks, so this trades a proof's delay against signing.
const tickSpacing = 10 * time.Millisecond

// maxQueuedBytes bounds what a stalled leader holds. It drops the rest, which
// their proposers send again.
const maxQueuedBytes = 2 * maxPendingBytes

// leadership is the state of a leader, which ends with its term.
type leadership struct {
	term        uint64
	queue       []record // waiting for their stamps
	queuedBytes int
	proposers   map[uint64]*proposer // by boot id

	begun     bool // it has stamped an entry
	lastStamp int64
	nextTick  time.Duration
	lastTick  time.Duration
	// The probe is the oldest uncommitted entry that the leader is timing.
	probeIndex uint64
	probeAt    time.Duration
}

// A proposer remembers which proposals of one process this leader has taken.
type proposer struct {
	oldest uint64
	taken  map[uint64]bool
}

func newLeadership(term uint64, now time.Duration) *leadership {
	return &leadership{term: term, proposers: map[uint64]*proposer{}, nextTick: now}
}

func (l *leadership) enqueue(r record) bool {
	size := len(r.command) + entryOverhead
	if l.queuedBytes+size > maxQueuedBytes {
		return false
	}
	l.queue = append(l.queue, r)
	l.queuedBytes += size
	return true
}

// acceptProposal queues a proposal meant for this term, unless it is a repeat.
func (n *Node) acceptProposal(p *peerpb.Proposal) {
	l := n.leading
	if l == nil || l.term != p.GetTerm() {
		return
	}
	from := l.proposers[p.GetBoot()]
	if from == nil {
		from = &proposer{oldest: p.GetOldest(), taken: map[uint64]bool{}}
		l.proposers[p.GetBoot()] = from
	}
	for ; from.oldest < p.GetOldest(); from.oldest++ {
		delete(from.taken, from.oldest)
	}
	if p.GetId() < from.oldest || from.taken[p.GetId()] {
		return
	}
	if l.enqueue(record{kind: kindCommand, origin: p.GetBoot(), id: p.GetId(), command: p.GetCommand()}) {
		from.taken[p.GetId()] = true
	}
}

// acceptMarker queues a gated peer's marker. handOut answers when it commits.
func (n *Node) acceptMarker(from int, id uint64) {
	if n.leading != nil {
		n.leading.enqueue(record{kind: kindMarker, origin: uint64(from), id: id})
	}
}

// untilDeadline says how far off the application's deadline is, if this node
// leads and has yet to stamp an entry that meets it.
func (n *Node) untilDeadline() (time.Duration, bool) {
	if n.leading == nil || n.deadline.IsZero() || !n.deadline.After(time.Unix(0, n.leading.lastStamp)) {
		return 0, false
	}
	return n.deadline.Sub(time.Unix(0, n.clock.at(n.now))), true
}

// tickIsDue reports whether a tick must follow what is queued.
func (n *Node) tickIsDue() bool {
	l := n.leading
	if len(l.queue) > 0 {
		l.nextTick = min(l.nextTick, l.lastTick+tickSpacing)
	}
	wait, pending := n.untilDeadline()
	return n.now.Mono >= l.nextTick || (pending && wait <= 0)
}

// appendQueued stamps the queue, with a tick at its end if one is due, and gives it to raft.
func (n *Node) appendQueued() {
	l := n.leading
	if l == nil || !n.clock.agreed || n.diskStuck() {
		return
	}
	probing := l.probeIndex > n.raft.BasicStatus().GetCommit()
	if probing && n.now.Mono-l.probeAt > stallAfter {
		return
	}
	if n.tickIsDue() {
		l.queue = append(l.queue, record{kind: kindTick})
		l.lastTick, l.nextTick = n.now.Mono, n.now.Mono+tickEvery
	}
	if len(l.queue) == 0 {
		return
	}

	l.lastStamp = max(l.lastStamp, n.handed.Time, n.clock.at(n.now))
	entries := make([]*raftpb.Entry, len(l.queue))
	for i, r := range l.queue {
		r.stamp = l.lastStamp
		entries[i] = &raftpb.Entry{Data: r.encode()}
	}
	l.queue, l.queuedBytes = nil, 0
	if !probing {
		l.probeIndex, l.probeAt = n.log.last.Index+1, n.now.Mono
	}
	n.step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(raftID(n.cfg.Self)), Entries: entries})
	if !l.begun {
		l.begun = true
		// Raft has just sent its own empty entry, and would send no more until that
		// was answered. This gets the first stamp out a round trip sooner.
		for peer := range n.peers {
			n.resendAppends(peer)
		}
	}
}

// resendAppends lifts raft's pause on a peer that has yet to answer, as an answer to
// a heartbeat would. That acknowledges no entry and no read.
func (n *Node) resendAppends(peer int) {
	n.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(raftID(peer)), Term: new(n.leading.term)})
}

// resendLost sends all that a peer has not acknowledged, since its last stream may
// have dropped any of it. Raft would take two round trips to find that out.
func (n *Node) resendLost(peer int) {
	if n.leading != nil {
		n.raft.ReportUnreachable(raftID(peer))
		n.resendAppends(peer)
	}
}
