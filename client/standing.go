package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	inner "github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// Members is the caller's whole list of a [StandingRoll]'s voters. It is only checked, as a [Poll]'s is, and is not sent.
type Members struct {
	Voters []Voter
	// These two are as in a [Poll]. A roll's groups are those of its first voters, for good. A lone breakdown is called "Group" unless it is named.
	Breakdowns   []string
	VotesMayShow bool
}

// A StandingRoll serves many polls with one link for each member. It is safe for concurrent use.
//
// It is for the caller to keep the list, in which a member has one place for good, even once revoked.
type StandingRoll struct {
	network          *Network
	networkID        [32]byte
	payer, registrar ed25519.PrivateKey
	settings         inner.Settings
	// shuffled returns the public numbers of the first members.
	shuffled func() []uint32
	book     *rollBook
}

// CreateRoll pays for a standing roll from key's account, and returns its number.
func (n *Network) CreateRoll(ctx context.Context, key ed25519.PrivateKey, members Members) (uint64, error) {
	spec := Poll{Voters: members.Voters, Breakdowns: members.Breakdowns}.spec(key)
	if err := checkVoters(members.Voters, spec, members.VotesMayShow); err != nil {
		return 0, err
	}
	nonce := records.NewNonce()
	roll := &api.MakeRoll{
		Registrar: keyfile.Public(organising.DeriveRegistrar(key, nonce[:])), Size: spec.RollSize, Breakdowns: organising.WithDefaults(n.client().Genesis(), spec).Breakdowns,
	}
	if len(members.Breakdowns) == 1 && len(roll.Breakdowns) == 1 {
		roll.Breakdowns[0].Name = members.Breakdowns[0]
	}
	write, err := n.organiser.SignRoll(ctx, key, roll, nonce)
	if err != nil {
		return 0, err
	}
	number, err := n.Settle(ctx, write)
	if err == nil {
		n.rolls.of(number, roll.Registrar).weighing.isWeightless.Store(!hasWeights(members.Voters))
	}
	return number, err
}

// StandingRoll reads a roll that this package or the JavaScript module made with this key.
// It learns of another program's changes only when it next writes. It finishes any that [Network.Settle] could not without the key.
func (n *Network) StandingRoll(ctx context.Context, key ed25519.PrivateKey, number uint64) (*StandingRoll, error) {
	first, nonce, err := n.organiser.StandingRollAsMade(ctx, number)
	if err != nil {
		return nil, err
	}
	registrar := organising.DeriveRegistrar(key, nonce[:])
	if !slices.Equal(keyfile.Public(registrar), first.Registrar) {
		return nil, fmt.Errorf("%w of roll %d", organising.ErrNotRegistrar, number)
	}
	if len(first.ListDigest) > 0 {
		return nil, fmt.Errorf("the console or the command keeps the list of roll %d", number)
	}
	book := n.rolls.of(number, first.Registrar)
	if err := book.readIn(ctx, n.organiser, number); err != nil {
		return nil, err
	}
	settings, err := n.client().Settings(ctx)
	if err != nil {
		return nil, err
	}
	r := &StandingRoll{network: n, networkID: n.client().Genesis().ID(), payer: key, registrar: registrar, settings: settings, book: book}
	r.shuffled = sync.OnceValue(func() []uint32 { return organising.ShuffledNumbers(registrar, int(first.Size)) })
	book.opened.Store(r)
	if err := cmp.Or(book.payOwed(ctx), book.endOwedProxies(ctx)); err != nil {
		return nil, err
	}
	return r, nil
}

// Size is how many places the roll has.
func (r *StandingRoll) Size() uint32 { return r.book.known().Size }

// PublicNumber returns what receipts and the log show for a place in the list.
func (r *StandingRoll) PublicNumber(place uint32) uint32 { return numberAt(r.shuffled(), place) }

// Link is as for a [Roll]. It gives the same link each time, until that is replaced.
// It refuses a member whose replacement or revocation is unsettled, and more weight than this program has listed for them in a poll that may be open.
func (r *StandingRoll) Link(place uint32, voter Voter) (link, second string, err error) {
	pass, err := r.passAt(place, voter)
	if err == nil && records.IsProxy(pass.Generation) {
		err = fmt.Errorf("the member at place %d has given a proxy, and so has no link and can hold none", place)
	}
	if err != nil {
		return "", "", err
	}
	link, second = organising.Links(r.network.client().NetworkURLs(r.settings), pass)
	return link, second, nil
}

func (r *StandingRoll) passAt(place uint32, voter Voter) (none inner.Pass, _ error) {
	roll, err := r.book.knownFor(r.PublicNumber(place))
	if err != nil {
		return none, err
	}
	member, err := r.memberAt(roll, place)
	if err != nil {
		return none, err
	}
	spec := groupedAs(roll, new(api.JobSpec))
	cell, ok := voter.cell(spec)
	if !ok {
		return none, fmt.Errorf("%q is none of the groups %q", voter.Group, spec.GroupNames())
	}
	if err := cmp.Or(r.book.admitted.Load().check(place, voter.weight(spec)), r.book.seating.Load().check(place, cell)); err != nil {
		return none, err
	}
	r.book.noteLink(member, voter.weight(spec))
	terms := ballot.Terms{Roll: roll.Id, Serial: member.Serial, Generation: member.Generation, Group: cell, Weight: voter.weight(spec)}
	return ballot.DerivePass(r.registrar, r.networkID, terms), nil
}

