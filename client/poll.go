package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// A Kind says how a question is answered, and what its Min and Max are.
type Kind int

// These have the numbers of api.Question's kinds.
const (
	Pick      Kind = iota // Min to Max of the options; exactly one if both are zero
	Scale                 // a step from Min to Max for each option
	Number                // a number from Min to Max for each option
	Budget                // Min to Max points, shared out among the options
	Quadratic             // Max credits, where n votes for or against cost n²
	Ranking               // an order, counted by Schulze's method
	Borda                 // an order, counted by points
	STV                   // Min to Max of the options in order, counted by transferable vote; as many as the voter likes if Max is zero
	Motion                // for, against or abstain
)

// A Question of the kind Scale or Number may have no options, and is then answered with one value.
type Question struct {
	Text, Description string
	Kind              Kind
	Options           []string
	Min, Max          uint32
	// For, Against and Abstain are a Motion's own wording, in place of Options. It may list those only as "Yes", "No" and "Abstain".
	For, Against, Abstain string
	// Labels name a Scale's steps, from Min to Max. Labels that are numbers must be the steps' own.
	Labels []string
	// Optional lets a Scale or a Number be given [NoAnswer], and a Pick nothing.
	// It is off so that a mean is of all who voted; set it if some cannot answer. The gain of this and of the next
	// two was not measured; journal/slots-and-questions.md has what they cost.
	Optional bool
	// Variance has a Number's variance counted too.
	// It is off because it takes more slots; set it if the spread of the answers matters.
	Variance bool
	// Ties lets options of a Ranking or a Borda share a place, or be given [NoAnswer], which comes last.
	// It is off because a Ranking then takes twice the slots; set it if voters may not know every option.
	Ties bool

	// OnlyIf must all hold for a Pick, a Scale or a Number to be asked, which makes it Optional. No proof enforces that.
	OnlyIf []OnlyIf

	// Details and Costs go by option.
	Details []Detail
	Costs   []uint64
	// Pictures go by option too. Each is a PNG or a JPEG of at most 128 KiB, and is published as it is, with any metadata.
	Pictures [][]byte
	// MaxCost and Categories limit what a voter may Pick.
	MaxCost    uint64
	Categories []Category
	// Points are a Borda's for each place. The voter then ranks from Min options to as many as there are places.
	Points []uint32

	// Seats is how many options win. With Funds instead, each wins whose cost still fits, by falling total.
	Seats    uint32
	Funds    uint64
	Majority Majority
	// MajorityOf is whom that is a part of.
	MajorityOf Base
	// Meek counts an STV by Meek's rule. It is off because the Scottish rule can be checked by hand; set it if your
	// rules name it (journal/counting-rules.md).
	Meek bool
}

// A Voter's zero value has weight 1 and no group. Either every voter has a group, or none has.
type Voter struct {
	Weight uint64
	Group  string
	// MemberNo is your own number for them, and is not sent. All have one, or none. No two may differ only in case, or in zeros at the start.
	MemberNo string
}

// Cell returns the Group of a voter who is in these groups, one of each breakdown. None may have a | in its name.
func Cell(groups ...string) string { return organising.JoinCell(groups...) }

