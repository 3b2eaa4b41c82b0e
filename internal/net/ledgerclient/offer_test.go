package ledgerclient

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// An offeree notes when it is first offered a total.
type offeree struct {
	apiconnect.UnimplementedIntakeServiceHandler
	hangs bool
	once  sync.Once
	first time.Time
}

func (o *offeree) SubmitTotal(ctx context.Context, _ *api.SubmitTotalRequest) (*api.SubmitTotalResponse, error) {
	o.once.Do(func() { o.first = time.Now() })
	if o.hangs {
		<-ctx.Done()
	}
	return new(api.SubmitTotalResponse), ctx.Err()
}

func TestATotalSoonPassesOverALeaderThatDoesNotTakeIt(t *testing.T) {
	for hangs, want := range map[bool]time.Duration{true: time.Second / 4, false: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			replicas := []*offeree{{hangs: hangs}, {}, {}}
			var servers []hedge.Server
			for i, replica := range replicas {
				_, handler := apiconnect.NewIntakeServiceHandler(replica)
				servers = append(servers, hedge.Server{URL: fmt.Sprint("http://replica-", i), Client: &http.Client{Transport: inMemory{handler}}})
			}
			c := (&Client{direct: true}).connect(network, servers, 5*time.Second)
			defer c.Close()
			c.noteLeader(0)

			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			began := time.Now()
			c.OfferTotal(ctx, new(api.SubmitTotalRequest))
			for _, follower := range replicas[1:] {
				if got := follower.first.Sub(began); got != want {
					t.Errorf("the leader hangs: %v; a follower had the total after %v, want %v", hangs, got, want)
				}
			}
		})
	}
}

// The poll's shares follow its total, and are sent to whoever is said to lead.
func TestATotalThatPassesOverTheLeaderLearnsOfTheNewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var servers []hedge.Server
		for i, replica := range []*offeree{{}, {}, {hangs: true}} {
			mux := http.NewServeMux()
			mux.Handle(apiconnect.NewIntakeServiceHandler(replica))
			mux.Handle(apiconnect.NewLedgerServiceHandler(ledByTheFirst{}))
			servers = append(servers, hedge.Server{URL: fmt.Sprint("http://replica-", i), Client: &http.Client{Transport: inMemory{mux}}})
		}
		c := (&Client{direct: true}).connect(network, servers, 5*time.Second)
		defer c.Close()
		c.noteLeader(2)

		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		c.OfferTotal(ctx, new(api.SubmitTotalRequest))
		if next := c.fromLeader(t.Context(), 0); next != 0 {
			t.Errorf("work would go to replica %d, though the first now leads", next+1)
		}
	})
}

func TestTotalsInCompanyPassOverASlowLeaderOneReplicaAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replicas := []*offeree{{hangs: true}, {}, {}}
		c := offererTo(replicas)
		defer c.Close()

		ctx, cancel := context.WithTimeout(t.Context(), 3*longestTurn)
		defer cancel()
		var offers sync.WaitGroup
		began := time.Now()
		for range 2 {
			offers.Go(func() { c.OfferTotal(ctx, new(api.SubmitTotalRequest)) })
		}
		offers.Wait()
		for steps, replica := range replicas {
			if got := replica.first.Sub(began).Round(time.Second); got != time.Duration(steps)*longestTurn {
				t.Errorf("replica %d had a total after %v", steps+1, got)
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestTotalsInCompanyStayWithTheLeaderWhileTheLogIsOnlyLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replicas := []*offeree{{}, {}}
		c := offererTo(replicas)
		defer c.Close()

		const late = 10 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), 2*late)
		defer cancel()
		var offers sync.WaitGroup
		began := time.Now()
		for range 2 {
			offers.Go(func() { c.OfferTotal(ctx, new(api.SubmitTotalRequest)) })
		}
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			c.NoteLeaf(c.Now().Add(-late).UnixMilli())
		}
		offers.Wait()
		if got := replicas[1].first.Sub(began); got < late || got > late+2*sealPatience {
			t.Errorf("with a log that is %v late, a follower had a total after %v", late, got)
		}
		time.Sleep(time.Minute)
	})
}

// offererTo returns a client which knows that the first replica leads.
func offererTo(replicas []*offeree) *Client {
	var servers []hedge.Server
	for i, replica := range replicas {
		mux := http.NewServeMux()
		mux.Handle(apiconnect.NewIntakeServiceHandler(replica))
		mux.Handle(apiconnect.NewLedgerServiceHandler(ledByTheFirst{}))
		servers = append(servers, hedge.Server{URL: fmt.Sprint("http://replica-", i), Client: &http.Client{Transport: inMemory{mux}}})
	}
	c := (&Client{direct: true}).connect(network, servers, time.Minute)
	c.noteLeader(0)
	return c
}

type ledByTheFirst struct {
	apiconnect.UnimplementedLedgerServiceHandler
}

func (ledByTheFirst) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	id := network.ID()
	return &api.GetStatusResponse{Network: id[:], Leader: 1, Open: true}, nil
}

// A carter takes every total that comes in company, but that of job 1.
type carter struct {
	apiconnect.UnimplementedIntakeServiceHandler
	apiconnect.UnimplementedWorkIntakeServiceHandler
	mu    sync.Mutex
	calls []int
}

func (c *carter) note(totals int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.calls = append(c.calls, totals)
}

func (c *carter) SubmitTotal(context.Context, *api.SubmitTotalRequest) (*api.SubmitTotalResponse, error) {
	c.note(1)
	return new(api.SubmitTotalResponse), nil
}

func (c *carter) SubmitTotals(_ context.Context, request *api.SubmitTotalsRequest) (*api.SubmitTotalsResponse, error) {
	c.note(len(request.Totals))
	response := new(api.SubmitTotalsResponse)
	for _, total := range request.Totals {
		response.Taken = append(response.Taken, total.Summed.Job != 1)
	}
	return response, nil
}

func TestTotalsTravelTogetherAndAloneIfThatFails(t *testing.T) {
	for isOld, want := range map[bool][]int{false: {1, 4, 1}, true: {1, 1, 1, 1, 1}} {
		synctest.Test(t, func(t *testing.T) {
			replica, mux := new(carter), http.NewServeMux()
			if mux.Handle(apiconnect.NewIntakeServiceHandler(replica)); !isOld {
				mux.Handle(apiconnect.NewWorkIntakeServiceHandler(replica))
			}
			c := (&Client{direct: true}).connect(network, []hedge.Server{{URL: "http://replica", Client: &http.Client{Transport: inMemory{mux}}}}, 5*time.Second)
			defer c.Close()
			c.noteLeader(0)

			ctx, cancel := context.WithTimeout(t.Context(), 10*gatherTotals)
			defer cancel()
			var offers sync.WaitGroup
			for job := range uint64(5) {
				offers.Go(func() { c.OfferTotal(ctx, &api.SubmitTotalRequest{Summed: &api.Summed{Job: job}}) })
				synctest.Wait()
			}
			if offers.Wait(); !slices.Equal(replica.calls, want) {
				t.Errorf("a replica that is old (%v) had calls of %v totals, and not %v", isOld, replica.calls, want)
			}
		})
	}
}

// inMemory serves requests with no socket, so that a test can run on made-up time.
type inMemory struct{ http.Handler }

func (m inMemory) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	m.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}
