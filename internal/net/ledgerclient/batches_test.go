package ledgerclient

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// A taker counts the batches that it is sent.
type taker struct {
	fake
	busy  atomic.Bool
	taken atomic.Int64
}

func (t *taker) SubmitBatch(context.Context, *api.SubmitBatchRequest) (*api.SubmitBatchResponse, error) {
	t.taken.Add(1)
	return &api.SubmitBatchResponse{LeaderBusy: t.busy.Load()}, nil
}

func TestBatchesGoRoundTheReplicasOnlyWhileTheLeaderIsBusy(t *testing.T) {
	leader, follower := new(taker), new(taker)
	c := clientOf(t, leader, follower)
	c.Pool.SetHome(0)
	toFollower := func(count int) int {
		before := follower.taken.Load()
		for range count {
			if _, err := c.SendBatch(t.Context(), new(api.SubmitBatchRequest), 0); err != nil {
				t.Fatal(err)
			}
		}
		return int(follower.taken.Load() - before)
	}
	idle := toFollower(10)
	leader.busy.Store(true)
	busy := toFollower(2 * spreadFor)
	leader.busy.Store(false)
	toFollower(spreadFor)
	if recovered := toFollower(10); idle != 0 || busy < spreadFor-1 || recovered != 0 {
		t.Errorf("the follower took %d, then %d of %d, and then %d", idle, busy, 2*spreadFor, recovered)
	}
}

// A hung replica passes its probes, and holds a batch until it finds itself stuck.
type hung struct{ fake }

func (*hung) SubmitBatch(context.Context, *api.SubmitBatchRequest) (*api.SubmitBatchResponse, error) {
	time.Sleep(5 * time.Second)
	return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "its disk hangs")
}

func (h *hung) GetFates(ctx context.Context, _ *api.GetFatesRequest) (*api.GetFatesResponse, error) {
	_, err := h.SubmitBatch(ctx, nil)
	return nil, err
}

func (*taker) GetFates(context.Context, *api.GetFatesRequest) (*api.GetFatesResponse, error) {
	return new(api.GetFatesResponse), nil
}

// inMemory serves requests with no socket, so that a test can run on made-up time.
type inMemory struct{ http.Handler }

func (m inMemory) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	m.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

type load struct{ swamped, rush, busy bool }

func timeBatch(t *testing.T, load load) time.Duration {
	return timeCall(t, load, func(ctx context.Context, c *Client) error {
		_, err := c.SendBatch(ctx, new(api.SubmitBatchRequest), 0)
		return err
	})
}

// timeCall says how long a call takes that goes to a hung leader first.
func timeCall(t *testing.T, load load, call func(context.Context, *Client) error) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		leader := &hung{fake{replica: 1, leader: 1, swamped: load.swamped, rush: load.rush}}
		var servers []hedge.Server
		for _, replica := range []apiconnect.LedgerServiceHandler{leader, new(taker)} {
			_, handler := apiconnect.NewLedgerServiceHandler(replica)
			servers = append(servers, hedge.Server{URL: "http://replica", Client: &http.Client{Transport: inMemory{handler}}})
		}
		c := (&Client{direct: true, followLeader: true}).connect(network, servers, 5*time.Second)
		c.Pool.SetHome(0)
		c.Status(t.Context())
		if load.busy {
			c.batchesSent.Store(1) // so that the leader's turn is next
			c.spreadUntil.Store(spreadFor)
		}

		began := time.Now()
		if err := call(t.Context(), c); err != nil {
			t.Error(err)
		}
		took = time.Since(began)
		time.Sleep(time.Minute) // for the attempt that lost
	})
	return took
}

func TestABatchLeavesAHungLeaderAfterASecond(t *testing.T) {
	if took := timeBatch(t, load{}); took != time.Second {
		t.Errorf("the batch took %v", took)
	}
}

func TestALookUpLeavesAHungLeaderAfterASecond(t *testing.T) {
	lookUp := func(ctx context.Context, c *Client) error {
		_, err := c.GetFates(c.BeforeSeal(ctx), new(api.GetFatesRequest))
		return err
	}
	if took := timeCall(t, load{}, lookUp); took != time.Second {
		t.Errorf("the look-up took %v", took)
	}
}

// Nothing that this leader says tells its silence from a queue, so a copy would only add to the load.
func TestABatchIsNotSentTwiceToALoadedLedger(t *testing.T) {
	for _, load := range []load{{swamped: true}, {rush: true}, {busy: true}} {
		if took := timeBatch(t, load); took != 5*time.Second {
			t.Errorf("with %+v, the batch took %v", load, took)
		}
	}
}

// A slowTaker takes a second over each batch, however many it has.
type slowTaker struct{ fake }

func (*slowTaker) SubmitBatch(context.Context, *api.SubmitBatchRequest) (*api.SubmitBatchResponse, error) {
	time.Sleep(time.Second)
	return new(api.SubmitBatchResponse), nil
}

func TestOnlySoManyBatchesAreUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, handler := apiconnect.NewLedgerServiceHandler(new(slowTaker))
		c := (&Client{direct: true}).connect(network, []hedge.Server{{URL: "http://replica", Client: &http.Client{Transport: inMemory{handler}}}}, 5*time.Second)
		began := time.Now()
		var calls sync.WaitGroup
		for range mostBatches + 1 {
			calls.Go(func() { c.SendBatch(t.Context(), new(api.SubmitBatchRequest), 0) })
		}
		calls.Wait()
		if took := time.Since(began); took != 2*time.Second {
			t.Errorf("they took %v", took)
		}
	})
}
