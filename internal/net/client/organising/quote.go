package organising

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

var errOldPrices = api.Refuse(api.Reason_REASON_UNAVAILABLE,
	"one gateway has quoted a fee, and does not prove that its prices are still in force; try again, name a second gateway, or set the fee yourself")

// A Quote is what a poll costs.
type Quote struct {
	// Spec is ready for [Client.Request], which will take no more than the total. If
	// the price has risen meanwhile, the request is refused as Underpaid.
	Spec *api.JobSpec
	// Fee is for the committee, and comes back if the poll fails.
	Fee uint64
	// Charge is for the network's room, and never comes back.
	Charge uint64
	// LeastCharge is the lowest that any gateway gave. A charge has no proof, so only this one is a reason not to try.
	LeastCharge uint64
	// Keepers are those whom the poll must trust, as the settings of the quote name them.
	Keepers genesis.Keepers

	leastFee uint64
}

// Total is what the requester's account must hold.
func (q *Quote) Total() uint64 { return price.Add(q.Fee, q.Charge) }

// LeastTotal is [Quote.Total] if the cheapest gateway is right.
func (q *Quote) LeastTotal() uint64 { return price.Add(q.Fee, q.LeastCharge) }

// An offer is one gateway's quote, and the number of the settings that it has proved.
type offer struct {
	Quote
	settings uint64
	// signed says that those are proved to be in force.
	signed bool
}

// compareOffers ranks by the later settings, the safer committee, and then by which request is less likely to be refused.
func compareOffers(a, b offer) int {
	return cmp.Or(cmp.Compare(a.settings, b.settings), cmp.Compare(a.Spec.GetCommittee(), b.Spec.GetCommittee()), cmp.Compare(a.Fee, b.Fee), cmp.Compare(a.Charge, b.Charge),
		cmp.Compare(b.Spec.GetDrawWindowMs(), a.Spec.GetDrawWindowMs())) // one gateway cannot close a poll to the audits of 3.1
}

// Quote prices a poll, or gives the refusal that its request would get. It fills in
// what [WithDefaults] does, from the present settings. A Fee of zero becomes the
// least, and a MaxCharge of zero the charge. A Committee of zero becomes the first of its
// [DefaultCommittees] that the network takes, within any Fee and MaxCharge that are given. A Threshold of zero becomes its majority.
// While many polls await their committees, a DrawWindowMs of zero becomes one that lasts until the close.
//
// The fee is held to settings that the keepers have signed. It is filled in only if Q replicas
// have signed that those are still in force, or two gateways say so.
func (c *Client) Quote(ctx context.Context, spec *api.JobSpec) (*Quote, error) {
	if err := c.CheckClock(ctx); err != nil {
		return nil, err
	}
	asked := proto.CloneOf(spec) // a slow gateway's turn may outlast this call
	var charges sync.Map         // that have been heard, as keys
	var committees sync.Map
	quote, err := client.Ask(ctx, c.Client, client.Question[offer]{
		First: rand.Uint64(),
		Mild:  true,
		Put: func(ctx context.Context, g *client.Gateway) (offer, error) {
			o, err := c.offerFrom(ctx, g, asked)
			if err == nil {
				charges.Store(o.Charge, nil)
				committees.Store(o.Spec.Committee, nil)
			}
			return o, err
		},
		Doubt: client.Always[offer],
		Same:  func(a, b offer) bool { return compareOffers(a, b) == 0 },
		Rank:  compareOffers,
	})
	if err != nil {
		return nil, err
	}
	var sizes []uint32
	for size := range committees.Range {
		sizes = append(sizes, size.(uint32))
	}
	slices.Sort(sizes)
	for _, size := range sizes {
		if size < quote.Spec.Committee && c.provesNoLarger(ctx, size) {
			smaller := proto.CloneOf(asked)
			smaller.Committee = size
			return c.Quote(ctx, smaller)
		}
	}
	spec = quote.Spec
	if spec.Fee == 0 && quote.Fee > 0 && !quote.signed {
		if settings, sure := c.SettingsInForce(ctx); !sure || settings.Number != quote.settings {
			return nil, errOldPrices
		}
	}
	spec.Fee, spec.MaxCharge = cmp.Or(spec.Fee, quote.Fee), cmp.Or(spec.MaxCharge, max(quote.Charge, 1))
	if spec.Fee < quote.Fee {
		return nil, api.Refuse(api.Reason_REASON_UNDERPAID, "the least fee for this poll is %d, not %d", quote.Fee, spec.Fee)
	}
	least := quote.Charge
	for charge := range charges.Range {
		least = min(least, charge.(uint64))
	}
	return &Quote{Spec: spec, Fee: spec.Fee, Charge: quote.Charge, LeastCharge: least, Keepers: quote.Keepers, leastFee: quote.Fee}, nil
}

