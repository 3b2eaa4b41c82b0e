package observing_test

import (
	"bytes"
	"io"
	"net/http"
	"path"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
)

// A sink never answers for one poll's slices.
type sink struct {
	http.RoundTripper
	poll uint64
}

func (s sink) RoundTrip(request *http.Request) (*http.Response, error) {
	if path.Base(request.URL.Path) == "GetSlices" {
		body, asked := must(io.ReadAll(request.Body)), new(api.GetSlicesRequest)
		if must(0, proto.Unmarshal(body, asked)); asked.Job == s.poll {
			<-request.Context().Done()
			return nil, request.Context().Err()
		}
		request = request.Clone(request.Context())
		request.Body = io.NopCloser(bytes.NewReader(body))
	}
	return s.RoundTripper.RoundTrip(request)
}

func TestPollsOfASilentShardHoldUpNoOthers(t *testing.T) {
	bubble.Run(t, bubble.Config{Shards: 2}, func(t *testing.T, n *bubble.Network) {
		var waits sync.WaitGroup
		t.Cleanup(waits.Wait)
		stuck, sound := votedPoll(n, 15*time.Second), votedPoll(n, 30*time.Second)
		if stuck.Job.Requested.Shard == sound.Job.Requested.Shard {
			t.Fatal("both polls are of one shard")
		}
		c := must(client.New(client.Config{
			Genesis: n.Genesis, Gateways: []string{n.Genesis.Gateways[0].URL},
			HTTPClient: &http.Client{Transport: sink{n.NewHTTPClient().Transport, stuck.ID}},
		}))
		defer c.Close()
		observer := observing.New(c).NewObserver()
		defer observer.Close()
		for range 60 { // an observer treats each wait as a poll of its own
			waits.Go(func() { observer.Await(t.Context(), stuck.ID) })
		}
		time.Sleep(time.Until(stuck.Closes))
		if _, err := observer.Await(n.Context(), sound.ID); err != nil || time.Since(sound.Closes) > 2*time.Second {
			t.Errorf("%v after its close, the other shard's poll gave %v", time.Since(sound.Closes), err)
		}
	})
}
