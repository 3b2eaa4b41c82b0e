package follow

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/cache"
)

const (
	// finalBytes bounds the records of final jobs that are kept: those of five seconds of a rush, for observers who come late.
	finalBytes = 32 << 20
	// keyGrowth is about how many times its encoding a key takes in memory.
	keyGrowth = 6
	// Linger is how long what is kept of a final job outlasts its last use.
	Linger = time.Minute
)

// Known returns a job's record if that takes no call, and otherwise nil. It knows every open job
// that was requested since Run began and is kept, or has been asked for. In a handler, it shows the whole run.
func (f *Follower) Known(id uint64) *api.Job { return f.jobs.known(id) }

// IsOpen reports whether a job is known, and not final.
func (f *Follower) IsOpen(id uint64) bool { return f.jobs.isOpen(id) }

// Record returns what a job's milestones prove: all those below [Follower.Read], and perhaps later ones. So call Read
// first, if a beat or a bundle is to rest on both. It must not be changed. NotFound is the word of Q replicas.
func (f *Follower) Record(ctx context.Context, id uint64) (*api.Job, error) {
	if record := f.jobs.known(id); record != nil {
		return record, nil
	}
	return shared(ctx, &f.jobs.recordCalls, id, f.jobs.fetch)
}

// Poll returns a job's record, and what checks its ballots. If the job has no key, the error is TooEarly.
func (f *Follower) Poll(ctx context.Context, id uint64) (*api.Job, *ballot.Poll, error) {
	record, err := f.jobs.known(id), error(nil)
	if record.GetKeyed() == nil && !record.GetStage().Final() { // a voter may have seen the key first
		record, err = shared(ctx, &f.jobs.recordCalls, id, f.jobs.fetch)
	}
	if err != nil {
		return nil, nil, err
	}
	if record.Keyed == nil {
		return record, nil, api.Refuse(api.Reason_REASON_TOO_EARLY, "poll %d has no key", id)
	}
	if poll, kept := f.jobs.polls.Peek(id); kept {
		return record, poll, nil
	}
	poll, err := shared(ctx, &f.jobs.keyCalls, id, func(ctx context.Context, id uint64) (*ballot.Poll, error) {
		return f.jobs.polls.Get(ctx, id, func() (*ballot.Poll, int, error) { return f.jobs.fetchKey(ctx, record) })
	})
	return cmp.Or(f.jobs.known(id), record), poll, err
}

// shared makes one call for all who want the same job. It outlasts any of them.
func shared[T any](ctx context.Context, calls *singleflight.Group, id uint64, call func(context.Context, uint64) (T, error)) (none T, err error) {
	done := calls.DoChan(strconv.FormatUint(id, 10), func() (any, error) {
		ctx, cancel := hedge.WhileMoving(context.WithoutCancel(ctx), intake.HeldLife)
		defer cancel()
		return call(ctx, id)
	})
	select {
	case result := <-done:
		return result.Val.(T), result.Err
	case <-ctx.Done():
		return none, api.Refuse(api.Reason_REASON_UNAVAILABLE, "the ledger has yet to show poll %d", id)
	}
}

// jobs keeps the open jobs, which the rules bound, and some final ones.
type jobs struct {
	cfg                   Config
	ledger                atomic.Pointer[ledgerclient.Client]
	final                 *cache.Cache[uint64, *api.Job]
	polls                 *cache.Cache[uint64, *ballot.Poll]
	recordCalls, keyCalls singleflight.Group
	trimming              rate.Sometimes

	mu   sync.RWMutex
	open map[uint64]*job
}

type job struct {
	milestones []evidence.Event
	// record is nil while the earlier milestones are being fetched.
	record *api.Job
}

func newJobs(cfg Config) *jobs {
	return &jobs{
		cfg: cfg, open: map[uint64]*job{}, trimming: rate.Sometimes{Interval: Linger / 10},
		final: cache.New[uint64, *api.Job](finalBytes), polls: cache.New[uint64, *ballot.Poll](cfg.CacheBytes),
	}
}

// add takes proved milestones, of which it may have some.
func (j *job) add(id uint64, events ...evidence.Event) {
	j.milestones = append(j.milestones, events...)
	slices.SortFunc(j.milestones, func(a, b evidence.Event) int { return cmp.Compare(a.Index, b.Index) })
	j.milestones = slices.CompactFunc(j.milestones, func(a, b evidence.Event) bool { return a.Index == b.Index })
	// They make no record before the first has come, or between Final and Payment.
	if record, err := evidence.ReadRecord(id, j.milestones); err == nil {
		j.record = record
	}
}

func (all *jobs) known(id uint64) *api.Job {
	all.mu.RLock()
	defer all.mu.RUnlock()
	if j := all.open[id]; j != nil {
		return j.record
	}
	record, _ := all.final.Peek(id)
	return record
}

func (all *jobs) isOpen(id uint64) bool {
	all.mu.RLock()
	defer all.mu.RUnlock()
	return all.open[id] != nil
}

