package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// A Roll makes and revokes one poll's links. It is safe for concurrent use.
//
// It keeps no list of voters. It is for the caller to give each voter number to one person,
// and always with the same weight and group. Only one ballot counts for each number.
type Roll struct {
	client   *organising.Client
	key      ed25519.PrivateKey
	poll     uint64
	job      *api.Job
	gateways []string
	// shuffled returns the public numbers of the first voters, or nothing if they follow the roll.
	shuffled func() []uint32
	// byPlace says that the caller's voter numbers are places in the roll.
	byPlace bool
	// crowds and their weight are zero until [Roll.WithVoters].
	crowds       organising.Crowds
	weight       uint64
	votesMayShow bool
	// generations has those of the passes that the command has replaced, by public number.
	generations map[uint32]uint32
}

// Roll refuses a key that is not the one which signs this poll's passes, and a poll of a standing roll.
func (n *Network) Roll(ctx context.Context, key ed25519.PrivateKey, poll uint64) (*Roll, error) {
	r, err := n.rollAsMade(ctx, key, poll)
	if err != nil || r.job.Spec().GetVersion() == 0 || r.job.GetStage() > api.Stage_STAGE_VOTING {
		return r, err
	}
	changed, err := n.organiser.GetRoll(ctx, poll)
	if err != nil {
		return nil, err
	}
	r.generations = changed.Generations
	return r, nil
}

func (n *Network) rollAsMade(ctx context.Context, key ed25519.PrivateKey, poll uint64) (*Roll, error) {
	job, err := n.client().AnyRecord(ctx, poll)
	if err != nil {
		return nil, err
	}
	if err := organising.CheckOwnRoll(job); err != nil {
		return nil, err
	}
	nonce, err := n.organiser.RequestNonce(ctx, poll)
	if err != nil {
		return nil, err
	}
	registrar, err := organising.RegistrarIn(job.Spec(), nonce[:], key)
	if errors.Is(err, organising.ErrNotRegistrar) {
		return nil, fmt.Errorf("%w of poll %d", err, poll)
	}
	if err != nil {
		return nil, err
	}
	gateways, err := n.client().Gateways(ctx, poll)
	if err != nil {
		return nil, err
	}
	shuffled := sync.OnceValue(func() []uint32 {
		return organising.FirstNumbers(key, nonce, job.Spec().GetListDigest(), int(job.Spec().GetRollSize()))
	})
	return &Roll{client: n.organiser, key: registrar, poll: poll, job: job, gateways: gateways, shuffled: shuffled, byPlace: organising.GoesByPlace(key, nonce)}, nil
}

// WithVoters returns a Roll that can add voters to a weighted poll. List everybody who is to have a link, old and new.
// It then refuses a newcomer for whom there is no room, and unequal weights without [Poll.VotesMayShow] or [Roll.WithVotesMayShow].
func (r *Roll) WithVoters(voters []Voter) *Roll {
	knowing := *r
	knowing.crowds = crowdsOf(voters, r.job.Spec())
	knowing.weight = knowing.crowds.Size().Weight
	return &knowing
}

// WithVotesMayShow returns a Roll that admits unequal weights to a poll that was made without [Poll.VotesMayShow].
func (r *Roll) WithVotesMayShow() *Roll {
	consenting := *r
	consenting.votesMayShow = true
	return &consenting
}

// checkNewcomer does for an added voter what [Network.Create] did for the first. Version 2's polls never had that check.
func (r *Roll) checkNewcomer(voter Voter) error {
	spec := r.job.Spec()
	weight, one := voter.weight(spec), Voter{}.weight(spec)
	switch {
	case spec.GetVotesMayShow() || spec.GetVersion() == 0 || (weight == one && spec.GetMaxWeight() == one*uint64(spec.GetMaxVoters())):
		return nil
	case r.crowds == nil:
		return errors.New("weights are public, and unequal ones may show a vote: to add a voter, list the whole roll with WithVoters")
	case r.crowds[organising.Crowd{Group: voter.Group, Weight: weight}] == 0:
		return errors.New("the new voter is not among those given to WithVoters")
	case r.crowds.IsWeighted() && !r.votesMayShow:
		return fmt.Errorf("%w; make them equal, or accept that with WithVotesMayShow", organising.RefuseExposed(r.crowds.Exposed()))
	}
	return nil
}

