package gateway

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// askedForSettings stands in for all replicas, and notes which of them were.
type askedForSettings struct{ sync.Map }

func (a *askedForSettings) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == apiconnect.LedgerServiceGetSettingsProcedure {
		a.Store(r.URL.Scheme+"://"+r.URL.Host, true)
	}
	w := httptest.NewRecorder()
	serveEmpty(w, r)
	return w.Result(), nil
}

// The only replica whose status the gateway reads says that the settings have never changed.
func TestOneReplicaCannotHideNewSettingsFromAGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
		defer stop()
		urls, asked := []string{"https://a", "https://b", "https://c"}, new(askedForSettings)
		g := &gateway{ctx: ctx, genesis: genesis.New("test", "toy")}
		for range urls {
			g.genesis.Replicas = append(g.genesis.Replicas, genesis.Replica{Key: make([]byte, ed25519.PublicKeySize)})
		}
		g.network, _ = evidence.NewNetwork(g.genesis)
		g.ledger = ledgerclient.ViaGateways(g.genesis, urls, &http.Client{Transport: asked})
		g.followSettings()
		for _, url := range urls {
			if _, ok := asked.Load(url); !ok {
				t.Errorf("%s was never asked", url)
			}
		}
	})
}
