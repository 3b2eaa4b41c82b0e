package ledgerclient

import (
	"context"
	"crypto/ed25519"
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

// tricklers are replicas of which the first two to be sent a write never answer it.
type tricklers struct {
	farReplica
	writes *atomic.Int32
}

func (s tricklers) RoundTrip(request *http.Request) (*http.Response, error) {
	_, handler := apiconnect.NewLedgerServiceHandler(s)
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, request)
	return response.Result(), request.Context().Err()
}

func (s tricklers) Submit(ctx context.Context, _ *api.SubmitRequest) (*api.SubmitResponse, error) {
	if s.writes.Add(1) <= 2 {
		return nil, sleep.For(ctx, time.Hour)
	}
	return new(api.SubmitResponse), nil
}

// A limit on a dealing's copies once broke this.
func TestPathsThatTrickleKeepNoDealingFromAQuickOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := hedge.Server{URL: "http://replica", Client: &http.Client{Transport: tricklers{writes: new(atomic.Int32)}}}
		c := new(Client).connect(network, []hedge.Server{server, server, server}, 5*time.Second)
		if _, err := c.Status(t.Context()); err != nil {
			t.Fatal(err)
		}
		c.direct, c.quorum = true, 2
		_, key, _ := ed25519.GenerateKey(nil)
		began, deal := time.Now(), &api.Write{Action: &api.Write_Deal{Deal: new(api.Deal)}}
		err := writeBy(t.Context(), c, began.Add(2*time.Minute), key, deal, make([]byte, 465_000))
		if took := time.Since(began); err != nil || took > 20*time.Second {
			t.Errorf("after %v: %v", took, err)
		}
		time.Sleep(time.Minute) // for the probes to end
	})
}
