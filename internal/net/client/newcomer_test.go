package client_test

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A newcomer pays before the account is funded, is refused, funds it and pays again.
// No replica lies. The gateway tells no lie either: it only sends the first write once more.
func TestARefusedTransferIsMadeLaterByAGateway(t *testing.T) {
	t.Parallel()
	w, ctx := &world{Network: devnettest.Start(t, devnet.Config{Ledgers: 3, Gateways: 1, Stakes: devnet.EqualStakes(3)})}, t.Context()
	w.honest = w.GatewayURLs()[0]
	w.client = w.via(w.honest)
	_, payer, _ := ed25519.GenerateKey(nil)
	payee, _, _ := ed25519.GenerateKey(nil)
	var first sync.Once
	var again func()
	keeper, _ := w.liar(t, lie{"Submit", func(rw http.ResponseWriter, r *http.Request, honest http.Handler) {
		body := must(io.ReadAll(r.Body))
		r.Body = io.NopCloser(bytes.NewReader(body))
		first.Do(func() {
			kept := r.Clone(ctx)
			kept.Body = io.NopCloser(bytes.NewReader(body))
			again = func() { honest.ServeHTTP(httptest.NewRecorder(), kept) }
		})
		honest.ServeHTTP(rw, r)
	}})
	if err := w.via(keeper).Transfer(ctx, payer, payee, 100); api.ReasonOf(err) != api.Reason_REASON_INSUFFICIENT_FUNDS {
		t.Fatalf("the first transfer got %v", err)
	}
	must(0, w.client.Transfer(ctx, w.Treasury, keyfile.Public(payer), 1000))
	must(0, w.via(keeper, w.honest).Transfer(ctx, payer, payee, 100))
	again()
	if balance := must(w.client.Balance(ctx, payee)); balance != 100 {
		t.Errorf("one transfer of 100 was refused as InsufficientFunds and one was made, and the payee holds %d", balance)
	}
}
