package organising

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"maps"
	"math"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Withdrawn is the generation of a voter number that is revoked for good: none can follow it, and no pass is made for it.
const Withdrawn = math.MaxUint32

// A VoterRoll is a roll as the log proves it to have been, at its Revision. Do not change it.
type VoterRoll struct {
	*api.VoterRoll
	// Generations has those that were raised, by voter number.
	Generations map[uint32]uint32
	// RaisedAt has the revision at which each of those last was.
	RaisedAt map[uint32]uint64
	// Previous has the raise before that, for those that have had several.
	Previous map[uint32]Raise
	// GrewAt is the last revision that added voter numbers, or 0.
	GrewAt uint64
}

// A Raise is the generation that a revision gave to a voter number.
type Raise struct {
	Generation uint32
	Revision   uint64
}

// HadLeftBy reports whether a voter number was withdrawn at or before a revision. One that left later may have voted in a poll of that revision.
func (r *VoterRoll) HadLeftBy(revision uint64, serial uint32) bool {
	return r.Generations[serial] == Withdrawn && r.RaisedAt[serial] <= revision
}

// GetRoll reads a roll of version 3. That it has no later revision is the word of two gateways, or of
// one if no second answers. The ledger refuses a change that follows an old one, so a writer risks nothing by that.
func (c *Client) GetRoll(ctx context.Context, id uint64) (*VoterRoll, error) {
	return c.UpdateRoll(ctx, &VoterRoll{VoterRoll: &api.VoterRoll{Id: id}})
}

// UpdateRoll is [Client.GetRoll], but fetches only the changes since a roll was read.
func (c *Client) UpdateRoll(ctx context.Context, known *VoterRoll) (*VoterRoll, error) {
	return c.readRoll(ctx, known, math.MaxUint64)
}

// RollAt returns a roll as it was at one revision.
func (c *Client) RollAt(ctx context.Context, id, revision uint64) (*VoterRoll, error) {
	roll, err := c.readRoll(ctx, &VoterRoll{VoterRoll: &api.VoterRoll{Id: id}}, revision)
	if err == nil && roll.Revision != revision {
		return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "no gateway proves revision %d of roll %d yet", revision, id)
	}
	return roll, err
}

func (c *Client) readRoll(ctx context.Context, known *VoterRoll, upTo uint64) (*VoterRoll, error) {
	return client.Ask(ctx, c.Client, client.Question[*VoterRoll]{
		First: rand.Uint64(),
		Put: func(ctx context.Context, g *client.Gateway) (*VoterRoll, error) {
			return c.rollFrom(ctx, g, known, upTo)
		},
		Doubt:    client.Always[*VoterRoll],
		Thorough: true,
		Merge: func(a, b *VoterRoll) *VoterRoll {
			if b.Revision > a.Revision {
				return b
			}
			return a
		},
	})
}

func (c *Client) rollFrom(ctx context.Context, g *client.Gateway, known *VoterRoll, upTo uint64) (*VoterRoll, error) {
	roll := &VoterRoll{proto.CloneOf(known.VoterRoll), map[uint32]uint32{}, maps.Clone(known.RaisedAt), maps.Clone(known.Previous), known.GrewAt}
	maps.Copy(roll.Generations, known.Generations)
	for {
		request := &api.GetRollRequest{Id: roll.Id, AfterRevision: roll.Revision}
		response, err := g.Ledger.GetRoll(ctx, request)
		if err != nil {
			return nil, err
		}
		shown, err := c.Evidence().Roll(request, response)
		if err != nil {
			return nil, client.FalseAnswer(err)
		}
		if roll.Revision == 0 {
			roll.VoterRoll = shown.Made
		}
		for _, change := range shown.Changes {
			if change.Revision <= upTo {
				roll.apply(change)
			}
		}
		switch {
		case roll.Revision >= min(upTo, response.GetRoll().GetRevision()):
			return roll, nil
		case len(shown.Changes) == 0:
			return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "it does not yet prove revision %d of roll %d", response.Roll.Revision, roll.Id)
		}
	}
}

func (r *VoterRoll) apply(change *api.RollChanged) {
	raised := uint32(len(change.Generations))
	if change.Size > r.Size {
		r.GrewAt = change.Revision
	}
	r.Revision, r.Size, r.ListDigest = change.Revision, change.Size, change.ListDigest
	r.ProxiesEndMs = cmp.Or(change.ProxiesEndMs, r.ProxiesEndMs)
	r.Raised += min(raised, ^r.Raised)
	r.Prepaid -= min(max(raised, 1), r.Prepaid)
	for _, g := range change.Generations {
		if at, wasRaised := r.RaisedAt[g.GetSerial()]; wasRaised {
			if r.Previous == nil {
				r.Previous = map[uint32]Raise{}
			}
			r.Previous[g.GetSerial()] = Raise{r.Generations[g.GetSerial()], at}
		}
		r.Generations[g.GetSerial()] = g.GetGeneration()
		if r.RaisedAt == nil {
			r.RaisedAt = map[uint32]uint64{}
		}
		r.RaisedAt[g.GetSerial()] = change.Revision
	}
}

// After returns the roll as a change leaves it. The change may be nil.
func (r *VoterRoll) After(change *api.ChangeRoll) *VoterRoll {
	if change == nil {
		return r
	}
	next := &VoterRoll{proto.CloneOf(r.VoterRoll), maps.Clone(r.Generations), maps.Clone(r.RaisedAt), maps.Clone(r.Previous), r.GrewAt}
	next.apply(&api.RollChanged{Revision: r.Revision + 1, Size: max(r.Size, change.Size), ListDigest: change.ListDigest, Generations: change.Generations, ProxiesEndMs: change.ProxiesEndMs})
	return next
}