// A Poll gets a tenth more voter numbers than it has Voters, for those added later and for those whose links are revoked.
type Poll struct {
	// All of a poll's texts are public.
	Title, Description, Organiser, Contact string
	Questions                              []Question
	Voters                                 []Voter
	Closes                                 time.Time
	// Language is that of its texts, such as en. Translations need it. The Logo is like an option's picture.
	Language     string
	Translations Translations
	Logo         []byte
	// No ballot is taken before Opens. The close can be moved from EarliestClose to LatestClose, which is paid for. Left at zero,
	// the poll closes early only once everybody has voted, and can be extended by as long again, up to a week.
	Opens, EarliestClose, LatestClose time.Time
	// Changes is how often each voter may change their vote. It is off because a dishonest page could then change
	// one later; set it if voters will check their receipts after the close (journal/changing-a-vote.md).
	Changes uint32
	// Committee is how many operators share the key, of whom a majority can open the total.
	// Zero means 21 if 30 operators are present, and otherwise 11. A poll of over a week gets 31 if 45 are, and it fits.
	Committee uint32
	// MinBallots is the fewest that are ever decrypted. Zero means
	// ten, or half of a roll under 20 but at least 3, or a twentieth of one over 200 up to 100.
	MinBallots uint32
	// GroupMinimum is the fewest ballots that give a group a tally of its own. Zero means 20.
	GroupMinimum uint32
	// Breakdowns names two or more ways to group the voters. Each voter's Group is then a [Cell].
	Breakdowns []string
	// CellMinimum is the fewest ballots to which overlapping breakdowns can trace an answer. Zero means 5.
	CellMinimum uint32
	// WeightDecimals says that weights, the Quorum and the result's totals are in units of 10 to the minus this.
	WeightDecimals uint32
	// With less weight than the Quorum, the counts are published and nobody wins.
	Quorum uint64
	// Present is the weight of those who are present or represented, for a majority [OfPresent].
	Present uint64
	// TiesByLot breaks a tie that decides a place, from the network's beacon. It is off because a body's own rules
	// may say otherwise; set it if they allow a lot (journal/counting-rules.md).
	TiesByLot bool
	// Shuffle has the voting page show each voter the options in an order of their own.
	// It is off because an order often means something; set it for candidates. Not measured, and no journal entry.
	Shuffle bool
	// Unlisted leaves the poll out of the explorer's list, which does not make it secret.
	// It is off because it hides nothing from those who look; set it for a trial. Not measured, and no journal
	// entry.
	Unlisted bool
	// Locked keeps the result for [Network.PrivateResult] until [Network.Release]. It is off because voters
	// can then check no result unless the organiser lets them; set it for an embargo (journal/locked-results.md).
	Locked bool
	// VotesMayShow admits unequal weights. It is off because weights are
	// public, so the totals may show how somebody voted; set it if the poll's rules need such weights
	// (journal/safe-defaults.md).
	VotesMayShow bool
}

func (p Poll) spec(key ed25519.PrivateKey) *api.JobSpec {
	return p.specWith(key, organising.Spare(uint32(len(p.Voters))))
}

func (p Poll) specWith(key ed25519.PrivateKey, spare uint32) *api.JobSpec {
	spec := &api.JobSpec{
		Title: p.Title, Description: p.Description, Organiser: p.Organiser, Contact: p.Contact, Shuffle: p.Shuffle, Unlisted: p.Unlisted,
		Committee: p.Committee, Registrar: key.Public().(ed25519.PublicKey), VotesMayShow: p.VotesMayShow,
		ClosesMs: p.Closes.UnixMilli(), RollSize: uint32(len(p.Voters)), MinBallots: p.MinBallots, GroupMinimum: p.GroupMinimum,
		CellMinimum: p.CellMinimum, WeightDecimals: p.WeightDecimals, Quorum: p.Quorum, TiesByLot: p.TiesByLot,
		OpensMs: msOf(p.Opens), EarliestCloseMs: msOf(p.EarliestClose), Changes: p.Changes, LockKey: organising.AskForLock(p.Locked),
	}
	spec.LatestCloseMs = cmp.Or(msOf(p.LatestClose), organising.DefaultLatestClose(spec, time.Now()))
	for _, q := range p.Questions {
		spec.Questions = append(spec.Questions, q.message())
	}
	for _, v := range p.Voters {
		if v.Group != "" && !slices.Contains(spec.Groups, v.Group) {
			spec.Groups = append(spec.Groups, v.Group)
		}
	}
	room := crowdsOf(p.Voters, spec).Size().WithSpare(spare)
	spec.MaxVoters, spec.MaxWeight = room.Voters, room.Weight
	if len(p.Breakdowns) > 1 {
		organising.SetBreakdowns(spec, p.Breakdowns, spec.Groups)
		spec.Groups = nil
	}
	if len(spec.GroupNames()) < 2 {
		spec.Groups, spec.GroupMinimum, spec.CellMinimum = nil, 0, 0
	}
	return spec
}

func (p Poll) isRanked() bool {
	return slices.ContainsFunc(p.Questions, func(q Question) bool { return q.Kind == STV })
}

func msOf(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixMilli()
}

