package box

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/box/line"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// The line is looked at so often while polls wait. A look that comes lateLook late shows that this machine is busy.
const lookEvery, lateLook = 50 * time.Millisecond, 10 * time.Millisecond

// A share that has been at this box for longWait is not merely on its way.
const longWait = time.Second

// totals gives a [tally] to each poll that is sealed, or has rows enough to be worth adding up beforehand.
// The others cost nothing: their few ciphertexts are read at the seal.
type totals struct {
	o       *opening
	life    context.Context
	workers sync.WaitGroup
	// Sealed polls have processors of their own, so that they never wait for one that is only getting ahead.
	sealed, early *semaphore.Weighted

	// unplaced has the sealed polls whose deadlines are unknown. They are fetched apart, so as to wait for none that is still voting.
	unplaced *lacking

	// crowded is [line.Line.Crowded], for those who may not wait for the lock.
	crowded atomic.Bool

	mu      sync.Mutex
	tallies map[uint64]*tally
	// putOff has, for each poll that found no room for its sums, the rows at which it tries again.
	putOff   map[uint64]uint64
	sumBytes int64
	line     *line.Line
	// recall is set while polls wait in the line.
	recall   *time.Timer
	recallAt time.Time
	// stirred is when the log last moved, or a look came late.
	stirred time.Time
}

func newTotals(life context.Context, o *opening) *totals {
	processors := int64(runtime.NumCPU())
	return &totals{
		o: o, life: life, unplaced: newLacking(), tallies: map[uint64]*tally{}, putOff: map[uint64]uint64{}, line: line.New(o.firstPlaces(0)),
		sealed: semaphore.NewWeighted(processors), early: semaphore.NewWeighted((processors + 1) / 2),
	}
}

// allowedProcessors allows for a container's quota. It is read at the start, since a node gives up those that it is not using.
var allowedProcessors = runtime.GOMAXPROCS(0)

func (o *opening) firstPlaces(roundTrip time.Duration) int {
	return cmp.Or(o.tunables.Decrypting, line.Places(allowedProcessors, roundTrip))
}

// note is told of polls that have new rows, new ciphertexts or a new stage.
func (all *totals) note(jobs []uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, job := range jobs {
		poll, open := all.o.store.Poll(job)
		if !open {
			all.unplaced.remove(job)
			all.line.End(job, all.o.ledger.Now())
		} else if poll.Stage == store.Sealed && !all.unplaced.has(job) {
			all.join(job, all.o.follower.Known(job))
		}
		switch t := all.tallies[job]; {
		case !open || poll.Stage == store.Totalled:
			if delete(all.putOff, job); t != nil {
				t.stop()
			}
		case t != nil:
			t.wake()
		case all.life.Err() == nil && (poll.Stage == store.Sealed || poll.Rows >= max(all.o.tunables.AddAfter, all.putOff[job])):
			all.begin(job)
		}
	}
	all.call()
}

// join puts a sealed poll in the line, or leaves that to [totals.place] if its record is unknown. Its total needs that in any case.
func (all *totals) join(job uint64, record *api.Job) {
	if record == nil {
		all.unplaced.add(job)
		return
	}
	all.line.Join(job, time.UnixMilli(record.GetSealed().GetTimeMs()), time.UnixMilli(record.EndsMs()))
}

// place has polls join the line as their records come, until ctx ends.
func (all *totals) place(ctx context.Context) {
	all.o.recall(ctx, all.unplaced, func(records []*api.Job) {
		all.mu.Lock()
		var jobs []uint64
		for _, record := range records {
			if all.unplaced.has(record.Id) {
				all.unplaced.remove(record.Id)
				all.join(record.Id, record)
				jobs = append(jobs, record.Id)
			}
		}
		all.mu.Unlock()
		all.note(jobs)
	})
}

// noteLog shows the line what the leaves say of its shard's shares, and of the other shards' polls.
func (all *totals) noteLog(leaves []*evidence.Leaf) {
	all.mu.Lock()
	defer all.mu.Unlock()
	isShare := func(piece *api.Worked_Piece) bool { return piece.Kind == api.Worked_KIND_SHARE }
	for _, leaf := range leaves {
		all.stirred = time.Now()
		switch kind := leaf.Kind.(type) {
		case *api.Event_Sealed:
			all.line.NoteSeal(leaf.Job)
		case *api.Event_Final:
			all.line.NoteFinal(leaf.Job)
		case *api.Event_Worked:
			if kind.Worked.Shard == all.o.shard && slices.ContainsFunc(kind.Worked.Pieces, isShare) {
				all.line.NoteShares(all.o.ledger.Now())
			}
		}
	}
}

// heldUp reports whether the polls that have their places are waiting for the ledger or the boxes, and not for their members.
func (all *totals) heldUp() bool {
	return all.o.holder.LongestWait() >= longWait || all.line.Mostly(func(job uint64) bool { return all.tallies[job] != nil })
}

// call wakes the tallies whose turn has come.
func (all *totals) call() {
	now := all.o.ledger.Now() // as the deadlines are
	swamped := all.o.ledger.Pool.Swamped()
	late := all.recall != nil && time.Since(all.recallAt) >= lateLook
	if late {
		all.stirred = time.Now()
	}
	if all.crowded.Load() && (swamped || all.heldUp()) {
		if all.line.NoteHoldUp(now); time.Since(all.stirred) >= longWait {
			all.line.NoteOutage(now)
		}
	}
	all.line.NoteLeader(all.o.ledger.KnownLeader(), now)
	all.line.NoteLoad(now, swamped || late)
	called, wake := all.line.Call(now, swamped)
	all.crowded.Store(all.line.Crowded())
	for _, job := range called {
		if t := all.tallies[job]; t != nil {
			t.wake()
		}
	}
	if all.recall != nil {
		all.recall.Stop()
	}
	if all.recall = nil; !wake.IsZero() && all.life.Err() == nil {
		wait := min(wake.Sub(now), lookEvery)
		all.recall, all.recallAt = time.AfterFunc(wait, func() { all.note(nil) }), time.Now().Add(wait)
	}
}

func (all *totals) setDistance(roundTrip time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.line.SetDistance(roundTrip, all.o.firstPlaces(roundTrip))
}

func (all *totals) figures() line.Figures {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.line.Figures()
}

func (all *totals) called(job uint64) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.line.Called(job)
}

func (all *totals) begin(job uint64) {
	ctx, stop := context.WithCancel(all.life)
	t := &tally{o: all.o, id: job, stop: stop, news: make(chan struct{}, 1)}
	all.tallies[job] = t
	all.workers.Go(func() {
		t.run(ctx)
		stop()
		all.mu.Lock()
		delete(all.tallies, job)
		all.sumBytes -= t.reserved
		all.mu.Unlock()
		all.note([]uint64{job}) // one that found no room may have been sealed since
	})
}

// reserve sets memory aside for the running sums of a poll that is not sealed, if there is any.
func (all *totals) reserve(t *tally, rows uint64, bytes int64) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	most := all.o.tunables.SumBytes
	if rows < all.o.tunables.LargePoll {
		most /= 2
	}
	if all.sumBytes+bytes > most {
		all.putOff[t.id] = 2 * rows
		return false
	}
	all.sumBytes, t.reserved = all.sumBytes+bytes, bytes
	return true
}
