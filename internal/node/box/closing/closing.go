// Package closing keeps, for a shard's members, the proofs of each poll's milestones from its seal to its end.
// A box follows the cosigned log in any case, so it can give these in a replica's place.
package closing

import (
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
	// standing counts the spares that stand by.
	standing int
}

type poll struct {
	// record is the latest that has been read.
	record *api.Job
	// proofs has one for each milestone. Those before ready end with the total or the payment.
	proofs  []*api.LogProof
	ready   int
	changed chan struct{}
	endedAt time.Time
	// listeners has those whose streams are open.
	listeners []*Listener
}

func (p *poll) change() {
	close(p.changed)
	p.changed = make(chan struct{})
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
			p.ready = len(p.proofs)
			p.change()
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
