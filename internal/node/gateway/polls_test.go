package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// refusedBy returns a gateway whose replicas each give one refusal to every call.
func refusedBy(t *testing.T, reasons ...api.Reason) *gateway {
	var urls []string
	for _, reason := range reasons {
		replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { rpc.Refuse(w, r, api.Refuse(reason, "no")) }))
		t.Cleanup(replica.Close)
		urls = append(urls, replica.URL)
	}
	g := &gateway{genesis: genesis.New("test", "toy"), clockSet: make(chan struct{}), fetching: make(slots, 1)}
	g.genesis.Replicas, g.genesis.Signers = make([]genesis.Replica, len(reasons)), 2
	g.ledger = ledgerclient.ViaGateways(g.genesis, urls, http.DefaultClient)
	close(g.clockSet)
	return g
}

func TestOneReplicaCannotDenyAPoll(t *testing.T) {
	const denies, down = api.Reason_REASON_NOT_FOUND, api.Reason_REASON_UNAVAILABLE
	alone, agreeing := refusedBy(t, denies, down, down), refusedBy(t, denies, down, denies)
	for range 3 { // each fetch begins at the next replica
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		_, err := alone.fetchProved(ctx, 1)
		cancel()
		if api.ReasonOf(err) == denies {
			t.Error("one replica's word was believed")
		}
		if _, err := agreeing.fetchProved(t.Context(), 1); api.ReasonOf(err) != denies {
			t.Errorf("two replicas' word gave %v", err)
		}
	}
}
