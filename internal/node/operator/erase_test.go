package operator

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/node/operator/keyring"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A skewedLedger's time is not this machine's.
type skewedLedger struct {
	apiconnect.UnimplementedLedgerServiceHandler
	network [32]byte
	ahead   time.Duration
}

func (l skewedLedger) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	return &api.GetStatusResponse{Network: l.network[:], Open: true, Leader: 1, TimeMs: time.Now().Add(l.ahead).UnixMilli()}, nil
}

func TestErasingWaitsForEveryLeafAndNoClock(t *testing.T) {
	const day = 24 * time.Hour
	at := func(d time.Duration) int64 { return time.Now().Add(d).UnixMilli() }
	part := &api.Freed{Epoch: 1, Anchors: []*api.Freed_Anchored{{Job: 1}}, AnchorsInAll: 2}
	for name, test := range map[string]struct {
		ledgerAhead time.Duration
		leaves      []*api.Freed
		erased      bool
	}{
		"freed":                           {0, []*api.Freed{{Epoch: 1, TimeMs: at(-time.Hour)}}, true},
		"another epoch is freed":          {0, []*api.Freed{{Epoch: 2}}, false},
		"the ledger's time was pushed on": {day, []*api.Freed{{Epoch: 1, TimeMs: at(time.Hour)}}, true},
		"this machine's clock runs ahead": {-day, []*api.Freed{{Epoch: 1, TimeMs: at(-time.Hour)}}, true},
		"one leaf of two is shown twice":  {0, []*api.Freed{part, part}, false},
	} {
		g := genesis.New("test", "toy")
		_, handler := apiconnect.NewLedgerServiceHandler(skewedLedger{network: g.ID(), ahead: test.ledgerAhead})
		server := httptest.NewServer(handler)
		defer server.Close()
		n := &node{log: slog.New(slog.DiscardHandler), ledger: ledgerclient.ViaGateways(g, []string{server.URL}, http.DefaultClient)}
		n.keys, _ = keyring.Open(t.TempDir(), bfv.Toy, g.ID())
		if _, err := n.ledger.Status(t.Context()); err != nil {
			t.Fatal(err)
		}
		if _, err := n.keys.Generate(bfv.V2, 1, time.Now()); err != nil {
			t.Fatal(err)
		}
		err := n.eraseFreed(t.Context(), test.leaves)
		if erased := n.keys.Key(1) == nil; erased != test.erased || err != nil {
			t.Errorf("%s: erased is %v, with error %v", name, erased, err)
		}
	}
}

func TestASecretIsErasedThoughItsPollEndedInTheFuture(t *testing.T) {
	g, dir := genesis.New("test", "toy"), t.TempDir()
	_, handler := apiconnect.NewLedgerServiceHandler(skewedLedger{network: g.ID()})
	server := httptest.NewServer(handler)
	defer server.Close()
	n := &node{log: slog.New(slog.DiscardHandler), ledger: ledgerclient.ViaGateways(g, []string{server.URL}, http.DefaultClient)}
	os.WriteFile(filepath.Join(dir, "poll-1.key"), nil, 0o600)
	n.keys, _ = keyring.Open(dir, bfv.Toy, g.ID())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	w := &worker{seats: &seats{node: n, released: func() {}}, id: 1}
	err := w.forget(ctx, seat.Action{Job: &api.Job{Final: &api.Final{TimeMs: time.Now().Add(24 * time.Hour).UnixMilli()}}})
	if _, found := os.Stat(filepath.Join(dir, "poll-1.key")); err != nil || found == nil {
		t.Errorf("the secret is still there: %v", err)
	}
}
