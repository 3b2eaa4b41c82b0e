package core

import (
	"encoding/binary"
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"
)

// Raft trusts its peers, and panics when one says the impossible. So all that a
// peer sends is screened first, and what fails is dropped as if it had been lost.
// A liar can still lead, and can tell each follower a different story. It cannot
// stop a process, or leave on a disk anything that outlasts its being barred.

const (
	// MaxCommandSize bounds a command.
	MaxCommandSize = 1 << 20
	// maxUnwritten bounds what a leader can heap up before this replica's disk.
	// Raft's flow control keeps an honest one far below it.
	maxUnwritten = 256 << 20
	// maxIndex leaves a log that begins at a snapshot room to grow.
	maxIndex = 1 << 62
)

// ComplainEvery spaces a replica's log lines about one trouble that lasts.
const ComplainEvery = 5 * time.Second

// Why a message is refused.
var (
	errMalformed = errors.New("no replica sends such a message")
	errTerm      = errors.New("its term is beyond any that elections could have reached")
	errUnheld    = errors.New("it counts on entries that this replica does not have")
	errFuture    = errors.New("it is stamped in the future, by this replica's estimate of ledger time")
	errFlood     = errors.New("too much is waiting for the disk")
	// errUntimely is for what an honest peer may send too, just after a start or a change of leader.
	errUntimely = errors.New("it is too early or too late")
)

// TermLimit is the highest term that a replica takes from a peer. It rises by
// one each millisecond, so whatever term a liar claims there is soon a next one.
func TermLimit(now time.Time) uint64 { return 1<<32 + uint64(max(now.UnixMilli(), 0)) }

func (n *Node) termLimit() uint64 { return max(TermLimit(n.Time()), n.vote.Term) }

// complain logs a refusal with its sender, unless one of that sender's has just been.
func (n *Node) complain(from int, err error) {
	if err == errUntimely {
		return
	}
	n.refused++
	if p := &n.members[from]; n.now.Mono >= p.complainAt {
		p.complainAt = n.now.Mono + ComplainEvery
		n.cfg.Logger.Warn("refused a message from a replica", "replica", from+1, "why", err)
	}
}

// screen checks what can be checked of a message with raft stopped.
func (n *Node) screen(m Message) error {
	if m.Raft != nil {
		return n.screenRaft(m.From, m.Raft)
	}
	switch kind := m.Control.GetKind().(type) {
	case *peerpb.Control_Status:
		return n.screenStatus(kind.Status)
	case *peerpb.Control_LogChunk:
		return screenRun(n, position(kind.LogChunk.GetPrevious()), n.termLimit(), kind.LogChunk.GetEntries())
	case *peerpb.Control_Proposal:
		p := kind.Proposal
		if len(p.GetCommand()) > MaxCommandSize || p.GetId()-p.GetOldest() >= maxWindow {
			return errMalformed
		}
	}
	return nil
}

func (n *Node) screenStatus(status *peerpb.Status) error {
	switch {
	case status.GetTerm() > n.termLimit():
		return errTerm
	case status.GetLast().GetTerm() > status.GetTerm():
		return errMalformed
	}
	return nil
}

func (n *Node) screenRaft(from int, m *raftpb.Message) error {
	// Raft takes a message with no term for one of its own. Only a read has none.
	wantsTerm := m.GetType() != raftpb.MsgReadIndex
	switch {
	case m.GetFrom() != raftID(from) || wantsTerm != (m.GetTerm() != 0):
		return errMalformed
	case m.GetTerm() > n.termLimit():
		return errTerm
	}
	switch m.GetType() {
	case raftpb.MsgApp:
		return n.screenAppend(m)
	case raftpb.MsgSnap:
		at := m.GetSnapshot().GetMetadata()
		if at.GetTerm() > m.GetTerm() || at.GetIndex() > maxIndex {
			return errMalformed
		}
	case raftpb.MsgReadIndex, raftpb.MsgReadIndexResp:
		if len(m.Entries) != 1 || len(m.Entries[0].GetData()) != readContextSize {
			return errMalformed
		}
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		if size := len(m.Context); size != 0 && size != 8 {
			return errMalformed
		}
	case raftpb.MsgAppResp, raftpb.MsgTimeoutNow:
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
	default:
		return errMalformed
	}
	return nil
}

func (n *Node) screenAppend(m *raftpb.Message) error {
	for i, e := range m.Entries {
		if e.GetType() != raftpb.EntryNormal || e.GetIndex() != m.GetIndex()+uint64(i)+1 {
			return errMalformed
		}
	}
	if len(m.Entries) > 0 && n.log.cacheBytes > n.cfg.CacheBytes+maxUnwritten {
		return errFlood
	}
	return screenRun(n, Position{m.GetLogTerm(), m.GetIndex()}, m.GetTerm(), m.Entries)
}

// A logEntry is an entry as raft carries it, or as the gate does.
type logEntry interface {
	GetTerm() uint64
	GetData() []byte
}

// screenRun checks entries that are to be stored after previous. Their stamps are
// checked now: by the time that one is applied, every deadline before it has fired.
func screenRun[E logEntry](n *Node, previous Position, lastTerm uint64, entries []E) error {
	if previous.Index > maxIndex {
		return errMalformed
	}
	term, latest := max(previous.Term, 1), n.latestStamp()
	for _, e := range entries {
		if e.GetTerm() < term || e.GetTerm() > lastTerm || len(e.GetData()) > recordHeader+MaxCommandSize {
			return errMalformed
		}
		term = e.GetTerm()
		if r, ok := decodeRecord(e.GetData()); ok && r.stamp > latest {
			return n.stampError()
		}
	}
	return nil
}

func (n *Node) stampError() error {
	if !n.clock.agreed {
		return errUntimely
	}
	return errFuture
}

// screenAgainstEngine checks a message against the state of raft, which is running.
func (n *Node) screenAgainstEngine(m *raftpb.Message) error {
	status := n.raft.BasicStatus()
	current := m.GetTerm() == status.GetTerm()
	switch m.GetType() {
	case raftpb.MsgHeartbeat:
		if m.GetTerm() >= status.GetTerm() && m.GetCommit() > n.log.last.Index {
			return errUnheld
		}
	case raftpb.MsgAppResp:
		if current && max(m.GetIndex(), m.GetRejectHint()) > n.log.last.Index {
			return errUnheld
		}
	case raftpb.MsgHeartbeatResp:
		if current && len(m.Context) > 0 && (n.leading == nil || readsOf(m) > n.leading.readsSent) {
			return errUntimely
		}
	case raftpb.MsgReadIndex:
		if status.Lead != status.ID {
			return errUntimely
		}
	case raftpb.MsgReadIndexResp, raftpb.MsgTimeoutNow:
		if !current || status.Lead != m.GetFrom() {
			return errUntimely
		}
	}
	return nil
}

// readsOf returns how many of a leader's reads a heartbeat, or its answer, confirms.
func readsOf(m *raftpb.Message) uint64 {
	if len(m.Context) == 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(m.Context)
}