// check refuses a poll that could give votes away, or only fail. The ledger would take it, and keep the charge.
// It also names the details in the spec, since they are part of the price, and weighs its majorities.
func (n *Network) check(poll Poll, spec *api.JobSpec) error {
	for i, q := range poll.Questions {
		_, err := q.options()
		if err == nil {
			_, err = organising.Conditions(spec.Questions, i, q.OnlyIf)
		}
		if err = cmp.Or(err, organising.CheckScale(q.message())); err != nil {
			return api.Refuse(api.Reason_REASON_MALFORMED, "question %d %v", i+1, err)
		}
	}
	if err := poll.weighBases(spec); err != nil {
		return api.Refuse(api.Reason_REASON_INVALID_JOB, "%v", err)
	}
	if _, err := organising.Describe(spec, poll.details(spec, nil)); err != nil {
		return err
	}
	if poll.isRanked() && slices.ContainsFunc(poll.Voters, func(v Voter) bool { return v.weight(spec) != 1 }) {
		return api.Refuse(api.Reason_REASON_INVALID_JOB, "a poll with a transferable vote counts every ballot once, and these voters have weights")
	}
	if err := checkVoters(poll.Voters, spec, poll.VotesMayShow); err != nil {
		return err
	}
	spec = organising.WithDefaults(n.client().Genesis(), spec)
	if spec.MinBallots > spec.RollSize {
		return api.Refuse(api.Reason_REASON_INVALID_JOB, "the poll could only fail: it needs %d ballots (MinBallots), and has %d voters", spec.MinBallots, spec.RollSize)
	}
	return nil
}

func checkVoters(voters []Voter, spec *api.JobSpec, votesMayShow bool) error {
	if _, err := placesOf(voters); err != nil {
		return err
	}
	for _, v := range voters {
		if _, ok := v.cell(spec); !ok {
			return errors.New("some voters have a group, and some have none, or not one of each breakdown")
		}
	}
	if err := organising.RefuseExposed(crowdsOf(voters, spec).Exposed()); err != nil && !votesMayShow {
		return api.Refuse(api.Reason_REASON_INVALID_JOB, "%v; make them equal, or set VotesMayShow", err)
	}
	return nil
}

func crowdsOf(voters []Voter, spec *api.JobSpec) organising.Crowds {
	crowds := organising.Crowds{}
	for _, v := range voters {
		crowds[organising.Crowd{Group: v.Group, Weight: v.weight(spec)}]++
	}
	return crowds
}

func (v Voter) weight(spec *api.JobSpec) uint64 {
	return cmp.Or(v.Weight, count.Decimals(spec.GetWeightDecimals()).One())
}

// cell returns what the voter's pass has for their groups, if the poll has those.
func (v Voter) cell(spec *api.JobSpec) (cell uint32, ok bool) {
	if len(spec.GetBreakdowns()) > 1 {
		return organising.CellNumber(spec, v.Group)
	}
	groups := spec.GroupNames()
	group := slices.Index(groups, v.Group)
	return uint32(max(group, 0)), group >= 0 || len(groups) == 0
}

// Price is what [Network.Create] would now take from the account. The network's charge, which is part of it, has
// no proof: unless two gateways agree on it, it is the highest that any one gives. Only the true charge is ever taken.
func (n *Network) Price(ctx context.Context, key ed25519.PrivateKey, poll Poll) (uint64, error) {
	spec := poll.spec(key)
	if err := n.check(poll, spec); err != nil {
		return 0, err
	}
	quote, err := n.organiser.Quote(ctx, spec)
	if err != nil {
		return 0, err
	}
	return quote.Total(), nil
}

// Create pays the network's price from key's account, and returns the poll's number and a link for
// each voter, whose voter number for a [Roll] is their index. The log shows another, their [Roll.PublicNumber].
// Whoever has a link can vote with it.
//
// After an [*UnsettledError] the poll may exist all the same. After an error that comes
// with a number, it does. Either way [Network.Roll] makes its links.
func (n *Network) Create(ctx context.Context, key ed25519.PrivateKey, poll Poll) (number uint64, links []string, err error) {
	spec := poll.spec(key)
	if err := n.check(poll, spec); err != nil {
		return 0, nil, err
	}
	number, err = n.organiser.RequestAsRegistrar(ctx, key, spec, poll.details(spec, nil))
	if err != nil {
		return 0, nil, err
	}
	roll, err := n.rollAsMade(ctx, key, number)
	if err != nil {
		return number, nil, err
	}
	for i, voter := range poll.Voters {
		link, _, err := roll.Link(uint32(i), voter)
		if err != nil {
			return number, nil, err
		}
		links = append(links, link)
	}
	return number, links, nil
}
