// Package closing keeps, for a shard's members, the proofs of each poll's milestones from its seal to its end.
// A box follows the cosigned log in any case, so it can give these in a replica's place.
package closing

import (
	"context"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

const (
	// linger is how long a poll is kept after its end. A spare asks for that within seconds.
	linger = 30 * time.Second
	// mostEnded bounds those too, since a box that catches up reads of many ends at once.
	mostEnded = 8192
)

// Polls is safe for concurrent use.
type Polls struct {
	shard uint32
	known func(id uint64) *api.Job

	mu   sync.Mutex
	byID map[uint64]*poll
	// ended is in the order of their ends, and seats counts each operator's among them.
	ended []*poll
	seats map[string]int
}

type poll struct {
	// record is the latest that has been read.
	record *api.Job
	// proofs has one for each milestone. Those before ready end with the total or the payment.
	proofs  []*api.LogProof
	ready   int
	changed chan struct{}
	endedAt time.Time
}

// New returns an empty set. known gives a poll's proved record if that is at hand.
func New(shard uint32, known func(id uint64) *api.Job) *Polls {
	return &Polls{shard: shard, known: known, byID: map[uint64]*poll{}, seats: map[string]int{}}
}

// Read takes the next leaves of the log, which the records must show already.
func (all *Polls) Read(leaves []*evidence.Leaf) {
	all.mu.Lock()
	defer all.mu.Unlock()
	now := time.Now()
	for _, leaf := range leaves {
		awaited := leaf.GetClosed() != nil || leaf.GetPayment() != nil
		if !awaited && leaf.GetSealed() == nil && leaf.GetFinal() == nil {
			continue
		}
		record := all.known(leaf.Job)
		if !all.serves(record) {
			continue
		}
		p := all.pollOf(record)
		if p.record, p.proofs = record, append(p.proofs, leaf.Proof()); awaited {
			close(p.changed)
			p.ready, p.changed = len(p.proofs), make(chan struct{})
		}
		if leaf.GetPayment() != nil {
			p.endedAt, all.ended = now, append(all.ended, p)
			all.countSeats(record, +1)
		}
	}
	for len(all.ended) > mostEnded || (len(all.ended) > 0 && now.Sub(all.ended[0].endedAt) >= linger) {
		all.countSeats(all.ended[0].record, -1)
		delete(all.byID, all.ended[0].record.Id)
		all.ended[0], all.ended = nil, all.ended[1:]
	}
}

func (all *Polls) serves(record *api.Job) bool {
	return records.ToldByBoxes(record) && record.Requested.Shard == all.shard
}

func (all *Polls) pollOf(record *api.Job) *poll {
	if all.byID[record.Id] == nil {
		all.byID[record.Id] = &poll{record: record, changed: make(chan struct{})}
	}
	return all.byID[record.Id]
}

func (all *Polls) countSeats(record *api.Job, sign int) {
	for _, member := range record.Drawn.Committee {
		key := string(member.Operator)
		if all.seats[key] += sign; all.seats[key] == 0 {
			delete(all.seats, key)
		}
	}
}

// WasMember reports whether a key sat on the committee of a poll that has just ended.
func (all *Polls) WasMember(key []byte) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.seats[string(key)] > 0
}

// News is what a member has yet to hear of a poll.
type News struct {
	// Record is at least as far on as the proofs.
	Record *api.Job
	Proofs []*api.LogProof
	// Last is the index of the last leaf, and Ended says that no more will come.
	Last  uint64
	Ended bool
}

// Await returns a poll's milestones after some leaf, once they include its total or its end. It answers only the poll's members.
func (all *Polls) Await(ctx context.Context, id uint64, member []byte, after uint64) (News, error) {
	for {
		news, changed, err := all.look(id, member, after)
		if err != nil || len(news.Proofs) > 0 || news.Ended {
			return news, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return News{}, api.Refuse(api.Reason_REASON_UNAVAILABLE, "this box no longer follows poll %d", id)
		}
	}
}

func (all *Polls) look(id uint64, member []byte, after uint64) (News, <-chan struct{}, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	p := all.byID[id]
	if p == nil {
		record := all.known(id)
		if !all.serves(record) || record.Stage.Final() {
			return News{}, nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "this box follows no poll %d; ask a replica", id)
		}
		p = all.pollOf(record)
	}
	if p.record.MemberNumber(member) == 0 {
		return News{}, nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "you are not a member of poll %d", id)
	}
	news := News{Record: p.record, Last: after, Ended: !p.endedAt.IsZero()}
	for _, proof := range p.proofs[:p.ready] {
		if index := proof.Leaves[0].Index; index > after {
			news.Proofs, news.Last = append(news.Proofs, proof), index
		}
	}
	return news, p.changed, nil
}