// PublicNumber returns what passes, receipts and the log show for one of the caller's voter numbers. In a poll
// that [Network.Create] made, those of the first voters are shuffled, or anyone with their list could see who has voted.
func (r *Roll) PublicNumber(number uint32) uint32 {
	if r.byPlace {
		return r.shuffle(number)
	}
	return number
}

// NumberOf returns the voter number that [Roll.Link] and [Roll.Revoke] take for a place in the poll's first roll, from 0.
// That is the place itself, unless the command or the JavaScript module made the poll, in version 3 or later.
func (r *Roll) NumberOf(place uint32) uint32 {
	if r.byPlace {
		return place
	}
	return r.shuffle(place)
}

func (r *Roll) shuffle(number uint32) uint32 { return numberAt(r.shuffled(), number) }

// numberAt leaves those who were added later in their order.
func numberAt(first []uint32, place uint32) uint32 {
	if int64(place) < int64(len(first)) {
		return first[place]
	}
	return place
}

// Room is how many voters of weight 1 the poll can take, spares included. Their numbers count from 0.
func (r *Roll) Room() uint32 {
	return uint32(min(uint64(r.job.Spec().GetMaxVoters()), r.job.Spec().GetMaxWeight()/Voter{}.weight(r.job.Spec())))
}

// Link needs no network, and gives the same link each time. The second is for when the
// first one's gateway is down, and is empty if the poll has no other.
func (r *Roll) Link(number uint32, voter Voter) (link, second string, err error) {
	cell, ok := voter.cell(r.job.Spec())
	switch {
	case number >= r.job.Spec().GetMaxVoters():
		return "", "", fmt.Errorf("poll %d has only %d voter numbers", r.poll, r.job.Spec().GetMaxVoters())
	case !ok:
		return "", "", fmt.Errorf("%q is none of the groups %q", voter.Group, r.job.Spec().GroupNames())
	}
	spec := r.job.Spec()
	isNew := number >= spec.GetRollSize()
	if isNew && !(organising.Size{Weight: r.weight}).Fits(spec) {
		return "", "", fmt.Errorf("poll %d has room for a weight of %d, and these voters have %d: whoever voted last would be turned away", r.poll, spec.GetMaxWeight(), r.weight)
	}
	// In a poll that was launched without weights, nobody has checked the first voters' either.
	showsWeights := spec.GetMaxWeight() > uint64(spec.GetRollSize()) && spec.GetMaxWeight() != uint64(spec.GetMaxVoters())
	if isNew || (voter.weight(spec) > 1 && !showsWeights) {
		if err := r.checkNewcomer(voter); err != nil {
			return "", "", err
		}
	}
	holder := organising.Voter{Serial: r.PublicNumber(number), Weight: voter.weight(r.job.Spec()), Group: cell}
	if generation := r.generations[holder.Serial]; generation != organising.Withdrawn {
		holder.Generation = generation
	}
	link, second = organising.Links(r.gateways, r.client.PassFor(r.key, r.job, holder))
	return link, second, nil
}

// Revoke withdraws a voter number, in public and for good. If it has voted, the [Reason] is
// AlreadyVoted. To replace a link, revoke it first, and then give its voter a spare number.
func (r *Roll) Revoke(ctx context.Context, number uint32) error {
	return r.client.Revoke(ctx, r.key, r.poll, r.PublicNumber(number))
}

// Enlarge says how many voters there now are, for the public turnout. An added voter's link works without it.
func (r *Roll) Enlarge(ctx context.Context, voters uint32) error {
	return r.client.Enlarge(ctx, r.key, r.poll, voters)
}
