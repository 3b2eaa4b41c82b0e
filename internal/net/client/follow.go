package client

import (
	"context"
	"iter"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
)

const (
	// RecheckAfter is how long a watch may go without proving anything of a job
	// before the job is asked for. A gateway can keep a stream alive and
	// withhold what matters.
	RecheckAfter = 5 * time.Second
	// keepalive is how often a watch hears from its gateway at the least.
	keepalive = 500 * time.Millisecond
)

// Watch calls handle with every response of a watch until ctx ends. Not even a
// refusal stops it: that is one gateway's word, and a recheck finds a true one.
func Watch(ctx context.Context, via *ledgerclient.Client, request *api.WatchJobsRequest, handle func(*api.WatchJobsResponse)) {
	request.KeepaliveMs = uint32(keepalive.Milliseconds())
	for {
		via.Watch(ctx, request, func(response *api.WatchJobsResponse) error {
			handle(response)
			return nil
		})
		select {
		case <-ctx.Done():
			return
		case <-time.After(RecheckAfter):
		}
	}
}

// Follow yields each poll's record, as [Client.Job] would return it, now and
// whenever it changes, and ends when all are final. It may skip a stage that
// passes quickly, but never a final state. With no ids it follows every poll
// that is open or yet to come, until ctx ends. An error is the last value.
func (c *Client) Follow(ctx context.Context, ids ...uint64) iter.Seq2[*api.Job, error] {
	return func(yield func(*api.Job, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		updates := make(chan *api.WatchJobsResponse_Update)
		go Watch(ctx, c.streams(), &api.WatchJobsRequest{Ids: ids, Detail: true, WithProof: true}, func(response *api.WatchJobsResponse) {
			for _, update := range response.GetUpdates() {
				select {
				case updates <- update:
				case <-ctx.Done():
				}
			}
		})
		f := &follower{client: c, all: len(ids) == 0, open: map[uint64]*followed{}, yield: yield}
		for _, id := range ids {
			f.open[id] = new(followed)
		}
		f.run(ctx, updates)
	}
}

// A follower turns a gateway's updates into proven records. Its methods return
// false when the caller's loop is over.
type follower struct {
	client *Client
	all    bool
	open   map[uint64]*followed
	yield  func(*api.Job, error) bool
}

type followed struct {
	latest   *api.Job // nil until first proven
	provenAt time.Time
	rechecks Rechecks
}

// latestEvery bounds how long a lying replica can hold up a reader whose watch is silent too.
const latestEvery = 30 * time.Second

// Rechecks chooses what a repeated read of one poll asks for. The latest record costs a call
// to every replica, so most name the stage that is known, and take the next replica's record.
type Rechecks struct{ askedLatest time.Time }

// Stage returns the AtLeast of the next read.
func (r *Rechecks) Stage(known *api.Job) api.Stage {
	if time.Since(r.askedLatest) < latestEvery {
		return known.GetStage()
	}
	r.askedLatest = time.Now()
	return api.Stage_STAGE_UNSPECIFIED
}

func (f *follower) run(ctx context.Context, updates <-chan *api.WatchJobsResponse_Update) {
	ticker := time.NewTicker(RecheckAfter / 4)
	defer ticker.Stop()
	for more := f.recheck(ctx); more && (f.all || len(f.open) > 0); {
		select {
		case update := <-updates:
			more = f.update(ctx, update.GetJob(), update.GetProof())
		case <-ticker.C:
			more = f.recheck(ctx)
		case <-ctx.Done():
			f.yield(nil, ctx.Err())
			return
		}
	}
}

func (f *follower) update(ctx context.Context, said *api.Job, proof *api.LogProof) bool {
	id := said.GetId()
	if f.all && f.open[id] == nil {
		f.open[id] = new(followed)
	}
	state := f.open[id]
	switch {
	case state == nil:
		return true
	case state.latest == nil, said.GetStage() > state.latest.GetStage():
		job, err := f.client.network.Job(id, proof)
		if err != nil || !Proves(job.Record, said.GetStage()) {
			return f.prove(ctx, id, said.GetStage())
		}
		return f.report(AddProgress(job.Record, said))
	case said.GetStage() == state.latest.GetStage() && said.GetRevision() > state.latest.GetRevision():
		return f.report(AddProgress(state.latest, said))
	}
	return true
}

func (f *follower) recheck(ctx context.Context) bool {
	for id, state := range f.open {
		if time.Since(state.provenAt) >= RecheckAfter && !f.prove(ctx, id, state.rechecks.Stage(state.latest)) {
			return false
		}
	}
	return true
}

func (f *follower) prove(ctx context.Context, id uint64, expected api.Stage) bool {
	job, err := f.client.JobAtLeast(ctx, id, expected)
	if f.all && api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND {
		delete(f.open, id) // the watch made it up
		return true
	}
	if err != nil {
		f.yield(nil, err)
		return false
	}
	state := f.open[id]
	state.provenAt = time.Now()
	isOlder := job.GetStage() == expected && expected == state.latest.GetStage() && job.GetRevision() < state.latest.GetRevision()
	return isOlder || f.report(job)
}

// report yields a record unless it is no news.
func (f *follower) report(job *api.Job) bool {
	state := f.open[job.GetId()]
	if job.GetStage() < state.latest.GetStage() || proto.Equal(job, state.latest) {
		return true
	}
	state.latest = job
	if job.GetStage().Final() {
		delete(f.open, job.GetId())
	}
	return f.yield(proto.CloneOf(job), nil)
}
