package ledgerclient

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

var network = genesis.New("test", "toy")

// A fake answers as a replica would. Its one job ends while its first watch is
// still being sent the open jobs.
type fake struct {
	apiconnect.UnimplementedLedgerServiceHandler
	replica, leader uint32
	swamped, rush   bool
	watches         atomic.Int32
}

func (f *fake) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	id := network.ID()
	return &api.GetStatusResponse{Network: id[:], Replica: f.replica, Leader: f.leader, Open: true, Swamped: f.swamped, Rush: f.rush}, nil
}

func (f *fake) WatchJobs(_ context.Context, request *api.WatchJobsRequest, stream *connect.ServerStream[api.WatchJobsResponse]) error {
	job := func(stage api.Stage) []*api.WatchJobsResponse_Update {
		return []*api.WatchJobsResponse_Update{{Job: &api.Job{Id: 1, Stage: stage}}}
	}
	switch {
	case f.watches.Add(1) == 1:
		return stream.Send(&api.WatchJobsResponse{Updates: job(api.Stage_STAGE_VOTING)})
	case request.AfterRevision == 0: // which asks for the open jobs only
		return stream.Send(&api.WatchJobsResponse{Revision: 9, Synced: true})
	}
	return stream.Send(&api.WatchJobsResponse{Updates: job(api.Stage_STAGE_COMPLETE), Revision: 9, Synced: true})
}

func clientOf(t *testing.T, replicas ...apiconnect.LedgerServiceHandler) *Client {
	var servers []hedge.Server
	for _, replica := range replicas {
		_, handler := apiconnect.NewLedgerServiceHandler(replica)
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		servers = append(servers, hedge.Server{URL: server.URL, Client: new(http.Client)})
	}
	c := &Client{direct: true, followLeader: true}
	return c.connect(network, servers, time.Second)
}

func TestAWatchThatBreaksAsItBeginsLeavesNoJobOpen(t *testing.T) {
	var last *api.Job
	errSynced := errors.New("synced")
	err := clientOf(t, new(fake)).Watch(t.Context(), new(api.WatchJobsRequest), func(response *api.WatchJobsResponse) error {
		for _, update := range response.Updates {
			last = update.Job
		}
		if response.Synced {
			return errSynced
		}
		return nil
	})
	if err != errSynced || last != nil && !last.Stage.Final() {
		t.Errorf("the watch ended with %v, and its last word on a final job was %v", err, last)
	}
}

func TestInARushTheReplicasShareTheJobsOut(t *testing.T) {
	for rush, want := range map[bool][]uint32{false: {2, 2, 2}, true: {1, 2, 3}} {
		c := clientOf(t, &fake{replica: 1, leader: 2, rush: rush}, &fake{replica: 2, leader: 2, rush: rush}, &fake{replica: 3, leader: 2, rush: rush})
		var got []uint32
		for job := range uint64(3) {
			c.MeetLeader(t.Context(), job)
			status, _ := c.GetStatus(c.AtLeader(t.Context(), job), new(api.GetStatusRequest))
			got = append(got, status.GetReplica())
		}
		if !slices.Equal(got, want) {
			t.Errorf("with rush %v, the jobs went to replicas %v, want %v", rush, got, want)
		}
	}
}

// A replica that is catching up sends what it has, and then fails its barrier.
type catchingUp struct {
	fake
	has *api.Job
}

func (r *catchingUp) WatchJobs(_ context.Context, request *api.WatchJobsRequest, stream *connect.ServerStream[api.WatchJobsResponse]) error {
	response := &api.WatchJobsResponse{Revision: max(request.AfterRevision, r.has.Revision)}
	if r.has.Revision > request.AfterRevision {
		response.Updates = []*api.WatchJobsResponse_Update{{Job: r.has}}
	}
	return stream.Send(response)
}

func TestAWatchDoesNotGoBackAtAReplicaThatLags(t *testing.T) {
	c := clientOf(t,
		&catchingUp{has: &api.Job{Id: 1, Revision: 20, Stage: api.Stage_STAGE_COMPLETE}},
		&catchingUp{has: &api.Job{Id: 1, Revision: 15, Stage: api.Stage_STAGE_VOTING}})
	var stages []api.Stage
	responses, errEnough := 0, errors.New("enough")
	err := c.Watch(t.Context(), &api.WatchJobsRequest{AfterRevision: 10}, func(response *api.WatchJobsResponse) error {
		for _, update := range response.Updates {
			stages = append(stages, update.Job.Stage)
		}
		if responses++; responses == 4 {
			return errEnough
		}
		return nil
	})
	if err != errEnough || len(stages) == 0 || !slices.IsSorted(stages) {
		t.Errorf("the watch ended with %v, after the stages %v", err, stages)
	}
}

// The leader is cut off from its peers, but not from its clients.
func TestStatusMovesOnFromAReplicaWithNoQuorum(t *testing.T) {
	c := clientOf(t, &fake{replica: 1}, &fake{replica: 2, leader: 3}, &fake{replica: 3, leader: 3})
	c.Pool.SetHome(0)
	for range c.Pool.Len() {
		if status, err := c.Status(t.Context()); err == nil && Serving(status) {
			return
		}
	}
	t.Error("the client hears only from the replica that has no quorum")
}

// A frozen replica is paused as soon as it has begun a watch.
type frozen struct {
	apiconnect.UnimplementedLedgerServiceHandler
}

