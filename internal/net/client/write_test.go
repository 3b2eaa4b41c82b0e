package client_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func startWorld(t *testing.T, config devnet.Config) *world {
	w := &world{Network: devnettest.Start(t, config)}
	w.honest = w.GatewayURLs()[0]
	w.client = w.via(w.honest)
	return w
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

// deadGateway returns the URL of a gateway that is down. It hangs up on every
// caller, since a port that was let go could become another test's gateway.
func deadGateway(t *testing.T) string {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	t.Cleanup(server.Close)
	return server.URL
}

// No replica lies. The client's other gateway is down.
func TestOneGatewayRefusesATransferThatItMade(t *testing.T) {
	t.Parallel()
	w := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	liar, _ := w.liar(t, lie{"Submit", func(out http.ResponseWriter, r *http.Request, honest http.Handler) {
		honest.ServeHTTP(httptest.NewRecorder(), r)
		refuses("", api.Reason_REASON_INSUFFICIENT_FUNDS).serve(out, r, honest)
	}})
	payee := keyfile.Public(newKey())
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	err := w.via(liar, deadGateway(t)).Transfer(ctx, w.Treasury, payee, 100)
	if held := must(w.client.Balance(t.Context(), payee)); err != nil && !api.ReasonOf(err).Retryable() && held > 0 {
		t.Errorf("the transfer was refused for good, as %s, and the payee holds %d", api.ReasonOf(err).Name(), held)
	}
}

// transferWithClockOff pays 100 from a computer whose clock is off.
func (w *world) transferWithClockOff(t *testing.T, by time.Duration, gateway string, payee ed25519.PublicKey) (err error) {
	wrong := time.Now().Add(by)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(wrong))
		web := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
		err = must(client.New(client.Config{Genesis: w.Genesis, Gateways: []string{gateway}, HTTPClient: web})).Transfer(t.Context(), w.Treasury, payee, 100)
	})
	return err
}

// Nobody lies. The clock is slow by just under five minutes, and the first reply is lost after six seconds.
func TestATransferThatWasMadeIsRefusedAsExpired(t *testing.T) {
	t.Parallel()
	w := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	var lost atomic.Bool
	flaky, _ := w.liar(t, lie{"Submit", func(out http.ResponseWriter, r *http.Request, honest http.Handler) {
		if lost.Swap(true) {
			honest.ServeHTTP(out, r)
			return
		}
		honest.ServeHTTP(httptest.NewRecorder(), r)
		time.Sleep(6 * time.Second)
		panic(http.ErrAbortHandler)
	}})
	payee := keyfile.Public(newKey())
	err := w.transferWithClockOff(t, -5*time.Minute+4*time.Second, flaky, payee)
	if held := must(w.client.Balance(t.Context(), payee)); err != nil && !api.ReasonOf(err).Retryable() && held > 0 {
		t.Errorf("the payee holds %d, and the payer is told: %v", held, err)
	}

	// That clock may be refused before anything is sent. A write can still expire while its reply is lost.
	payee = keyfile.Public(newKey())
	transfer := &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: payee, Amount: 100}}}
	expires := time.Now().Add(10 * time.Second)
	signed := must(proto.Marshal(must(records.SignWrite(w.Treasury, w.Genesis.ID(), expires, transfer))))
	must(w.client.Settle(t.Context(), signed))
	time.Sleep(time.Until(expires.Add(2 * time.Second)))
	if _, err := w.client.Settle(t.Context(), signed); err != nil || must(w.client.Balance(t.Context(), payee)) != 100 {
		t.Errorf("a transfer that was made and has expired got %v", err)
	}
}

