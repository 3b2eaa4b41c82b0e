package gateway

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A herald's watch names an open poll, unless it is the liar.
type herald struct {
	teller
	poll *api.Job
	// liar is the number of a replica. While it is zero, the first to be watched takes the part.
	liar *atomic.Uint32
	// falsePolls is how many the liar makes up.
	falsePolls uint64
}

func (r *herald) WatchJobs(ctx context.Context, _ *api.WatchJobsRequest, stream *connect.ServerStream[api.WatchJobsResponse]) error {
	r.liar.CompareAndSwap(0, r.number)
	for id := uint64(2); r.liar.Load() == r.number && id < 2+r.falsePolls; id++ {
		job := &api.Job{Id: id, Stage: r.poll.Stage, Requested: r.poll.Requested}
		if err := stream.Send(&api.WatchJobsResponse{Revision: 1, Synced: true, Updates: []*api.WatchJobsResponse_Update{{Job: job}}}); err != nil {
			return err
		}
	}
	for sleep.For(ctx, 50*time.Millisecond) == nil {
		response := &api.WatchJobsResponse{Revision: 1, Synced: true, TimeMs: trueTime().UnixMilli()}
		if r.liar.Load() != r.number {
			response.Updates = []*api.WatchJobsResponse_Update{{Job: r.poll}}
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
	return nil
}

// seeksPoll reports whether a gateway with three heralds soon looks for their poll, and not behind the false ones.
func seeksPoll(t *testing.T, liar uint32, falsePolls uint64) (sought bool) {
	var heralds []*herald
	var handlers []http.Handler
	poll, part := &api.Job{Id: 1, Stage: api.Stage_STAGE_VOTING}, new(atomic.Uint32)
	part.Store(liar)
	for i := range uint32(3) {
		heralds = append(heralds, &herald{teller: teller{number: i + 1}, poll: poll, liar: part, falsePolls: falsePolls})
		_, handler := apiconnect.NewLedgerServiceHandler(heralds[i], rpc.HandlerOptions())
		handlers = append(handlers, handler)
	}
	g := standIns(t, 2, handlers...)
	poll.Requested = &api.Requested{Gateways: []*api.Gateway{{Key: g.key}}}
	for _, r := range heralds {
		r.genesis = g.genesis
		r.inReach.Store(true)
	}
	go g.follow()
	for end := time.Now().Add(5 * time.Second); !sought && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		g.step(func(time.Time) { sought = g.polls[poll.Id] != nil && (falsePolls == 0 || g.polls[poll.Id].hold != nil) })
	}
	return sought
}

func TestBugALiarThatKeepsTheWatchHidesAPoll(t *testing.T) {
	const nobody, firstWatched = 4, 0
	if !seeksPoll(t, nobody, 0) {
		t.Fatal("even with no liar the gateway did not look for the poll")
	}
	if !seeksPoll(t, firstWatched, 0) {
		t.Error("two replicas of three would name the poll, and the gateway has not looked for it")
	}
}

func TestNoReplicaHidesAPollAmongFalseOnes(t *testing.T) {
	for liar := uint32(1); liar <= 3; liar++ {
		if !seeksPoll(t, liar, 10*maxFetching) {
			t.Errorf("with replica %d as the liar, the poll waits behind those that it made up", liar)
		}
	}
}
