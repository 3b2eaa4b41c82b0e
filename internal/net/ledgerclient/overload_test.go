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

// clientInRush believes two replicas, and has its home at the first.
func clientInRush(areSwamped ...bool) (*Client, []*counted) {
	var replicas []*counted
	var servers []hedge.Server
	for _, swamped := range areSwamped {
		replica := &counted{fake: &fake{replica: 1, leader: 1, rush: true, swamped: swamped}}
		replicas = append(replicas, replica)
		servers = append(servers, hedge.Server{URL: "http://replica", Client: &http.Client{Transport: replica}})
	}
	c := (&Client{direct: true}).connect(network, servers, time.Second)
	c.clock.believes = 2
	c.Pool.SetHome(0)
	return c, replicas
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
			c, replicas := clientInRush(test.swamped...)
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

// Replicas are not swamped at one instant, and a member settles its turn at the seal, which can be 5 s after the close.
func TestBugAnOverloadThatOneReplicaMeetsFirstIsKnownLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, replicas := clientInRush(true, false, false)
		for range 2 { // what one overload has cost does not slow the next
			closed := c.Now().UnixMilli()
			for range 2 {
				time.Sleep(2500 * time.Millisecond) // a member's keepalive
				c.status(hedge.Pin(t.Context(), 0))
				synctest.Wait()
				replicas[1].swamped = true
			}
			if !c.OverloadedSince(closed) {
				t.Error("two replicas are swamped, and there is no overload")
			}
			replicas[1].swamped = false
			for range 60 {
				time.Sleep(time.Second)
				c.status(hedge.Pin(t.Context(), 0))
			}
			time.Sleep(time.Minute)
		}
	})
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
