package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"math/rand/v2"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
)

// Settings are a network's prices, limits and gateways. docs/settings.md explains each.
type Settings = evidence.Settings

// Settings returns settings that the keepers are proved to have signed. That they
// are the latest is one gateway's word.
func (c *Client) Settings(ctx context.Context) (Settings, error) { return read(ctx, c, c.settingsFrom) }

func (c *Client) settingsFrom(ctx context.Context, g *gateway) (Settings, error) {
	response, err := g.ledger.GetSettings(ctx, new(api.GetSettingsRequest))
	if err != nil {
		return Settings{}, err
	}
	settings, err := c.network.Settings(response.GetProof())
	return settings, falseAnswer(err)
}

// Amend submits settings that enough keepers have signed, and returns once the log
// shows them. It takes no account, and may be repeated.
func (c *Client) Amend(ctx context.Context, amendment *api.Amendment) error {
	_, anybody, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	_, err = c.submit(ctx, anybody, &api.Write{Action: &api.Write_Amend{Amend: amendment}}, func(ctx context.Context, g *gateway, _ [32]byte, _ *api.Outcome) error {
		settings, err := c.settingsFrom(ctx, g)
		rival := settings.Number == amendment.GetNumber() && settings.Text() != amendment.GetSettings()
		if err == nil && (settings.Number < amendment.GetNumber() || rival) {
			return errNotLogged
		}
		return err
	})
	return err
}

// A Quote is what a poll costs.
type Quote struct {
	// Spec is ready for [Client.Request], which will take no more than the total. If
	// the price has risen meanwhile, the request is refused as Underpaid.
	Spec *api.JobSpec
	// Fee is for the committee, and comes back if the poll fails.
	Fee uint64
	// Charge is for the network's room, and never comes back.
	Charge uint64
}

// Total is what the requester's account must hold.
func (q *Quote) Total() uint64 { return price.Add(q.Fee, q.Charge) }

// Quote prices a poll on the word of two gateways, or gives the refusal that its
// request would get. It fills in what [WithDefaults] does, from the present
// settings. A Fee of zero becomes the least, and a MaxCharge of zero the charge.
func (c *Client) Quote(ctx context.Context, spec *api.JobSpec) (*Quote, error) {
	settings, err := c.Settings(ctx)
	if err != nil {
		return nil, err
	}
	spec = WithDefaults(&Genesis{Settings: settings.Settings}, spec)
	quoted, err := ask(ctx, c, question[*api.GetQuoteResponse]{
		first: rand.Uint64(),
		put: func(ctx context.Context, g *gateway) (*api.GetQuoteResponse, error) {
			return g.ledger.GetQuote(ctx, &api.GetQuoteRequest{Spec: spec})
		},
		doubt: func(*api.GetQuoteResponse) bool { return true },
		same: func(a, b *api.GetQuoteResponse) bool {
			return a.GetLeastFee() == b.GetLeastFee() && a.GetCharge() == b.GetCharge()
		},
	})
	if err != nil {
		return nil, err
	}
	spec.Fee, spec.MaxCharge = cmp.Or(spec.Fee, quoted.GetLeastFee()), cmp.Or(spec.MaxCharge, max(quoted.GetCharge(), 1))
	if spec.Fee < quoted.GetLeastFee() {
		return nil, api.Refuse(api.Reason_REASON_UNDERPAID, "the least fee for this poll is %d, not %d", quoted.GetLeastFee(), spec.Fee)
	}
	return &Quote{Spec: spec, Fee: spec.Fee, Charge: quoted.GetCharge()}, nil
}
