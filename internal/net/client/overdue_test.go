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

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

func TestBugAnObserverAsksForEveryLatePollAtOnce(t *testing.T) {
	bubble.Run(t, bubble.Config{}, func(t *testing.T, n *bubble.Network) {
		poll := n.Request(n.Spec(30 * time.Second))
		must(poll.Vote(1, client.Answer{0}))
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
		observer := c.NewObserver()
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

func TestHintsDoNotCostALatePollItsTurn(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		crowded, hinted := n.Request(n.Spec(30*time.Second)), n.Request(n.Spec(30*time.Second))
		must(crowded.Vote(1, client.Answer{0}))
		must(hinted.Vote(1, client.Answer{0}))
		for _, operator := range n.Operators {
			operator.Stop()
		}
		var reads atomic.Int64
		observer := behind(t, n, nil, func(link http.RoundTripper, _ []string) http.RoundTripper {
			return forger{link, "", func(method string, request, answer []byte) []byte {
				if asked := new(api.GetJobRequest); method == "GetJob" && proto.Unmarshal(request, asked) == nil && asked.Id == hinted.ID {
					reads.Add(1)
				}
				return answer
			}}
		}).NewObserver()
		defer observer.Close()
		var waits sync.WaitGroup
		defer waits.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		waits.Go(func() { observer.Await(ctx, hinted.ID) })
		for range 100 {
			waits.Go(func() { observer.Await(ctx, crowded.ID) })
		}
		time.Sleep(time.Until(hinted.Closes) + 5*time.Second)
		before := reads.Load()
		for i := range uint64(200) {
			observer.Hint(&api.WatchJobsResponse_Update{Job: &api.Job{Id: hinted.ID, Stage: api.Stage_STAGE_DECRYPTING, Revision: 1<<40 + i}})
			time.Sleep(100 * time.Millisecond)
		}
		if rechecks := reads.Load() - before; rechecks < 2 {
			t.Errorf("it was checked %d times in 20 s", rechecks)
		}
	})
}
