package carrier

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/box/holder"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// rounds knows the shares that this box has checked, of each poll that some call is waiting on. It decides who
// combines them, and in which command that member's result travels. It has no I/O, clock or goroutine.
//
// It only saves time. If a result is lost here, the members publish once the log has the shares.
type rounds struct {
	mu   sync.Mutex
	open map[uint64]*round
	// due has the results whose shares have all left for the ledger, and expected counts the batches that could take them along.
	due      []*api.SignedWrite
	expected int
	dueBytes int
}

// A round is one poll's shares. The lock of its rounds guards it, but shares does not change once full is closed.
type round struct {
	job              uint64
	threshold, users int
	shares           []*checked
	full             chan struct{}
	// combiner is the key that was given the shares, until it has answered with the result.
	combiner []byte
	result   *api.SignedWrite
	// heldUntil is nil before the first share and after the result. It needs no lock.
	heldUntil atomic.Pointer[time.Time]
}

// holds reports whether the round's shares would do well to wait for the rest, and for their result. One command then ends the poll.
func (r *round) holds(now time.Time) bool {
	until := r.heldUntil.Load()
	return until != nil && now.Before(*until)
}

type checked struct {
	*holder.Piece
	// member is nil once its call has ended.
	member *Progress
	sent   bool
}

// join returns a poll's round, which lasts until all who have joined it leave.
func (all *rounds) join(job uint64, threshold int) *round {
	all.mu.Lock()
	defer all.mu.Unlock()
	r := all.open[job]
	if r == nil {
		if all.open == nil {
			all.open = map[uint64]*round{}
		}
		r = &round{job: job, threshold: threshold, full: make(chan struct{})}
		all.open[job] = r
	}
	r.users++
	return r
}

// leave is given nil by an observer.
func (all *rounds) leave(r *round, member *Progress) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, share := range r.shares {
		if share.member == member {
			share.member = nil
		}
	}
	if r.users--; r.users == 0 {
		delete(all.open, r.job)
	}
}

// add takes a checked share, and returns its place, from 1, or 0 if it needs none. With the last, it gives them all to the first member who is still there.
func (all *rounds) add(r *round, piece *holder.Piece, member *Progress) (place int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(r.shares) == r.threshold || r.of(piece) != nil {
		return 0
	}
	if r.shares = append(r.shares, &checked{Piece: piece, member: member}); len(r.shares) == r.threshold {
		combiner := r.shares[slices.IndexFunc(r.shares, func(share *checked) bool { return share.member != nil })]
		r.combiner = combiner.Signer
		combiner.member.shares <- r.values()
		close(r.full)
	}
	return len(r.shares)
}

func (r *round) of(piece *holder.Piece) *checked {
	for _, share := range r.shares {
		if share.Named.Member == piece.Named.Member {
			return share
		}
	}
	return nil
}

func (r *round) values() []*api.Share {
	shares := make([]*api.Share, len(r.shares))
	for i, share := range r.shares {
		give := share.Write.GetGiveShare()
		shares[i] = &api.Share{Member: share.Named.Member, Value: give.Value, ProofHash: give.ProofHash, AnchorHash: give.AnchorHash}
	}
	return shares
}

// offer takes a result, once, from the member who was given the shares. It is stranded if it is due, and no batch is there to take it.
func (all *rounds) offer(job uint64, result *api.SignedWrite) (wanted, stranded bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	r := all.open[job]
	if r == nil || r.combiner == nil || !bytes.Equal(r.combiner, result.Signer) {
		return false, false
	}
	r.combiner, r.result = nil, result
	r.heldUntil.Store(nil)
	all.release(r)
	return true, len(all.due) > 0 && all.expected == 0
}

func (all *rounds) release(r *round) {
	if r.result == nil || slices.ContainsFunc(r.shares, func(share *checked) bool { return !share.sent }) {
		return
	}
	if size := all.dueBytes + proto.Size(r.result); len(all.due) < intake.MaxPieces && size <= resultsBytes {
		all.due, all.dueBytes = append(all.due, r.result), size
	}
	r.result = nil
}

// expect notes that a batch of shares is being stored. Either depart or abandon must follow.
func (all *rounds) expect() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.expected++
}

// depart notes that a batch is leaving for the ledger, and returns the results that go with it.
func (all *rounds) depart(batch []*parcel) (results []*api.SignedWrite) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, p := range batch {
		if share := p.round.of(p.Piece); share != nil {
			share.sent = true
			all.release(p.round)
		}
	}
	results, all.due, all.dueBytes = all.due, nil, 0
	all.expected--
	return results
}

// abandon notes that a batch will not leave. Results that were waiting only for it are left to their members.
func (all *rounds) abandon() {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.expected--; all.expected == 0 {
		all.due, all.dueBytes = nil, 0
	}
}
