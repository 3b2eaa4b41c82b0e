// Package track follows the polls of a run on the ledger, so that voters and
// faults can wait for a stage. It knows a poll by its requester's key, so a
// machine that did not make the request can follow it too.
package track

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

const (
	keepalive = 200 * time.Millisecond
	// stuckAfter is how long a stage may take before it is thought to be waiting
	// for members to return, and not for processors.
	stuckAfter = 15 * time.Second
	// hushBefore is how long before a close the machine should be left alone.
	hushBefore = 500 * time.Millisecond
	// busyLife spares the making of each ballot a pass over thousands of polls.
	busyLife = 50 * time.Millisecond
)

// Tracker is safe for concurrent use.
type Tracker struct {
	ledger *Ledger
	index  map[string]int
	// request remembers how far Run has come.
	request *api.WatchJobsRequest

	mu    sync.Mutex
	polls []poll
	open  map[int]*poll
	// busy is what was found when last looked.
	busy   bool
	looked time.Time
}

type poll struct {
	job     *api.Job
	since   time.Time // when it was first seen in its stage
	changed chan struct{}
}

// New returns a tracker of one poll for each of the requesters' public keys.
func New(ledger *Ledger, requesters [][]byte) *Tracker {
	t := &Tracker{ledger: ledger, index: map[string]int{}, polls: make([]poll, len(requesters)), open: map[int]*poll{}}
	t.request = &api.WatchJobsRequest{KeepaliveMs: uint32(keepalive.Milliseconds())}
	for i, requester := range requesters {
		t.index[string(requester)] = i
		t.polls[i].changed = make(chan struct{})
	}
	return t
}

// Run follows the polls until ctx ends, and shows every record of them to seen.
// It must first begin before the first request. If it is called again, it goes on from where it was.
func (t *Tracker) Run(ctx context.Context, seen func(poll int, job *api.Job)) error {
	return t.ledger.Watch(ctx, t.request, func(response *api.WatchJobsResponse) error {
		for _, update := range response.GetUpdates() {
			job := update.GetJob()
			if index, ours := t.index[string(job.GetRequested().GetRequester())]; ours {
				seen(index, job)
				t.update(index, job)
			}
		}
		return nil
	})
}

func (t *Tracker) update(index int, job *api.Job) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := &t.polls[index]
	if job.GetStage() <= p.job.GetStage() && len(job.GetMoves()) <= len(p.job.GetMoves()) {
		return
	}
	close(p.changed)
	*p = poll{job, time.Now(), make(chan struct{})}
	t.open[index] = p
	if job.GetStage().Final() {
		delete(t.open, index)
	}
}

// Job returns a poll's record as of its latest change of stage or of close, or nil.
func (t *Tracker) Job(index int) *api.Job {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.polls[index].job
}

// Await returns a poll's record once it is in a stage or past it. A poll that
// has failed is past every stage.
func (t *Tracker) Await(ctx context.Context, index int, stage api.Stage) (*api.Job, error) {
	for {
		t.mu.Lock()
		p := t.polls[index]
		t.mu.Unlock()
		if p.job.GetStage() >= stage {
			return p.job, nil
		}
		select {
		case <-p.changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// AwaitShare returns a job's record once it has a share, or is final without one.
func (t *Tracker) AwaitShare(ctx context.Context, id uint64) (*api.Job, error) {
	var found *api.Job
	errFound := errors.New("found")
	request := &api.WatchJobsRequest{Ids: []uint64{id}, Detail: true, KeepaliveMs: uint32(keepalive.Milliseconds())}
	err := t.ledger.Watch(ctx, request, func(response *api.WatchJobsResponse) error {
		for _, update := range response.GetUpdates() {
			if found = update.GetJob(); len(found.GetShares()) > 0 || found.GetStage().Final() {
				return errFound
			}
		}
		return nil
	})
	if !errors.Is(err, errFound) {
		return nil, err
	}
	return found, nil
}

// Busy reports whether some poll is in, or about to enter, a stage whose length
// is being measured.
func (t *Tracker) Busy() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.looked) >= busyLife {
		t.looked, t.busy = time.Now(), t.isBusy()
	}
	return t.busy
}

func (t *Tracker) isBusy() bool {
	for _, p := range t.open {
		if p.job.GetStage() == api.Stage_STAGE_VOTING {
			if time.Until(time.UnixMilli(p.job.ClosesMs())) < hushBefore {
				return true
			}
		} else if time.Since(p.since) < stuckAfter {
			return true
		}
	}
	return false
}
