package ledgerclient

import (
	"context"
	"errors"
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
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// mortal replicas refuse connections until they are alive.
type mortal struct {
	scripted
	alive    *atomic.Bool
	attempts *atomic.Int32
}

func (m mortal) RoundTrip(request *http.Request) (*http.Response, error) {
	m.attempts.Add(1)
	if !m.alive.Load() {
		return nil, errors.New("connection refused")
	}
	if request.URL.Path == apiconnect.LedgerServiceWatchJobsProcedure {
		return m.scripted.RoundTrip(request)
	}
	recorder := httptest.NewRecorder()
	_, handler := apiconnect.NewLedgerServiceHandler(new(teller))
	handler.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func TestADeadLedgerIsAskedSeldomAndFoundSoon(t *testing.T) {
	t.Run("by a returning node", func(t *testing.T) { outliveTheLedger(t, true) })
	t.Run("by any other", func(t *testing.T) { outliveTheLedger(t, false) })
}

func outliveTheLedger(t *testing.T, returning bool) {
	synctest.Test(t, func(t *testing.T) {
		_, script := scriptedClient(func(ctx context.Context, _ int32, send func(*api.WatchJobsResponse)) {
			send(&api.WatchJobsResponse{Synced: true})
			<-ctx.Done()
		})
		replica := mortal{script, new(atomic.Bool), new(atomic.Int32)}
		servers := slices.Repeat([]hedge.Server{{URL: "http://replica", Client: &http.Client{Transport: replica}}}, 3)
		c := (&Client{direct: true, returning: returning}).connect(network, servers, time.Second)
		ctx, cancel := context.WithCancel(t.Context())
		var watching, answered atomic.Int32
		go c.Stand(ctx, func() *api.WatchJobsRequest { return new(api.WatchJobsRequest) }, func(*api.WatchJobsResponse, bool) error { watching.Add(1); return nil })
		const callers = 5
		for range callers {
			go func() {
				for ctx.Err() == nil {
					if _, err := c.GetStatus(ctx, new(api.GetStatusRequest)); err == nil {
						answered.Add(1)
						return
					}
				}
			}()
		}

		time.Sleep(2 * time.Minute)
		replica.attempts.Store(0)
		time.Sleep(100 * time.Second)
		if attempts := replica.attempts.Load(); attempts > 100 {
			t.Errorf("%d attempts in 100 s", attempts)
		}
		replica.alive.Store(true)
		time.Sleep(surveyPatience)
		synctest.Wait()
		if watching.Load() == 0 || answered.Load() != callers {
			t.Errorf("after the outage the watch has had %d responses, and %d calls have answers", watching.Load(), answered.Load())
		}
		cancel()
		time.Sleep(time.Minute)
	})
}

// After a power cut a member is back before the ledger. It knows nothing of its polls until its watch begins.
func TestAReturningMemberFindsTheLedgerAtOnce(t *testing.T) {
	returnsAtOnce(t, 2*time.Second, time.Minute)
}

// returnsAtOnce tries outages of many lengths, and wants the watch to begin within 0.2 s of the end of each.
func returnsAtOnce(t *testing.T, shortest, longest time.Duration) {
	for outage := shortest; outage < longest; outage += 1100 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			_, script := scriptedClient(func(ctx context.Context, _ int32, send func(*api.WatchJobsResponse)) {
				send(&api.WatchJobsResponse{Synced: true})
				<-ctx.Done()
			})
			replica := mortal{script, new(atomic.Bool), new(atomic.Int32)}
			servers := slices.Repeat([]hedge.Server{{URL: "http://replica", Client: &http.Client{Transport: replica}}}, 3)
			c := (&Client{direct: true, returning: true}).connect(network, servers, time.Second)
			ctx, cancel := context.WithCancel(t.Context())
			var begun atomic.Bool
			go c.Stand(ctx, func() *api.WatchJobsRequest { return new(api.WatchJobsRequest) }, func(*api.WatchJobsResponse, bool) error { begun.Store(true); return nil })
			time.Sleep(outage)
			replica.alive.Store(true)
			time.Sleep(200 * time.Millisecond)
			synctest.Wait()
			if !begun.Load() {
				t.Errorf("after an outage of %v, the watch has not begun", outage)
			}
			cancel()
			time.Sleep(time.Minute)
		})
	}
}

// A spoiler's first stream claims a revision far ahead, and its second is refused for good.
type spoiler struct {
	fake
	resumedAfter atomic.Uint64
}

func (s *spoiler) WatchJobs(_ context.Context, request *api.WatchJobsRequest, stream *connect.ServerStream[api.WatchJobsResponse]) error {
	s.resumedAfter.Add(request.AfterRevision)
	if s.watches.Add(1) == 2 {
		return rpc.Error(api.Refuse(api.Reason_REASON_NOT_ALLOWED, "go away"))
	}
	return stream.Send(&api.WatchJobsResponse{Revision: 1 << 60, Synced: true})
}

func TestAStandingWatchTakesNothingFromAnEarlierStream(t *testing.T) {
	replica, errEnough, streams := new(spoiler), errors.New("enough"), 0
	err := clientOf(t, replica).Stand(t.Context(), func() *api.WatchJobsRequest { return new(api.WatchJobsRequest) }, func(*api.WatchJobsResponse, bool) error {
		streams++
		if streams == 2 {
			return errEnough
		}
		return nil
	})
	if err != errEnough || replica.resumedAfter.Load() != 0 {
		t.Errorf("the watch resumed after revision %d, and ended with %v", replica.resumedAfter.Load(), err)
	}
}