// renewed returns the generation that replaces one. A proxy stays a proxy.
func renewed(last uint32) uint32 {
	next := records.NextGeneration(last, false)
	if records.IsProxy(last) {
		return records.AsProxy(next)
	}
	return next
}

func (r *StandingRoll) memberAt(roll *organising.VoterRoll, place uint32) (*api.Generation, error) {
	serial := r.PublicNumber(place)
	if place >= roll.Size || roll.Generations[serial] == organising.Withdrawn {
		return nil, fmt.Errorf("roll %d has no member at place %d", roll.Id, place)
	}
	return &api.Generation{Serial: serial, Generation: roll.Generations[serial]}, nil
}

// Enlarge admits those who have been added to the end of the list, to the roll's open polls too.
// If one of those could not count them all, at their weights, the [Reason] is InvalidJob. So it is if, since a
// weighted one opened, some have gained weight and others have lost weight that they have voted with, or still could.
func (r *StandingRoll) Enlarge(ctx context.Context, members Members) error {
	return r.change(ctx, edit{list: members.Voters, plan: func(roll *organising.VoterRoll, open openPolls) (*api.ChangeRoll, error) {
		if len(members.Voters) < int(roll.Size) {
			return nil, nil
		}
		if _, err := placesOf(members.Voters); err != nil { // one who has left keeps their number
			return nil, err
		}
		if err := checkVoters(r.present(roll, roll.Revision, members.Voters), groupedAs(roll, new(api.JobSpec)), members.VotesMayShow); err != nil {
			return nil, err
		}
		if err := r.admit(ctx, roll, open, members.Voters); err != nil || len(members.Voters) == int(roll.Size) {
			return nil, err
		}
		return &api.ChangeRoll{Size: uint32(len(members.Voters))}, nil
	}})
}

// admit refuses a list that one of the roll's open polls would not count in full, or in which weight could vote twice. Otherwise links go by it.
func (r *StandingRoll) admit(ctx context.Context, roll *organising.VoterRoll, open openPolls, list []Voter) error {
	heaviest := r.book.admitted.Load().atLeast(list)
	hadWeights := r.hadWeights(roll, heaviest)
	var fits *admitted
	for _, job := range open {
		spec := job.Spec()
		fits = fits.with(heaviest, spec).with(list, spec)
		electors := admittedBy(roll, spec, r.present(roll, spec.RollRevision, heaviest))
		if spec.Unweighted && hasWeights(electors) && !hadWeights && !r.book.weighing.leftOutOf[job.Id] {
			return api.Refuse(api.Reason_REASON_INVALID_JOB, "poll %d is open, and would count each member as 1 whatever their weight; wait for its close", job.Id)
		}
		if !crowdsOf(electors, spec).Size().Fits(spec) {
			return api.Refuse(api.Reason_REASON_INVALID_JOB, "poll %d is open, and has no room for so many more voters or so much more weight; wait for its close", job.Id)
		}
	}
	if err := r.admitWeights(ctx, roll, open, list); err != nil {
		return err
	}
	r.book.admitted.Store(fits)
	r.book.weighing.isWeightless.Store(!hasWeights(heaviest))
	r.noteSeats(roll, list, open.contests())
	return nil
}

// Replace withdraws a lost link, and [StandingRoll.Link] then gives a new one. A ballot that was counted stays counted.
// For a new weight, call this, then give [StandingRoll.Enlarge] the new list, and then make the link. For a new group, use [StandingRoll.Move].
func (r *StandingRoll) Replace(ctx context.Context, place uint32) error {
	return r.change(ctx, edit{plan: func(roll *organising.VoterRoll, _ openPolls) (*api.ChangeRoll, error) {
		member, err := r.memberAt(roll, place)
		if err != nil {
			return nil, err
		}
		member.Generation = renewed(member.Generation)
		return &api.ChangeRoll{Generations: []*api.Generation{member}}, nil
	}})
}

// Revoke withdraws a member's link for good. If they have voted in an open poll in which others have
// gained weight, theirs could vote twice: the [Reason] is then AlreadyVoted, and nothing changes.
func (r *StandingRoll) Revoke(ctx context.Context, place uint32) error {
	err := r.change(ctx, edit{plan: func(roll *organising.VoterRoll, open openPolls) (*api.ChangeRoll, error) {
		if roll.Generations[r.PublicNumber(place)] == organising.Withdrawn {
			return nil, nil
		}
		member, err := r.memberAt(roll, place)
		if err != nil {
			return nil, err
		}
		member.Generation = organising.Withdrawn
		guarded, err := r.guardOfLeaver(ctx, roll, open, member.Serial)
		return &api.ChangeRoll{Generations: []*api.Generation{member}, UnlessVotedIn: guarded}, err
	}})
	if api.ReasonOf(err) == api.Reason_REASON_ALREADY_VOTED {
		return fmt.Errorf("%w, in which others may have gained weight, so theirs could vote twice: revoke them after its close, and until then Replace ends their link", err)
	}
	return err
}