// trim keeps memory in step with the open jobs, and not with all that there have been.
func (all *jobs) trim() {
	all.trimming.Do(func() {
		all.final.DropIdle(Linger)
		all.polls.DropUnneeded(Linger, all.isOpen)
		if all.cfg.Trim != nil {
			all.cfg.Trim()
		}
	})
}

func (all *jobs) forgetOpen() {
	all.mu.Lock()
	defer all.mu.Unlock()
	clear(all.open)
}

// advance applies a run's milestones, and returns the jobs that it ends.
func (all *jobs) advance(run *evidence.Run) (ended []uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, leaf := range run.Leaves {
		if requested := leaf.GetRequested(); requested != nil && all.open[leaf.Job] == nil && (all.cfg.Keeps == nil || all.cfg.Keeps(requested)) {
			all.open[leaf.Job] = new(job)
		}
		if j := all.open[leaf.Job]; j != nil && evidence.IsMilestone(leaf.Event.Event) {
			j.add(leaf.Job, leaf.Event)
		}
		if leaf.GetPayment() != nil {
			ended = append(ended, leaf.Job)
		}
	}
	return ended
}

// retire moves those of some jobs that are final out of the open ones.
func (all *jobs) retire(ids []uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, id := range ids {
		if j := all.open[id]; j != nil && j.record.GetStage().Final() {
			all.final.Get(context.Background(), id, func() (*api.Job, int, error) { return j.record, proto.Size(j.record), nil })
			delete(all.open, id)
		}
	}
}

// fetch lists the job as open first, so that it gets the milestones that pass meanwhile.
func (all *jobs) fetch(ctx context.Context, id uint64) (*api.Job, error) {
	all.mu.Lock()
	j := cmp.Or(all.open[id], new(job))
	all.open[id] = j
	all.mu.Unlock()

	// Of any Q, an honest one has signed the latest checkpoint. So they need first catch up with the leader only if they differ.
	milestones, err := all.fetchMilestones(ctx, id, api.Stage_STAGE_VOTING)
	if api.ReasonOf(err) == api.Reason_REASON_UNAVAILABLE {
		milestones, err = all.fetchMilestones(ctx, id, api.Stage_STAGE_UNSPECIFIED)
	}

	defer all.retire([]uint64{id})
	all.mu.Lock()
	defer all.mu.Unlock()
	if j.add(id, milestones...); j.record == nil {
		delete(all.open, id)
	}
	return j.record, err
}

// fetchMilestones takes the word of Q replicas, since a proof does not show that its last move is the latest.
// If a stage is given, a replica at which the job has reached it answers at once.
func (all *jobs) fetchMilestones(ctx context.Context, id uint64, atLeast api.Stage) ([]evidence.Event, error) {
	ledger := all.ledger.Load()
	ask := func(ctx context.Context) ([]evidence.Event, error) {
		response, err := ledger.GetJob(ctx, &api.GetJobRequest{Id: id, WithProof: true, AtLeast: atLeast})
		if err != nil {
			return nil, err
		}
		events, err := all.cfg.Network.Events(response.Proof)
		if err == nil {
			_, err = evidence.ReadRecord(id, events)
		}
		return events, err
	}
	return ledgerclient.Agreed(ctx, ledger, ask, func(events []evidence.Event) [2]uint64 {
		return [2]uint64{uint64(len(events)), events[len(events)-1].Index}
	})
}

func (all *jobs) fetchKey(ctx context.Context, record *api.Job) (poll *ballot.Poll, size int, err error) {
	ledger := all.ledger.Load()
	pool, quorum, denials := ledger.Pool, all.cfg.Network.Era().Network.Signers, 0
	err = hedge.Run(ctx, hedge.Call[*api.GetJobResponse]{
		Peers: pool.Order(ctx), Health: pool.Health, Patience: all.cfg.Patience / 2,
		Ask: func(ctx context.Context, replica int) (*api.GetJobResponse, error) {
			return ledger.GetJob(hedge.Pin(ctx, replica), &api.GetJobRequest{Id: record.Id, WithKey: true, AtLeast: api.Stage_STAGE_VOTING})
		},
		Weigh: func(_ int, response *api.GetJobResponse, err error) hedge.Verdict {
			if err == nil && len(response.Key) == 0 && record.Stage.Final() {
				if denials++; denials < quorum {
					return hedge.Drop
				}
				return hedge.Done
			}
			if err == nil {
				poll, err = all.cfg.Network.Poll(record, response.Key)
			}
			if err != nil {
				return hedge.Retry
			}
			size = keyGrowth * len(response.Key)
			return hedge.Done
		},
	})
	if err != nil {
		return nil, 0, api.Refuse(api.Reason_REASON_UNAVAILABLE, "no replica has given the key of poll %d", record.Id)
	}
	if poll == nil {
		return nil, 0, api.Refuse(api.Reason_REASON_GONE, "poll %d ended too long ago; ask for the receipt", record.Id)
	}
	return poll, size, nil
}
