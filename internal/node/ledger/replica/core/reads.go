package core

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	maxPendingReads = 1 << 16
	// readContextSize is that of a boot id and a round.
	readContextSize = 16
	// While a round is unanswered, newer reads share one that starts readGap
	// later, so that a distant leader costs them one round trip and not two.
	readGap   = 5 * time.Millisecond
	readRetry = 100 * time.Millisecond
)

// reads batches linearizable reads into rounds of raft's ReadIndex. A round is
// named by the last read made before it, and answers that and all earlier ones.
type reads struct {
	waiting   []read // in order of id, the confirmed first
	last      uint64 // the id of the latest read
	asked     uint64 // the latest round
	askedAt   time.Duration
	confirmed uint64 // the latest round that was answered
}

type read struct {
	id    uint64
	made  time.Duration
	index uint64 // once confirmed, what must be applied
}

// Read starts a barrier, whose id comes back in Output.Reads when everything
// that was committed before this call has been applied here.
func (n *Node) Read() (id uint64, err error) {
	if err := n.unavailable(); err != nil {
		return 0, err
	}
	r := &n.reads
	if len(r.waiting) >= maxPendingReads {
		return 0, ErrOverloaded
	}
	r.last++
	r.waiting = append(r.waiting, read{id: r.last, made: n.now.Mono})
	return r.last, nil
}

func (n *Node) issueReads() {
	r := &n.reads
	if len(r.waiting) == 0 || r.confirmed == r.last || n.leader < 0 {
		return
	}
	// A lone leader answers from its commit index without asking anyone, and
	// after a restart that is too low until an entry of its own term commits.
	if n.leading != nil && n.handed.Term < n.leading.term {
		return
	}
	since := n.now.Mono - r.askedAt
	if (r.asked == r.last && since < readRetry) || (r.asked > r.confirmed && since < readGap) {
		return
	}
	r.asked, r.askedAt = r.last, n.now.Mono
	// The boot id keeps out answers that were meant for an earlier process.
	context := binary.BigEndian.AppendUint64(nil, n.boot)
	n.raft.ReadIndex(binary.BigEndian.AppendUint64(context, r.asked))
}

func (n *Node) confirmReads(state raft.ReadState) {
	if len(state.RequestCtx) != readContextSize || binary.BigEndian.Uint64(state.RequestCtx) != n.boot {
		return
	}
	r := &n.reads
	round := binary.BigEndian.Uint64(state.RequestCtx[8:])
	if round > r.asked {
		return // or every read to come would count as confirmed
	}
	for i := range r.waiting {
		if id := r.waiting[i].id; r.confirmed < id && id <= round {
			r.waiting[i].index = state.Index
		}
	}
	r.confirmed = max(r.confirmed, round)
}

func (n *Node) releaseReads() {
	r := &n.reads
	for len(r.waiting) > 0 && r.waiting[0].id <= r.confirmed && r.waiting[0].index <= n.applied.Index {
		n.finishRead(nil)
	}
}

func (n *Node) expireReads() {
	for len(n.reads.waiting) > 0 {
		err := n.hopeless(n.reads.waiting[0].made)
		if err == nil {
			return
		}
		n.finishRead(err)
	}
}

func (n *Node) finishRead(err error) {
	n.out.Reads = append(n.out.Reads, Outcome{n.reads.waiting[0].id, err})
	n.reads.waiting = n.reads.waiting[1:]
}
