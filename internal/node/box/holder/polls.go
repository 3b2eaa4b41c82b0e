package holder

import (
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// Polls has the shard's open polls, as far as the box has read the log. It is safe for concurrent use.
type Polls struct {
	store Store
	log   Log
	// drawn has polls that will soon need their members' keys. One that finds no room waits for its first dealing.
	drawn chan *api.Job

	mu   sync.RWMutex
	open map[uint64]*poll
	// seats counts each operator's.
	seats map[string]int
	// relisted is closed when a poll next begins or ends.
	relisted chan struct{}
	// atBoxes says that the log has shown edition 5. Until then no work will come, and none is prepared for.
	atBoxes bool
}

type poll struct {
	record *api.Job
	// These are the pieces that Worked leaves name.
	dealings []*api.Dealing
	shares   []*api.Share
	// job joins the three. It is replaced, and never changed.
	job     *api.Job
	changed chan struct{}
}

func newPolls(store Store, log Log) *Polls {
	return &Polls{store: store, log: log, drawn: make(chan *api.Job, 1024), open: map[uint64]*poll{}, seats: map[string]int{}, relisted: make(chan struct{})}
}

// Poll takes a proved record. It asks under the lock whether that is of an open poll, so that none is added after its end.
func (all *Polls) Poll(record *api.Job) {
	all.mu.Lock()
	defer all.mu.Unlock()
	p := all.open[record.Id]
	if !all.log.IsOpen(record.Id) || (p != nil && len(record.Leaves) <= len(p.record.Leaves)) {
		return
	}
	if p == nil {
		p = all.add(record)
	}
	all.atBoxes = all.atBoxes || record.Edition >= genesis.FifthEdition
	if p.record.GetDrawn() == nil && record.Drawn != nil {
		all.countSeats(record, +1)
		if all.atBoxes && record.Stage == api.Stage_STAGE_KEYGEN {
			select {
			case all.drawn <- record:
			default:
			}
		}
	}
	p.record = record
	p.publish()
}

func (all *Polls) add(record *api.Job) *poll {
	p := &poll{changed: make(chan struct{})}
	if record.Drawn != nil {
		rows, _ := all.store.Pieces(record.Id) // a store that cannot be read ends the holder
		for _, row := range rows {
			piece, _ := intake.PieceOfRow(row)
			p.note(piece)
		}
		all.atBoxes = all.atBoxes || len(rows) > 0
	}
	all.open[record.Id] = p
	all.relist()
	return p
}

func (all *Polls) relist() {
	close(all.relisted)
	all.relisted = make(chan struct{})
}

// Worked takes one of the shard's leaves, of which the store must know already.
func (all *Polls) Worked(leaf *api.Worked) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.atBoxes = true
	for _, piece := range leaf.Pieces {
		if p := all.open[piece.Job]; p != nil {
			p.note(piece)
			p.publish()
		}
	}
}

// Ended forgets a poll.
func (all *Polls) Ended(id uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if p := all.open[id]; p != nil {
		all.countSeats(p.record, -1)
		delete(all.open, id)
		close(p.changed)
	}
	all.relist()
}

func (all *Polls) countSeats(record *api.Job, sign int) {
	for _, member := range record.GetDrawn().GetCommittee() {
		key := string(member.Operator)
		if all.seats[key] += sign; all.seats[key] == 0 {
			delete(all.seats, key)
		}
	}
}

func (p *poll) note(piece *api.Worked_Piece) {
	switch piece.Kind {
	case api.Worked_KIND_DEALING:
		p.dealings = withMember(p.dealings, &api.Dealing{Member: piece.Member, Hash: piece.Hash})
	case api.Worked_KIND_SHARE:
		p.shares = withMember(p.shares, &api.Share{Member: piece.Member, ProofHash: piece.Hash})
	}
}

func withMember[W interface{ GetMember() uint32 }](list []W, work W) []W {
	if slices.ContainsFunc(list, func(other W) bool { return other.GetMember() == work.GetMember() }) {
		return list
	}
	return append(slices.Clip(list), work)
}

func (p *poll) publish() {
	job := evidence.CopyRecord(p.record)
	if job.Keyed == nil {
		job.Dealings = p.dealings
	} else {
		p.dealings = nil
	}
	if !job.Stage.Final() {
		job.Shares = p.shares
	}
	if job.Stage == api.Stage_STAGE_DECRYPTING && len(job.Shares) >= int(job.Spec().GetThreshold()) {
		job.Stage = api.Stage_STAGE_PUBLISHING
	}
	close(p.changed)
	p.job, p.changed = job, make(chan struct{})
}

func (all *Polls) get(id uint64) (*api.Job, <-chan struct{}) {
	all.mu.RLock()
	defer all.mu.RUnlock()
	if p := all.open[id]; p != nil {
		return p.job, p.changed
	}
	return nil, all.relisted
}

func (all *Polls) isOpen(id uint64) bool {
	job, _ := all.get(id)
	return job != nil
}

func (all *Polls) hasMember(key []byte) bool {
	all.mu.RLock()
	defer all.mu.RUnlock()
	return all.seats[string(key)] > 0
}

// closingBy returns the polls that have a key and no total, and will want shares at a box by some time.
func (all *Polls) closingBy(ms int64) (jobs []*api.Job) {
	all.mu.RLock()
	defer all.mu.RUnlock()
	for _, p := range all.open {
		if all.atBoxes && p.job.Stage == api.Stage_STAGE_VOTING && p.job.ClosesMs() <= ms {
			jobs = append(jobs, p.job)
		}
	}
	return jobs
}

func (all *Polls) expectsWork() bool {
	all.mu.RLock()
	defer all.mu.RUnlock()
	return all.atBoxes
}
