package observing_test

import (
	"context"
	"net/http"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A queue keeps every request waiting, as a gateway does that is behind with a crowd.
type queue struct {
	http.RoundTripper
	wait           time.Duration
	watches, looks atomic.Int32
}

func (q *queue) RoundTrip(request *http.Request) (*http.Response, error) {
	switch path.Base(request.URL.Path) {
	case "WatchJobs":
		q.watches.Add(1)
	case "GetJob":
		q.looks.Add(1)
	}
	if err := sleep.For(request.Context(), q.wait); err != nil {
		return nil, err
	}
	return q.RoundTripper.RoundTrip(request)
}

// Thousands of such observers would otherwise be all the load that it takes to keep a gateway slow.
func TestAnObserverAsksLessOfAGatewayThatIsSlow(t *testing.T) {
	bubble.Run(t, bubble.Config{}, func(t *testing.T, n *bubble.Network) {
		const late = 40 * time.Second
		p := votedPoll(n, 15*time.Second)
		slow := &queue{RoundTripper: n.NewHTTPClient().Transport, wait: 2 * time.Second}
		c := must(client.New(client.Config{Genesis: n.Genesis, Gateways: []string{n.Genesis.Gateways[0].URL}, HTTPClient: &http.Client{Transport: slow}}))
		defer c.Close()
		for _, member := range n.Operators {
			member.Host.SetPaused(true)
		}
		time.Sleep(time.Until(p.Closes))
		observer := observing.New(c).NewObserver(p.ID)
		defer observer.Close()
		waiting, giveUp := context.WithTimeout(n.Context(), late)
		defer giveUp()
		if _, err := observer.Await(waiting, p.ID); waiting.Err() == nil {
			t.Fatalf("with no members, the wait ended with %v", err)
		}
		if watches, looks := slow.watches.Load(), slow.looks.Load(); watches > 3 || looks > 5 {
			t.Errorf("in %v it began %d watches, and asked for the poll %d times", late, watches, looks)
		}
		for _, member := range n.Operators {
			member.Host.SetPaused(false)
		}
		must(observer.Await(n.Context(), p.ID))
	})
}
