package audit

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

type silentGateway struct{}

func (silentGateway) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, errors.New("the caller has hung up")
}

// A gateway sends nothing while it gathers a batch from members on slow links, which may take it 143 s.
func TestAFullBatchIsGivenTimeToBeGathered(t *testing.T) {
	g := genesis.New("test", "toy")
	checkpointtest.Enrol(g, 1, 1)
	synctest.Test(t, func(t *testing.T) {
		c, err := client.New(client.Config{Genesis: g, Gateways: []string{"http://gateway"}, HTTPClient: &http.Client{Transport: silentGateway{}}})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		s := &liveSource{client: c, timeout: defaultTimeout, memberWait: defaultTimeout, inFlight: semaphore.NewWeighted(maxInFlight)}
		s.patience.probe = func(context.Context) error { return nil }
		batch := &api.Batch{Certificate: &api.Certificate{Entries: make([]*api.Certificate_Entry, 64)}}
		began := time.Now()
		_, err = s.batch(t.Context(), batch, new(api.LogProof))
		if waited := time.Since(began); err != nil || waited < 143*time.Second || waited > 4*time.Minute {
			t.Errorf("it gave up after %v: %v", waited, err)
		}
	})
}