// following calls write with the roll as it is, and again whenever another writer has come first.
func (r *StandingRoll) following(ctx context.Context, write func(*organising.VoterRoll) error) error {
	if err := r.book.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.book.turn.Release(1)
	r.network.client().LookForGateways(ctx)
	for stale := error(nil); ; {
		last := r.book.known()
		roll, err := r.network.organiser.UpdateRoll(ctx, last)
		if err != nil {
			return err
		}
		if r.book.advance(last, roll); stale != nil && last.Revision == roll.Revision {
			return stale
		}
		if stale = write(roll); api.ReasonOf(stale) != api.Reason_REASON_STALE {
			return stale
		}
	}
}

// Price is [Network.Price] for [StandingRoll.Create].
func (r *StandingRoll) Price(ctx context.Context, poll Poll) (price uint64, err error) {
	err = r.following(ctx, func(roll *organising.VoterRoll) error {
		spec, err := r.specOf(roll, poll)
		if err != nil {
			return err
		}
		quote, err := r.network.organiser.QuoteOnRoll(ctx, roll, spec)
		if err == nil {
			price = quote.Total()
		}
		return err
	})
	return price, err
}

// Create is [Network.Create] for a poll of this roll. Its Voters are the whole list. It counts weights, and gives
// results by group, only if they have them.
func (r *StandingRoll) Create(ctx context.Context, poll Poll) (number uint64, err error) {
	err = r.following(ctx, func(roll *organising.VoterRoll) error {
		spec, err := r.specOf(roll, poll)
		if err != nil {
			return err
		}
		if err := r.forgetClosed(ctx); err != nil {
			return err
		}
		number, err = r.network.organiser.RequestDescribedOnRoll(ctx, r.payer, r.registrar, roll, spec, poll.details(spec, nil))
		if _, isUnsettled := errors.AsType[*UnsettledError](err); err == nil || isUnsettled {
			r.book.admitted.Store(r.book.admitted.Load().with(poll.Voters, spec))
			r.book.weighing.notePoll(poll.Voters)
			r.book.stakes.noteLaunch(roll.Revision, spec, poll.Voters)
		}
		return err
	})
	return number, err
}

func (r *StandingRoll) specOf(roll *organising.VoterRoll, poll Poll) (_ *api.JobSpec, err error) {
	if poll.Voters, err = r.presentNow(roll, poll.Voters); err != nil {
		return nil, err
	}
	return r.specFor(roll, poll, !hasWeights(poll.Voters))
}

func (r *StandingRoll) presentNow(roll *organising.VoterRoll, list []Voter) ([]Voter, error) {
	if len(list) != int(roll.Size) {
		return nil, fmt.Errorf("a poll of roll %d needs all its %d places as Voters", roll.Id, roll.Size)
	}
	return r.present(roll, roll.Revision, list), nil
}

// specFor is given a poll whose Voters are just those who may vote in it.
func (r *StandingRoll) specFor(roll *organising.VoterRoll, poll Poll, unweighted bool) (*api.JobSpec, error) {
	if poll.Breakdowns = nil; poll.WeightDecimals > 0 {
		return nil, errors.New("weights on a standing roll have no decimals")
	}
	spec := poll.specWith(r.registrar, organising.StandingSpare(uint32(len(poll.Voters)), roll.Size))
	spec.Groups, spec.GroupMinimum, spec.CellMinimum = nil, 0, 0
	if len(roll.Breakdowns) > 0 && slices.ContainsFunc(poll.Voters, func(v Voter) bool { return v.Group != "" }) {
		groupedAs(roll, spec).GroupMinimum, spec.CellMinimum = poll.GroupMinimum, poll.CellMinimum
	}
	spec.Unweighted = unweighted
	return spec, r.network.check(poll, spec)
}

// present leaves out those who had been revoked by a revision.
func (r *StandingRoll) present(roll *organising.VoterRoll, revision uint64, list []Voter) (voters []Voter) {
	for place, voter := range list {
		if !roll.HadLeftBy(revision, r.PublicNumber(uint32(place))) {
			voters = append(voters, voter)
		}
	}
	return voters
}

// groupedAs has a spec give results by all of a roll's breakdowns.
func groupedAs(roll *organising.VoterRoll, spec *api.JobSpec) *api.JobSpec {
	spec.Breakdowns = roll.Breakdowns
	for i := range roll.Breakdowns {
		spec.UsedBreakdowns = append(spec.UsedBreakdowns, uint32(i))
	}
	return spec
}
