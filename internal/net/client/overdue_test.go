package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

func TestAnObserverAsksForEveryLatePollAtOnce(t *testing.T) {
	bubble.Run(t, bubble.Config{}, func(t *testing.T, n *bubble.Network) {
		poll := n.Request(n.Spec(30 * time.Second))
		must(poll.Vote(1, voting.Answer{0}))
		for _, operator := range n.Operators {
			operator.Stop()
		}
		var reads atomic.Int64
		counting := n.NewHTTPClient()
		counting.Transport.(*http.Transport).Proxy = func(r *http.Request) (*url.URL, error) {
			if strings.HasSuffix(r.URL.Path, "/GetJob") {
				reads.Add(1)
			}
			return nil, nil
		}
		c := must(client.New(client.Config{Genesis: n.Genesis, Gateways: []string{n.Genesis.Gateways[0].URL}, HTTPClient: counting}))
		defer c.Close()
		observer := observing.New(c).NewObserver()
		defer observer.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()

		// An observer treats each wait as a poll of its own.
		var waits sync.WaitGroup
		defer waits.Wait()
		for range 100 {
			waits.Go(func() {
				_, err := observer.Await(ctx, poll.ID)
				if _, failed := errors.AsType[*client.FailedError](err); !failed {
					t.Errorf("a wait ended with %v", err)
				}
			})
		}
		time.Sleep(time.Until(poll.Closes))
		before := reads.Load()
		time.Sleep(20 * time.Second)
		if asked := reads.Load() - before; asked < 100 || asked > 400 {
			t.Errorf("100 waits made %d reads in the 20 s after the close", asked)
		}
	})
}