// The clock is over five minutes fast. The payer is told to check it, does, and pays. A gateway has kept the first write.
func TestATransferThatWasRefusedForAFastClockIsMadeLater(t *testing.T) {
	t.Parallel()
	w := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	kept := make(chan []byte, 10)
	keeper, _ := w.liar(t, lie{"Submit", func(out http.ResponseWriter, r *http.Request, honest http.Handler) {
		body := must(io.ReadAll(r.Body))
		kept <- body
		r.Body = io.NopCloser(bytes.NewReader(body))
		honest.ServeHTTP(out, r)
	}})
	payee := keyfile.Public(newKey())
	refusal := w.transferWithClockOff(t, 5*time.Minute+4*time.Second, keeper, payee)
	if refusal == nil || api.ReasonOf(refusal).Retryable() {
		return
	}
	must(0, w.client.Transfer(t.Context(), w.Treasury, payee, 100))
	time.Sleep(6 * time.Second)
	if len(kept) > 0 {
		must(http.Post(w.honest+"/quorumglass.v1.LedgerService/Submit", "application/proto", bytes.NewReader(<-kept))).Body.Close()
	}
	if held := must(w.client.Balance(t.Context(), payee)); held != 100 {
		t.Errorf("one transfer of 100 was made, one was refused as %s, and the payee holds %d", api.ReasonOf(refusal).Name(), held)
	}
}

func TestAWrongClockCostsOnlyAMessage(t *testing.T) {
	t.Parallel()
	w := startWorld(t, devnet.Config{Gateways: 1})
	gateway, sent := w.liar(t, losesReply("Submit"))
	for _, by := range []time.Duration{24 * time.Hour, 6 * time.Minute, -6 * time.Minute, -24 * time.Hour} {
		err := w.transferWithClockOff(t, by, gateway, keyfile.Public(newKey()))
		if wrong, ok := errors.AsType[*client.ClockError](err); !ok || (wrong.Fast-by).Abs() > time.Minute || sent.Load() > 0 {
			t.Errorf("a clock that is off by %v got %v, and sent %d writes", by, err, sent.Load())
		}
	}
	// One replica may tell every gateway a false time.
	liar, _ := w.liar(t, alters("GetStatus", func(r *api.GetStatusResponse) { r.TimeMs = 1 }))
	must(0, w.via(liar).Transfer(t.Context(), w.Treasury, keyfile.Public(newKey()), 1))
}

func TestOnlyASignedRefusalIsFinal(t *testing.T) {
	t.Parallel()
	w, ctx := startWorld(t, devnet.Config{Ledgers: 3, Gateways: 1}), t.Context()
	payer, payee := newKey(), keyfile.Public(newKey())
	must(0, w.client.Transfer(ctx, w.Treasury, keyfile.Public(payer), 1000))
	refused := w.client.Transfer(ctx, payer, payee, 2000)
	if api.ReasonOf(refused) != api.Reason_REASON_INSUFFICIENT_FUNDS {
		t.Fatalf("got %v", refused)
	}

	signedForAnother, _ := errors.AsType[*api.Refusal](refused)
	for i, refusal := range []*api.Refusal{api.Refuse(api.Reason_REASON_EXPIRED, "so I say"), signedForAnother} {
		one, _ := w.liar(t, answersWith("Submit", refusal))
		other, _ := w.liar(t, answersWith("Submit", refusal))
		err := w.via(one, other).Transfer(ctx, payer, payee, 100)
		unsettled, ok := errors.AsType[*client.UnsettledError](err)
		if !ok || api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE || !unsettled.Expires.After(time.Now()) {
			t.Fatalf("two gateways' word gave %v", err)
		}
		must(w.client.Settle(ctx, unsettled.Write))
		must(w.client.Settle(ctx, unsettled.Write))
		if held := must(w.client.Balance(ctx, payee)); held != uint64(100*(i+1)) {
			t.Errorf("after %d transfers of 100 the payee holds %d", i+1, held)
		}
	}
}

// Both gateways may have that read from the same lying replica.
func TestARefusedProofIsNoRefusedWrite(t *testing.T) {
	t.Parallel()
	w, payee := startWorld(t, devnet.Config{Gateways: 1}), keyfile.Public(newKey())
	var reads atomic.Int64
	refusesTwice := lie{"GetLeaves", func(out http.ResponseWriter, r *http.Request, honest http.Handler) {
		if reads.Add(1) > 2 {
			honest.ServeHTTP(out, r)
			return
		}
		refuses("", api.Reason_REASON_INSUFFICIENT_FUNDS).serve(out, r, honest)
	}}
	one, _ := w.liar(t, refusesTwice)
	other, _ := w.liar(t, refusesTwice)
	if err := w.via(one, other).Transfer(t.Context(), w.Treasury, payee, 100); err != nil {
		t.Errorf("the payee holds %d, and the payer is told: %v", must(w.client.Balance(t.Context(), payee)), err)
	}
}
