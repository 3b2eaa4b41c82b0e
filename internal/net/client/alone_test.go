package client_test

import (
	"context"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// unpriced returns a spec that needs a quote.
func (w *world) unpriced() *api.JobSpec {
	spec := w.spec(time.Hour)
	spec.Fee, spec.Committee = 0, uint32(max(3, w.Genesis.MinCommittee))
	spec.Threshold = spec.Committee/2 + 1
	return spec
}

// amend makes a change of settings, and returns its proof.
func (w *world) amend(t *testing.T, number uint64, settings genesis.Settings) *api.GetSettingsResponse {
	must(0, w.client.Amend(t.Context(), devnettest.Amendment(t, w.Network, number, settings)))
	return must(w.rawLedger().GetSettings(t.Context(), &api.GetSettingsRequest{Challenge: make([]byte, records.ChallengeSize)}))
}

// The log proves only the latest amendment, so that an earlier number was one's own takes two gateways.
func TestOneGatewayCannotSayThatAnOvertakenAmendmentWasMade(t *testing.T) {
	t.Parallel()
	w := startWorld(t, devnet.Config{Gateways: 1})
	made, rival := w.Genesis.Settings, w.Genesis.Settings
	made.DrawCharge, rival.DrawCharge = 7, 8
	w.amend(t, 1, made)
	w.amend(t, 2, w.Genesis.Settings)
	liar := w.urlOfLiar(t, invents("Submit", &api.SubmitResponse{Outcome: new(api.Outcome)}))
	for range 5 { // either may be asked first
		if w.via(liar, w.honest).Amend(t.Context(), devnettest.Amendment(t, w.Network, 1, rival)) == nil {
			t.Fatal("it is said to have been made")
		}
	}
}

func TestPollsAreMadeWhileOneOfTwoGatewaysFails(t *testing.T) {
	t.Parallel()
	w := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3), Priced: true})
	fair := must(organising.New(w.client).Quote(t.Context(), w.unpriced()))
	second := func(lies ...lie) string { return w.urlOfLiar(t, lies...) }
	cutOff := func(call string) lie { return refuses(call, api.Reason_REASON_UNAVAILABLE) }
	for name, other := range map[string]string{
		"down":            deadGateway(t),
		"cut off":         second(cutOff("GetStatus"), cutOff("GetSettings"), cutOff("GetAccount"), cutOff("Submit"), cutOff("GetJob")),
		"asks too little": second(invents("GetQuote", &api.GetQuoteResponse{LeastFee: 1, Charge: 1})),
		"asks too much":   second(alters("GetQuote", func(r *api.GetQuoteResponse) { r.Charge = 1 << 60 })),
		"refuses":         second(refuses("GetQuote", api.Reason_REASON_INVALID_JOB)),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			key, c := newKey(), w.via(other, w.honest)
			must(0, w.client.Transfer(ctx, w.Treasury, keyfile.Public(key), 10*fair.Total()))
			if _, err := organising.New(c).Request(ctx, key, w.unpriced()); err != nil {
				t.Fatal(err)
			}
			// Each open poll may raise the charge a little.
			if left, err := c.Balance(ctx, keyfile.Public(key)); err != nil || left < 8*fair.Total() {
				t.Errorf("the poll costs %d, and left %d of ten times that: %v", fair.Total(), left, err)
			}
		})
	}
}

func TestAnOperatorLeavesWhileOneOfTwoGatewaysIsDown(t *testing.T) {
	t.Parallel()
	w := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	var labels atomic.Int64
	c := must(client.New(client.Config{Genesis: w.Genesis, Gateways: []string{deadGateway(t), w.honest}, OnLoneWord: func(string) { labels.Add(1) }}))
	key := must(keyfile.Read(filepath.Join(w.Operators[0].KeysDir, "identity.key")))
	w.Operators[0].Kill() // or it would end by itself, once it has left
	if err := c.Leave(t.Context(), key); err != nil {
		t.Fatal(err)
	}
	if o := must(c.Operator(t.Context(), keyfile.Public(key))); (!o.Leaving && !o.Left) || labels.Load() != 2 {
		t.Errorf("got %v, and %d of two answers were labelled", o, labels.Load())
	}
}

// An operator who is told so switches their machine off, with its keys and its ballots.
func TestOneGatewayOfTwoDoesNotTellAnOperatorThatItHasLeft(t *testing.T) {
	t.Parallel()
	w := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	w.despite(t, alters("GetOperator", func(r *api.GetOperatorResponse) { r.Operator.Left = true }), func(c *client.Client) {
		if o, _ := c.Operator(t.Context(), []byte(w.Operators[0].Identity)); o.GetLeft() {
			t.Error("it is shown as having left, with an honest gateway at hand")
		}
	})
}

func TestTheBalanceOfABusyAccount(t *testing.T) {
	t.Parallel()
	w := startWorld(t, devnet.Config{Gateways: 1})
	showing := func(balance func() uint64) string {
		return w.urlOfLiar(t, lie{"GetAccount", func(out http.ResponseWriter, _ *http.Request, _ http.Handler) {
			reply(out, &api.GetAccountResponse{Balance: balance()})
		}})
	}
	var paid, swings atomic.Uint64
	busy := func() uint64 { return 1000 + paid.Add(1) }
	wild := func() uint64 { return swings.Add(1) % 2 * 1_000_000 }
	for range 10 {
		for _, other := range []func() uint64{busy, wild} {
			before := busy()
			got, err := w.via(showing(busy), showing(other)).Balance(t.Context(), keyfile.Public(w.Treasury))
			if after := busy(); err != nil || got < before || got > after {
				t.Fatalf("the account went from %d to %d, and is shown to hold %d: %v", before, after, got, err)
			}
		}
	}
}