func (frozen) GetStatus(ctx context.Context, _ *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (frozen) WatchJobs(ctx context.Context, _ *api.WatchJobsRequest, stream *connect.ServerStream[api.WatchJobsResponse]) error {
	stream.Send(&api.WatchJobsResponse{Revision: 1, Synced: true})
	<-ctx.Done()
	return ctx.Err()
}

// The watch is not on the home replica, as after an earlier failure of that one.
func TestCheckMovesAWatchOffAPausedReplica(t *testing.T) {
	c := clientOf(t, &fake{replica: 1, leader: 1}, frozen{})
	c.Pool.SetHome(0)
	ctx, cancel := context.WithTimeout(hedge.Prefer(t.Context(), 1), time.Minute)
	defer cancel()
	errMoved := errors.New("moved")
	request := &api.WatchJobsRequest{KeepaliveMs: uint32(time.Hour.Milliseconds())}
	err := c.Watch(ctx, request, func(response *api.WatchJobsResponse) error {
		if response.Revision != 1 {
			return errMoved
		}
		time.AfterFunc(time.Second, c.Check) // a replica that has just answered is not probed
		return nil
	})
	if err != errMoved {
		t.Errorf("the watch stayed where it was: %v", err)
	}
}

func TestOnlyAReplicaIsBelievedToBeSwamped(t *testing.T) {
	for _, direct := range []bool{true, false} {
		c := clientOf(t, &fake{replica: 1, leader: 1, swamped: true})
		c.direct = direct
		if _, err := c.Status(t.Context()); err != nil {
			t.Fatal(err)
		}
		if lenient := c.Pool.Allow(time.Second) > time.Second; lenient != direct {
			t.Errorf("direct is %v, and lenient is %v", direct, lenient)
		}
	}
}

// A cutOff replica answers its clients, and has no quorum. Its watch has yet to end.
type cutOff struct{ fake }

func (*cutOff) GetAccount(context.Context, *api.GetAccountRequest) (*api.GetAccountResponse, error) {
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("no leader"))
}

func (*cutOff) WatchJobs(ctx context.Context, request *api.WatchJobsRequest, stream *connect.ServerStream[api.WatchJobsResponse]) error {
	return frozen{}.WatchJobs(ctx, request, stream)
}

// Its quick refusals once counted as signs of life, so it was never probed, and kept its watches and its place.
func TestOneRefusalMovesAClientOffALeaderThatIsCutOff(t *testing.T) {
	c := clientOf(t, &cutOff{fake{replica: 1}}, &fake{replica: 2, leader: 2})
	c.Pool.SetHome(0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	errMoved := errors.New("moved")
	request := &api.WatchJobsRequest{KeepaliveMs: uint32(time.Hour.Milliseconds())}
	err := c.Watch(ctx, request, func(response *api.WatchJobsResponse) error {
		if response.Revision != 1 {
			return errMoved
		}
		time.AfterFunc(time.Second, func() { c.GetAccount(ctx, new(api.GetAccountRequest)) })
		return nil
	})
	if err != errMoved || c.Pool.Order(ctx)[0] != 1 {
		t.Errorf("the watch ended with %v, and the order is %v", err, c.Pool.Order(ctx))
	}
}

// A farReplica is a replica at the far end of a link on which each write takes some time.
type farReplica struct {
	apiconnect.UnimplementedLedgerServiceHandler
	takes time.Duration
}

func (s farReplica) RoundTrip(request *http.Request) (*http.Response, error) {
	_, handler := apiconnect.NewLedgerServiceHandler(s)
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, request)
	return response.Result(), request.Context().Err()
}

func (s farReplica) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	id := network.ID()
	return &api.GetStatusResponse{Network: id[:], Replica: 1, Leader: 1, Open: true, TimeMs: time.Now().UnixMilli()}, nil
}

func (s farReplica) Submit(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	w, err := records.OpenWrite(request.Write, network.ID())
	if life := time.Until(time.UnixMilli(w.GetExpiresMs())); err != nil || life > records.MaxLifetime || life < s.takes {
		return nil, fmt.Errorf("the write would live for %v (%v)", life, err)
	}
	return new(api.SubmitResponse), sleep.For(ctx, s.takes)
}

func TestASlowWriteGoesOnUntilItsDeadline(t *testing.T) {
	for takes, window := range map[time.Duration]time.Duration{80 * time.Second: time.Second, 3 * time.Minute: 4 * time.Minute, 7 * time.Minute: time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			c := new(Client).connect(network, []hedge.Server{{URL: "http://replica", Client: &http.Client{Transport: farReplica{takes: takes}}}}, time.Second)
			_, key, _ := ed25519.GenerateKey(nil)
			if err := writeBy(t.Context(), c, time.Now().Add(window), key, &api.Write{Action: &api.Write_Deal{Deal: new(api.Deal)}}, nil); err != nil {
				t.Errorf("a write that takes %v, in a window of %v: %v", takes, window, err)
			}
		})
	}
}

func writeBy(ctx context.Context, c *Client, deadline time.Time, key ed25519.PrivateKey, w *api.Write, attachment []byte) error {
	return c.DeliverBy(ctx, deadline, key, w, func(ctx context.Context, signed *api.SignedWrite) error {
		_, err := c.Submit(ctx, &api.SubmitRequest{Write: signed, Attachment: attachment})
		return err
	})
}
