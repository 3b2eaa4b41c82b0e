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
)

// A counted replica is reached with no network.
type counted struct {
	*fake
	calls atomic.Int32
}

func (c *counted) RoundTrip(request *http.Request) (*http.Response, error) {
	c.calls.Add(1)
	recorder := httptest.NewRecorder()
	_, handler := apiconnect.NewLedgerServiceHandler(c.fake)
	handler.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func TestBugOneReplicasWordIsTakenForAnOverload(t *testing.T) {
	for name, test := range map[string]struct {
		swamped []bool
		want    bool
	}{
		"one says so":          {[]bool{true, false, false}, false},
		"the next does too":    {[]bool{true, true, false}, true},
		"the next one denies ": {[]bool{true, false, true}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var replicas []*counted
			var servers []hedge.Server
			for _, swamped := range test.swamped {
				replica := &counted{fake: &fake{replica: 1, leader: 1, rush: true, swamped: swamped}}
				replicas = append(replicas, replica)
				servers = append(servers, hedge.Server{URL: "http://replica", Client: &http.Client{Transport: replica}})
			}
			c := (&Client{direct: true}).connect(network, servers, time.Second)
			c.clock.believes = 2
			c.Pool.SetHome(0)
			for range 60 {
				closed := c.Now().UnixMilli()
				time.Sleep(time.Second)
				c.status(hedge.Pin(t.Context(), 0))
				synctest.Wait()
				if c.OverloadedSince(closed) != test.want {
					t.Fatalf("%s: overloaded is %v", name, !test.want)
				}
			}
			if asked := replicas[1].calls.Load(); asked > 6 {
				t.Errorf("%s: the second replica was asked %d times in a minute", name, asked)
			}
		})
	}
}

// A member asks for no status while its watch speaks.
func TestAWatchBringsTheWordOfAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := scriptedClient(func(ctx context.Context, _ int32, send func(*api.WatchJobsResponse)) {
			send(&api.WatchJobsResponse{Synced: true, Rush: true, Swamped: true})
			<-ctx.Done()
		})
		closed := c.Now().Add(-time.Second).UnixMilli()
		watchFor(t, c, time.Second, new(api.WatchJobsRequest))
		if !c.OverloadedSince(closed) {
			t.Error("k is one, and its word was not enough")
		}
	})
}