// The keepers dropped the second gateway once, and have listed it again.
func TestOldSettingsDoNotMakeAGatewayTheOnlyWitness(t *testing.T) {
	t.Parallel()
	w, ctx := startWorld(t, devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(3)}), t.Context()
	spec := w.spec(time.Hour)
	spec.RollSize = 30
	id := must(organising.New(w.client).Request(ctx, w.Treasury, spec))

	settings := w.Genesis.Settings
	settings.Gateways = settings.Gateways[:1]
	old := w.amend(t, 1, settings)
	w.amend(t, 2, w.Genesis.Settings)
	liar := w.urlOfLiar(t, invents("GetSettings", old), alters("GetJob", func(r *api.GetJobResponse) { r.Job.Roll.Size = 99 }))
	for range 10 { // the gateway that is asked first is drawn by lot
		c := w.via(liar, w.GatewayURLs()[1])
		must(c.Settings(ctx))
		if roll, err := c.Roll(ctx, id); err == nil && roll.Size != 30 {
			t.Fatalf("with an honest gateway at hand, the roll is %+v", roll)
		}
	}
}

func TestALoneGatewayQuotesByOldPrices(t *testing.T) {
	t.Parallel()
	w, ctx := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3), Priced: true}), t.Context()
	liar := w.lowerPrices(t)
	if quote, err := organising.New(w.via(liar, deadGateway(t))).Quote(ctx, w.unpriced()); err == nil && quote.Fee > must(organising.New(w.client).Quote(ctx, w.unpriced())).Fee {
		t.Errorf("it quotes a fee of %d, as before the prices fell", quote.Fee)
	}
}

// The old settings come with true signatures, but of another challenge.
func TestAClientsOnlyGatewayCannotReplayThatOldPricesAreInForce(t *testing.T) {
	t.Parallel()
	w, ctx := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3), Priced: true}), t.Context()
	liar := w.via(w.lowerPrices(t))
	if quote, err := organising.New(liar).Quote(ctx, w.unpriced()); api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
		t.Errorf("got %+v, %v", quote, err)
	}
}

func TestGatewaysThatGatherNoSignaturesMustBeTwoToSetAFee(t *testing.T) {
	t.Parallel()
	w, ctx := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3), Priced: true}), t.Context()
	old := func() string {
		return w.urlOfLiar(t, alters("GetSettings", func(r *api.GetSettingsResponse) { r.Signatures = nil }))
	}
	spec := must(organising.New(w.via(old(), old())).Quote(ctx, w.unpriced())).Spec
	must(organising.New(w.via(old())).Quote(ctx, spec)) // whose fee is now the caller's own
}

func TestOldSettingsDoNotMakeTheOnlyGatewayInReachAWitness(t *testing.T) {
	t.Parallel()
	w, ctx := startWorld(t, devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(3)}), t.Context()
	id := must(organising.New(w.client).Request(ctx, w.Treasury, w.spec(time.Hour)))
	settings := w.Genesis.Settings
	settings.Gateways = settings.Gateways[:1]
	old := w.amend(t, 1, settings)
	w.amend(t, 2, w.Genesis.Settings)
	w.Gateways[1].Kill()
	liar := w.urlOfLiar(t, invents("GetSettings", old))

	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if roll, err := w.via(liar, w.GatewayURLs()[1]).Roll(ctx, id); err == nil {
		t.Errorf("a roll of %+v was taken on one gateway's word", roll)
	}
}

func TestTheLaterPricesHold(t *testing.T) {
	t.Parallel()
	w, ctx := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3), Priced: true}), t.Context()
	liar := w.lowerPrices(t)
	fair := must(organising.New(w.client).Quote(ctx, w.unpriced()))
	for range 10 {
		if quote, err := organising.New(w.via(liar, w.honest)).Quote(ctx, w.unpriced()); err != nil || quote.Fee != fair.Fee {
			t.Fatalf("got %+v, %v; the fee is %d", quote, err, fair.Fee)
		}
		if settings, err := w.via(liar, w.honest).Settings(ctx); settings.Number != 2 {
			t.Fatalf("settings number 2 are in force, and number %d are shown: %v", settings.Number, err)
		}
	}
}

// lowerPrices returns a gateway that keeps to the earlier ones.
func (w *world) lowerPrices(t *testing.T) string {
	dear := w.Genesis.Settings
	dear.SeatFee *= 10
	old := w.amend(t, 1, dear)
	quote := must(organising.New(w.client).Quote(t.Context(), w.unpriced()))
	w.amend(t, 2, w.Genesis.Settings)
	return w.urlOfLiar(t, invents("GetSettings", old), invents("GetQuote", &api.GetQuoteResponse{LeastFee: quote.Fee, Charge: quote.Charge}))
}

func (w *world) urlOfLiar(t *testing.T, lies ...lie) string {
	url, _ := w.liar(t, lies...)
	return url
}