// offerFrom returns one gateway's least fee and charge. The ledger takes whatever
// fee it is offered, so that one is held to the proved settings. A false charge
// costs nothing: the ledger takes the true one.
func (c *Client) offerFrom(ctx context.Context, g *client.Gateway, spec *api.JobSpec) (offer, error) {
	shown, err := c.ShowSettings(ctx, g, client.NewChallenge())
	if err != nil {
		return offer{}, err
	}
	settings := shown.Settings
	spec = WithDefaults(&client.Genesis{Settings: settings.Settings}, spec)
	sizeBlankLock(c.Trusted(), spec)
	sizes, err := committeesFrom(ctx, g, spec, settings)
	if err != nil {
		return offer{}, err
	}
	var quoted *api.GetQuoteResponse
	threshold := spec.Threshold
	for _, size := range sizes {
		spec.Committee, spec.Threshold = size, cmp.Or(threshold, Majority(size))
		quoted, err = c.priceFrom(ctx, g, spec, settings)
		isAfforded := quoted.GetLeastFee() <= cmp.Or(spec.Fee, math.MaxUint64) && quoted.GetCharge() <= cmp.Or(spec.MaxCharge, math.MaxUint64)
		if api.ReasonOf(err) != api.Reason_REASON_INVALID_JOB && isAfforded {
			break
		}
	}
	if err != nil {
		return offer{}, err
	}
	most := price.LeastFee(settings.Settings, spec, time.Now().Add(-client.WriteLifetime).UnixMilli())
	if quoted.GetLeastFee() <= most {
		keepers := c.Evidence().Era().Network.KeepersUnder(settings.Settings)
		return offer{Quote{Spec: spec, Fee: quoted.GetLeastFee(), Charge: quoted.GetCharge(), Keepers: keepers}, settings.Number, shown.Signed}, nil
	}
	later, err := c.SettingsFrom(ctx, g)
	if err != nil || later.Number != settings.Number {
		return offer{}, api.Refuse(api.Reason_REASON_UNAVAILABLE, "the prices may just have changed")
	}
	return offer{}, client.FalseAnswer(fmt.Errorf("it asks a fee of %d, and the network's settings make it %d", quoted.GetLeastFee(), most))
}

// priceFrom is one gateway's word. Whether a poll fits is worked out here too, since a liar could say that it does,
// and the ledger does not say what would.
func (c *Client) priceFrom(ctx context.Context, g *client.Gateway, spec *api.JobSpec, settings client.Settings) (*api.GetQuoteResponse, error) {
	quoted, err := g.Ledger.GetQuote(ctx, &api.GetQuoteRequest{Spec: spec})
	if patient := inLine(spec, err); patient != nil {
		if again, refusal := g.Ledger.GetQuote(ctx, &api.GetQuoteRequest{Spec: patient}); refusal == nil {
			quoted, err, spec.DrawWindowMs = again, nil, patient.DrawWindowMs
		}
	}
	if api.ReasonOf(err) == api.Reason_REASON_INVALID_JOB || (err == nil && spec.Committee == lasting.seats) {
		narrow := spec.Version != 0 && !c.Evidence().Era().Network.AllowsWide(settings.Settings)
		err = cmp.Or(records.CheckFit(c.Evidence().Profile, spec, narrow), err)
	}
	return quoted, err
}
