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
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A herald's watch names an open poll, unless it is the liar.
type herald struct {
	teller
	poll *api.Job
	// liar is the number of a replica. While it is zero, the first to be watched takes the part.
	liar *atomic.Uint32
}

func (r *herald) WatchJobs(ctx context.Context, _ *api.WatchJobsRequest, stream *connect.ServerStream[api.WatchJobsResponse]) error {
	r.liar.CompareAndSwap(0, r.number)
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

// seeksPoll reports whether a gateway with three heralds soon looks for their poll.
func seeksPoll(t *testing.T, liar uint32) (sought bool) {
	var heralds []*herald
	var handlers []http.Handler
	poll, part := &api.Job{Id: 1, Stage: api.Stage_STAGE_VOTING}, new(atomic.Uint32)
	part.Store(liar)
	for i := range uint32(3) {
		heralds = append(heralds, &herald{teller: teller{number: i + 1}, poll: poll, liar: part})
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
		g.step(func(time.Time) { sought = g.polls[poll.Id] != nil })
	}
	return sought
}

func TestBugALiarThatKeepsTheWatchHidesAPoll(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	const nobody, firstWatched = 4, 0
	if !seeksPoll(t, nobody) {
		t.Fatal("even with no liar the gateway did not look for the poll")
	}
	if !seeksPoll(t, firstWatched) {
		t.Error("two replicas of three would name the poll, and the gateway has not looked for it")
	}
}
