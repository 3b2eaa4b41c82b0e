package client_test

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// The client has only the liar, or also a gateway that is down.
func TestOneGatewaysQuoteEmptiesTheAccount(t *testing.T) {
	t.Parallel()
	const funds = 1_000_000
	w := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3), Priced: true})
	liar, _ := w.liar(t, alters("GetQuote", func(r *api.GetQuoteResponse) { r.LeastFee = funds - r.Charge }))
	for _, gateways := range [][]string{{liar}, {liar, deadGateway(t)}} {
		_, key, _ := ed25519.GenerateKey(nil)
		must(0, w.client.Transfer(t.Context(), w.Treasury, keyfile.Public(key), funds))
		spec := w.spec(time.Hour)
		spec.Fee, spec.Committee, spec.Threshold = 0, uint32(max(3, w.Genesis.MinCommittee)), uint32(max(3, w.Genesis.MinCommittee))/2+1
		fair := must(organising.New(w.client).Quote(t.Context(), spec))
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		organising.New(w.via(gateways...)).Request(ctx, key, spec) // as client.Create and "poll create" do; it may as well refuse
		cancel()
		if paid := funds - must(w.client.Balance(t.Context(), keyfile.Public(key))); paid > fair.Total() {
			t.Errorf("with %d gateways named: the poll costs %d, and the account paid %d of its %d", len(gateways), fair.Total(), paid, funds)
		}
	}
}

// README.md: "The CLI and the Go client trust none."
func TestOneGatewayOfTwoIsBelievedAboutABalance(t *testing.T) {
	t.Parallel()
	w := startWorld(t, devnet.Config{Ledgers: 3, Gateways: 1, Stakes: devnet.EqualStakes(3)})
	empty := keyfile.Public(newKey())
	w.despite(t, invents("GetAccount", &api.GetAccountResponse{Balance: 1_000_000}), func(c *client.Client) {
		if balance, err := c.Balance(t.Context(), empty); err == nil && balance != 0 {
			t.Errorf("an empty account is shown to hold %d, with an honest gateway at hand", balance)
		}
	})
}

func TestOneGatewayDecidesNoRollAndNoLaunch(t *testing.T) {
	t.Parallel()
	w, ctx := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)}), t.Context()
	requester, registrar := keyfile.Public(w.Treasury), keyfile.Public(newKey())
	other := must(organising.New(w.client).Request(ctx, w.Treasury, w.spec(time.Hour)))
	spec := w.spec(time.Hour)
	spec.Registrar, spec.RollSize = registrar, 30
	id := must(organising.New(w.client).Request(ctx, w.Treasury, spec))

	lookAlike := &api.Job{Id: other, Requested: &api.Requested{Requester: requester, Spec: spec}}
	for _, list := range []*api.ListJobsResponse{{}, {Jobs: []*api.Job{lookAlike}}} {
		w.despite(t, invents("ListJobs", list), func(c *client.Client) {
			if job := must(organising.New(c).FindRequest(ctx, requester, registrar)); job.GetId() != id {
				t.Errorf("found poll %d, want %d", job.GetId(), id)
			}
		})
	}
	if job := must(organising.New(w.client).FindRequest(ctx, registrar, registrar)); job != nil {
		t.Errorf("found poll %d of one who has requested none", job.GetId())
	}

	if roll := must(w.client.Roll(ctx, id)); roll.Size != 30 {
		t.Errorf("the roll is %+v", roll)
	}
	liar, _ := w.liar(t, alters("GetJob", func(r *api.GetJobResponse) { r.Job.Roll.Size = 99 }))
	for _, second := range []string{w.honest, deadGateway(t)} {
		if roll, err := w.via(liar, liar+"/", second).Roll(ctx, id); api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
			t.Errorf("one gateway's word gave %+v, %v", roll, err)
		}
	}
}

// The console keeps the addresses of the genesis for good.
func TestADroppedGatewayIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	w, ctx := startWorld(t, devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(3)}), t.Context()
	id := must(organising.New(w.client).Request(ctx, w.Treasury, w.spec(time.Hour)))
	settings := w.Genesis.Settings
	settings.Gateways = settings.Gateways[:1]
	must(0, w.client.Amend(ctx, devnettest.FirstAmendment(t, w.Network, settings)))
	w.Gateways[1].Kill()
	if _, err := w.via(w.GatewayURLs()...).Roll(ctx, id); err != nil {
		t.Error(err)
	}
}
