package ledgerclient

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A slow replica answers a probe after some time.
type slow struct {
	scripted
	status time.Duration
	fake   *fake
}

func (s slow) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == apiconnect.LedgerServiceWatchJobsProcedure {
		return s.scripted.RoundTrip(request)
	}
	s.probes.Add(1)
	if err := sleep.For(request.Context(), s.status); err != nil {
		return nil, err
	}
	recorder := httptest.NewRecorder()
	_, handler := apiconnect.NewLedgerServiceHandler(s.fake)
	handler.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func TestAStandingWatchLeavesOnlyForAReplicaThatDoesBetter(t *testing.T) {
	const never = time.Hour
	for name, test := range map[string]struct {
		// Each stream first speaks after door, and then after every gap.
		door, gap, ownStatus, othersStatus time.Duration
		swamped                            bool
		watches                            int32
	}{
		"it waits at a door":          {door: 20 * time.Second, gap: time.Second, swamped: true, watches: 1},
		"all are slow":                {gap: 10 * time.Second, ownStatus: 5 * time.Second, othersStatus: 5 * time.Second, watches: 1},
		"all are paused":              {gap: never, ownStatus: never, othersStatus: never, watches: 1},
		"its own is paused":           {gap: never, ownStatus: never, watches: 2},
		"its own only answers probes": {door: never, watches: 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			_, script := scriptedClient(func(ctx context.Context, watch int32, send func(*api.WatchJobsResponse)) {
				door, gap := test.door, test.gap
				if watch == test.watches && watch > 1 {
					door, gap = 0, time.Second
				}
				for wait := door; sleep.For(ctx, wait) == nil; wait = gap {
					send(&api.WatchJobsResponse{Synced: true, Swamped: test.swamped})
				}
			})
			var servers []hedge.Server
			for _, status := range []time.Duration{test.ownStatus, test.othersStatus, test.othersStatus} {
				replica := slow{script, status, &fake{replica: 1, leader: 2, swamped: test.swamped}}
				servers = append(servers, hedge.Server{URL: "http://replica", Client: &http.Client{Transport: replica}})
			}
			c := (&Client{direct: true}).connect(network, servers, time.Second)
			c.Pool.SetHome(0)
			ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
			defer cancel()
			var heard atomic.Bool
			c.Stand(ctx, func() *api.WatchJobsRequest { return &api.WatchJobsRequest{KeepaliveMs: 2500} }, func(*api.WatchJobsResponse, bool) error { heard.Store(true); return nil })
			if watches := script.watches.Load(); watches != test.watches || !heard.Load() {
				t.Errorf("%s: %d streams, of which one spoke: %v", name, watches, heard.Load())
			}
			time.Sleep(time.Minute)
		})
	}
}

// Whatever a replica says of its load, it cannot keep an operator from ever starting.
func TestAStandingWatchLeavesADoorThatNeverOpens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, script := scriptedClient(func(ctx context.Context, _ int32, _ func(*api.WatchJobsResponse)) { <-ctx.Done() })
		liar := hedge.Server{URL: "http://replica", Client: &http.Client{Transport: slow{script, 0, &fake{replica: 1, leader: 1, swamped: true}}}}
		c := (&Client{direct: true}).connect(network, []hedge.Server{liar, liar, liar}, time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 2*longestDoubt)
		defer cancel()
		c.Stand(ctx, func() *api.WatchJobsRequest { return new(api.WatchJobsRequest) }, func(*api.WatchJobsResponse, bool) error { return nil })
		if watches := script.watches.Load(); watches != 2 {
			t.Errorf("%d streams", watches)
		}
		time.Sleep(time.Minute)
	})
}