// MakeRoll makes a standing roll at payer's cost, and returns its id once the log
// shows it. After an [*client.UnsettledError], calling again could make a second.
func (c *Client) MakeRoll(ctx context.Context, payer ed25519.PrivateKey, roll *api.MakeRoll) (uint64, error) {
	signed, err := c.Sign(ctx, payer, &api.Write{Action: &api.Write_MakeRoll{MakeRoll: roll}})
	if err != nil {
		return 0, err
	}
	return c.Settle(ctx, signed)
}

// Edition is one gateway's word on the rules that are in force.
func (c *Client) Edition(ctx context.Context) (uint32, error) {
	return client.Read(ctx, c.Client, func(ctx context.Context, g *client.Gateway) (uint32, error) {
		status, err := g.Ledger.GetStatus(ctx, new(api.GetStatusRequest))
		return status.GetEdition(), err
	})
}

// CheckEndsProxies comes before a first proxy. An earlier edition cannot even refuse that write, so it would stay unsettled.
func (c *Client) CheckEndsProxies(ctx context.Context) error {
	edition, err := c.Edition(ctx)
	if err == nil && edition < genesis.FifthEdition {
		return api.Refuse(api.Reason_REASON_INVALID_JOB, "this network takes no proxies until its keepers have finished their upgrade, so nothing was changed")
	}
	return err
}

// SignChange is [client.Client.Sign] for a change to a roll, whose Registrar it fills in. The registrar may be the
// payer too, and needs no account for what a poll's charge has paid for.
func (c *Client) SignChange(ctx context.Context, payer, registrar ed25519.PrivateKey, change *api.ChangeRoll) ([]byte, error) {
	change = proto.CloneOf(change)
	change.Registrar = registrar.Public().(ed25519.PublicKey)
	return c.Countersign(ctx, payer, registrar, records.NewNonce(), &api.Write{Action: &api.Write_ChangeRoll{ChangeRoll: change}})
}

// ChangeRoll makes the change that plan returns for a roll, if it returns one. If another writer has come first, the roll is
// read again and plan is asked again. So plan must decide from what it is given: voter numbers that were free may have been given out.
// It returns the last roll that plan was given.
func (c *Client) ChangeRoll(ctx context.Context, payer, registrar ed25519.PrivateKey, roll *VoterRoll, plan func(*VoterRoll) (*api.ChangeRoll, error)) (*VoterRoll, error) {
	for {
		change, err := plan(roll)
		if change == nil || err != nil {
			return roll, err
		}
		change.Roll, change.Follows = roll.Id, roll.Revision
		signed, err := c.SignChange(ctx, payer, registrar, change)
		if err != nil {
			return roll, err
		}
		// Q replicas have signed this refusal, so that write will never be made.
		_, stale := c.Settle(ctx, signed)
		if api.ReasonOf(stale) != api.Reason_REASON_STALE {
			return roll, stale
		}
		later, err := c.UpdateRoll(ctx, roll)
		if err != nil || later.Revision == roll.Revision {
			return roll, cmp.Or(err, stale)
		}
		roll = later
	}
}

// RequestOnRoll is [Client.Request] for a poll of a standing roll. It is refused as Stale if the roll has changed since it was read.
func (c *Client) RequestOnRoll(ctx context.Context, payer, registrar ed25519.PrivateKey, roll *VoterRoll, spec *api.JobSpec) (uint64, error) {
	return c.RequestDescribedOnRoll(ctx, payer, registrar, roll, spec, nil)
}

// RequestDescribedOnRoll is for a poll whose options may have details. [Describe] must have named them in the spec.
func (c *Client) RequestDescribedOnRoll(ctx context.Context, payer, registrar ed25519.PrivateKey, roll *VoterRoll, spec *api.JobSpec, details *api.Details) (uint64, error) {
	return c.requestAtQuote(ctx, c.OnRoll(roll, spec), func(spec *api.JobSpec) ([]byte, error) {
		return c.SignOnRoll(ctx, payer, registrar, spec, details, records.NewNonce())
	})
}

// QuoteOnRoll is [Client.Quote] for such a request.
func (c *Client) QuoteOnRoll(ctx context.Context, roll *VoterRoll, spec *api.JobSpec) (*Quote, error) {
	return c.Quote(ctx, c.OnRoll(roll, spec))
}

// OnRoll returns a spec as a request for a standing roll. A contest's room and minimum go by its electorate.
func (c *Client) OnRoll(roll *VoterRoll, spec *api.JobSpec) *api.JobSpec {
	spec = proto.CloneOf(spec)
	spec.Roll, spec.RollRevision, spec.Registrar, spec.Breakdowns = roll.Id, roll.Revision, roll.Registrar, roll.Breakdowns
	// The defaults follow from the number of present members, which the request itself must leave out.
	spec.RollSize = roll.Size
	for _, generation := range roll.Generations {
		if generation == Withdrawn {
			spec.RollSize--
		}
	}
	spec.RollSize = cmp.Or(spec.GetElectorate().GetSize(), spec.RollSize)
	sized := WithDefaults(c.Trusted(), spec)
	spec.RollSize, spec.MaxVoters, spec.MinBallots = 0, sized.MaxVoters, sized.MinBallots
	return spec
}
