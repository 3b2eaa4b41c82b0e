package box

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// A pollWatcher is told of the shard's open polls, one call at a time, once the store knows. It must not block.
type pollWatcher interface {
	// Poll gives a proved record, after each milestone and when the box starts. It may repeat or skip a stage,
	// and be ahead of the leaves that have been read, but it never goes back.
	Poll(job *api.Job)
	// Worked gives a leaf that has pieces. Those from before the box started are only in the store.
	Worked(leaf *api.Worked)
	// Ended is the last call about a poll.
	Ended(job uint64)
}

// openPolls tells a watcher what the log says. The log is not read again at a start, so it fetches the records that it lacks.
type openPolls struct {
	o       *opening
	watcher pollWatcher
	unknown *lacking

	// mu keeps the watcher's calls in order.
	mu sync.Mutex
}

func newOpenPolls(o *opening, watcher pollWatcher) *openPolls {
	p := &openPolls{o: o, watcher: watcher, unknown: newLacking()}
	for _, job := range o.store.Polls() {
		p.unknown.add(job)
	}
	return p
}

// read takes some leaves, and the polls that they changed in the store.
func (p *openPolls) read(leaves []*evidence.Leaf, changed []uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	told := map[uint64]bool{}
	for _, leaf := range leaves {
		// A record shows the whole run, so once is enough.
		if evidence.IsMilestone(leaf.Event.Event) && !told[leaf.Job] {
			told[leaf.Job] = true
			p.tell(leaf.Job, nil)
		}
		if leaf.GetFinal() != nil && p.o.closedBeforeBoxes(p.o.follower.Known(leaf.Job)) {
			p.watcher.Ended(leaf.Job)
		}
		if rows, _ := p.o.workOf(leaf); len(rows) > 0 {
			p.watcher.Worked(leaf.GetWorked())
		}
	}
	for _, job := range changed {
		if _, open := p.o.store.Poll(job); !open {
			p.unknown.remove(job)
			p.watcher.Ended(job)
		}
	}
}

// readLate takes leaves that were passed over, and tells of the work of the polls that are still open.
func (p *openPolls) readLate(leaves []*evidence.Leaf) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, leaf := range leaves {
		if worked := leaf.GetWorked(); worked != nil && worked.Shard == p.o.shard {
			pieces := slices.DeleteFunc(slices.Clone(worked.Pieces), func(piece *api.Worked_Piece) bool {
				_, open := p.o.store.Poll(piece.Job)
				return !open
			})
			if len(pieces) > 0 {
				p.watcher.Worked(&api.Worked{TimeMs: worked.TimeMs, Shard: worked.Shard, Holders: worked.Holders, Pieces: pieces})
			}
		}
	}
}

// tell gives the watcher an open poll's latest record, or else one that has just been fetched. With neither, it has one fetched.
func (p *openPolls) tell(job uint64, fetched *api.Job) {
	p.unknown.remove(job)
	if _, open := p.o.store.Poll(job); !open {
		return
	}
	if record := cmp.Or(p.o.follower.Known(job), fetched); record != nil {
		p.watcher.Poll(record)
		return
	}
	p.unknown.add(job)
}

// knows reports whether a poll's record is at hand. If not it is fetched in its turn, and the poll's tally is then woken.
func (p *openPolls) knows(job uint64) bool {
	if p.o.follower.Known(job) != nil {
		return true
	}
	p.unknown.add(job)
	return false
}

// recall fetches the records that are lacking, until ctx ends.
func (p *openPolls) recall(ctx context.Context) {
	p.o.recall(ctx, p.unknown, func(records []*api.Job) {
		for _, record := range records {
			p.o.totals.note([]uint64{record.Id})
			p.mu.Lock()
			p.tell(record.Id, record)
			p.mu.Unlock()
		}
	})
}
