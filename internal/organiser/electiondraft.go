package organiser

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
)

// An election has a row among the polls, as a standing roll has. Its draft has all the contests, and its mail is the only
// mail. From the launch on each contest has a row too, which is followed, saved and audited like any poll's. The
// election's record and turnout are then made from theirs, in electionfollow.go, and never from the network.

func newElection(written plan.Poll) *Poll {
	p := newPoll(written)
	p.IsElection = true
	return p
}

// NewElection returns the id of an election's draft. With it comes the draft of a standing roll, which its launch makes.
func (d *Desk) NewElection(written plan.Poll) (string, error) {
	p, front := newElection(written), newRoll(newID(), plan.Poll{})
	front.ForElection = p.ID
	d.newDrafts.Store(p.ID, nil)
	d.newDrafts.Store(front.ID, nil)
	return p.ID, d.db.Transact(func(tx *store.Tables) error {
		if err := tx.Polls.Put(front); err != nil {
			return err
		}
		p.Roll = front.Roll
		return tx.Polls.Put(p)
	})
}

// NewElectionOn is [Desk.NewElection] for a standing roll that exists.
func (d *Desk) NewElectionOn(front string, written plan.Poll) (string, error) {
	return d.addDraftOn(front, newElection(written))
}

// frontOf returns the row of an election's roll. One that is yet to be made is named after the election.
func (d *Desk) frontOf(p *Poll) (*Poll, error) {
	front, err := d.db.Polls.Get(p.Standing.Front)
	if err == nil && front.Stage() == Draft {
		front.Plan.Title = strings.TrimSpace(p.Plan.Title + " (members)")
		front.Plan.Organiser, front.Plan.Contact = p.Plan.Organiser, p.Plan.Contact
		front.Plan.Committee, front.Plan.Unlisted = p.Plan.Committee, p.Plan.Unlisted
	}
	return front, err
}

// wholeElectorate goes by the imported file until the roll is made.
func (d *Desk) wholeElectorate(front *Poll, anyKey ed25519.PrivateKey) (whole plan.Electorate, _ error) {
	switch stage := front.Stage(); {
	case stage == Voting:
		return d.electorate(front.ID)
	case stage == Failed:
		return whole, Problem("The network was reset, which ended this election's roll. Duplicate the roll, and write the election on the copy.")
	case stage != Draft:
		return whole, Problem("The roll of members is being made. Try again in a moment.")
	case front.Reading.File == "":
		return whole, Problem("The election has no members yet. Import a file of them.")
	}
	_, members, err := firstMembers(d.db.Tables, front)
	if err != nil {
		return whole, err
	}
	var columns []string
	for _, breakdown := range members.Groups {
		columns = append(columns, breakdown.Name)
	}
	if err := plan.CheckGroups(members.Groups, columns); err != nil {
		return whole, problemf("%s Under Members, merge the groups that no contest tells apart, or choose fewer columns.", sentence(InOurWords(err.Error())))
	}
	write, crowds, err := RollToMake(anyKey, members)
	whole.Roll = &api.VoterRoll{Id: election.UnmadeRoll, Registrar: write.Registrar, Size: write.Size, Breakdowns: write.Breakdowns}
	whole.Crowds, whole.Decimals = crowds, members.Decimals
	return whole, err
}

// Constituencies has what a draft's contests can be limited by.
type Constituencies struct {
	Members uint32   `json:"members"`
	Columns []Column `json:"columns"`
	// Weighted says that the members' weights are not all one.
	Weighted bool `json:"weighted"`
}

// A Column is one breakdown of a roll.
type Column struct {
	Name   string    `json:"name"`
	Groups []Turnout `json:"groups"`
}

// Constituencies refuses an election whose members are not settled yet.
func (d *Desk) Constituencies(id string) (*Constituencies, error) {
	p, err := d.getElection(id)
	if err != nil {
		return nil, err
	}
	_, key, err := d.account()
	front, unread := d.frontOf(p)
	if err := cmp.Or(err, unread); err != nil {
		return nil, err
	}
	whole, err := d.wholeElectorate(front, key)
	if whole.Roll == nil {
		return nil, err
	}
	size := whole.Crowds.Size()
	all := &Constituencies{Members: size.Voters, Columns: []Column{}, Weighted: size.Weight != uint64(size.Voters)}
	for at, breakdown := range whole.Roll.Breakdowns {
		column := Column{Name: breakdown.Name}
		for group, name := range breakdown.Groups {
			only := &api.Electorate{Limits: []*api.Electorate_Limit{{Breakdown: uint32(at), Groups: []uint32{uint32(group)}}}}
			members := roll.Admitted(whole.Crowds, &api.JobSpec{Breakdowns: whole.Roll.Breakdowns, Electorate: only}).Size()
			column.Groups = append(column.Groups, Turnout{Group: name, Voters: int(members.Voters)})
		}
		all.Columns = append(all.Columns, column)
	}
	return all, nil
}

func (d *Desk) getElection(id string) (*Poll, error) {
	p, err := d.db.Polls.Get(id)
	if err == nil && !p.IsElection {
		return nil, Problem("This is not an election.")
	}
	return p, err
}

// contestPlans refuses a draft that is not filled in.
func contestPlans(written plan.Poll) (*plan.Election, error) {
	e := written.Election()
	if _, err := plan.ParseTime(written.Closes, time.Now()); err != nil {
		return nil, Problem("Choose when voting closes.")
	}
	for i, contest := range e.Contests {
		if strings.TrimSpace(contest.Poll.Title) == "" {
			return nil, problemf("Contest %d has no title yet.", i+1)
		}
		if err := checkWritten(&Poll{Public: store.Public{Plan: contest.Poll}}); err != nil {
			return nil, inContest(contest.Poll.Title, err)
		}
		for column, groups := range contest.For {
			if len(groups) == 0 {
				return nil, inContest(contest.Poll.Title, problemf("Choose at least one group of “%s”, or open it to all.", column))
			}
		}
	}
	return e, nil
}

func inContest(title string, err error) error { return problemf("“%s”: %s", title, Explain(err)) }

// draftElection returns the contests' requests, with their times counted from now. It asks no gateway.
func (d *Desk) draftElection(p *Poll, g *client.Genesis, anyKey ed25519.PrivateKey, now time.Time) (*election.Draft, error) {
	front, err := d.frontOf(p)
	if err != nil {
		return nil, err
	}
	written := p.Plan
	written.VotesMayShow = written.VotesMayShow || front.Plan.VotesMayShow
	contests, err := contestPlans(written)
	if err != nil {
		return nil, err
	}
	whole, err := d.wholeElectorate(front, anyKey)
	if err != nil {
		return nil, err
	}
	draft, err := contests.Draft(whole, nil, now)
	if fault, ok := errors.AsType[plan.ContestError](err); ok {
		words := inPlainWords(fault.Err.Error())
		if errors.Is(err, plan.ErrRankedWeights) {
			words += " In that contest, tick “Count each member once”."
		}
		return nil, inContest(fault.Contest.Poll.Title, Problem(words))
	} else if err != nil {
		return nil, Problem(sentence(err.Error()))
	}
	for _, r := range draft.Requests {
		if err := plan.CheckSize(g.Profile, organising.WithDefaults(g, r.Spec)); err != nil {
			return nil, inContest(r.Spec.Title, err)
		}
	}
	return draft, nil
}

// A ContestReview is what to know of one contest before the launch.
type ContestReview struct {
	Title      string      `json:"title"`
	For        string      `json:"for"`
	Voters     uint32      `json:"voters"`
	MinBallots uint32      `json:"min_ballots"`
	Terms      []plan.Term `json:"terms"`
	Price      uint64      `json:"price"`
}

func (d *Desk) reviewElection(ctx context.Context, c *client.Client, key ed25519.PrivateKey, p *Poll) (*Review, error) {
	draft, err := d.draftElection(p, c.Genesis(), key, time.Now())
	if err != nil {
		return nil, err
	}
	if !draft.Closes().After(time.Now()) {
		return nil, Problem("The closing time has passed. Choose a later one.")
	}
	if len(draft.Slips) > 0 {
		return nil, problemf("%s Correct those members, or add their group to a contest. If they are meant to have none, tick “Some groups have no contest of their own” under Contests.", sentence(strings.Join(draft.Slips, "; ")))
	}
	quotes, err := draft.Quote(ctx, organising.New(c))
	if err != nil {
		return nil, explainContests(err, "")
	}
	forRoll, err := d.PriceOfMarks(ctx, p.ID)
	if err == nil && p.Standing.Number == 0 {
		var settings client.Settings
		settings, err = c.Settings(ctx)
		forRoll = price.NewRoll(settings.Settings, 0)
	}
	if err != nil {
		return nil, err
	}
	sum, first := quotes.Sum(), quotes[0].Spec
	review := &Review{
		ClosesMs: first.ClosesMs, OpensMs: first.OpensMs, Refundable: sum.Fee, Odds: plan.Odds(first, quotes[0].Keepers),
		Price: min(sum.Total(), max(sum.LeastTotal(), maxPageNumber)) + forRoll, LeastPrice: sum.LeastTotal() + forRoll,
	}
	review.EarliestCloseMs, review.LatestCloseMs = first.CloseRange()
	for _, warning := range draft.Warnings() {
		review.Warnings = append(review.Warnings, sentence(warning))
	}
	review.Warnings = append(review.Warnings, untranslated(p.Plan, draft.Texts())...)
	for i, quote := range quotes {
		spec, voters := quote.Spec, draft.Requests[i].Voters
		forecasts, err := plan.Forecast(spec, nil, draft.Requests[i].Crowds)
		if err != nil {
			return nil, inContest(spec.Title, err)
		}
		terms := append(plan.Terms(spec, draft.Requests[i].Details, voters), plan.ForecastTerms(spec, forecasts)...)
		review.Voters = max(review.Voters, voters.Voters)
		review.Contests = append(review.Contests, ContestReview{spec.Title, plan.DescribeElectorate(spec), voters.Voters, spec.MinBallots, terms, quote.Total()})
		if !spec.Unweighted && voters.Weight != uint64(voters.Voters) && spec.VotesMayShow {
			review.Distinctive++
		}
		if slices.ContainsFunc(spec.Questions, func(q *api.Question) bool { return q.Kind == api.Question_KIND_STV }) {
			review.Odds = plan.Odds(spec, quote.Keepers)
		}
	}
	_, warning, err := d.Outbox.Forecast(int(review.Voters), draft.Closes())
	if warning != "" {
		review.Warnings = append(review.Warnings, warning)
	}
	return review, err
}

// explainContests names those that something failed for. What became of the others comes last.
func explainContests(err error, ofTheOthers string) error {
	const mostShown = 3
	partial, ok := errors.AsType[*election.PartialError](err)
	if !ok {
		return err
	}
	var failures []string
	for i, err := range partial.Errors {
		if err != nil {
			failures = append(failures, inContest(partial.Contests[i].Title, err).Error())
		}
	}
	if more := len(failures) - mostShown; more > 0 {
		failures = append(failures[:mostShown], fmt.Sprintf("So it is with %d more.", more))
	}
	return Problem(strings.TrimSpace(strings.Join(append(failures, ofTheOthers), " ")))
}

// PreviewContest is [Desk.Preview] for one contest of an election, by its place from 0.
func (d *Desk) PreviewContest(id string, place int) (*api.JobSpec, *api.Details, error) {
	c, err := d.connect()
	p, unread := d.getElection(id)
	if err := cmp.Or(err, unread); err != nil {
		return nil, nil, err
	}
	if place < 0 || place >= len(p.Plan.Contests) {
		return nil, nil, Problem("The election has no such contest.")
	}
	contest := &Poll{Public: store.Public{Plan: p.Plan.Election().Contests[place].Poll}}
	spec, err := requestOf(contest, c.Genesis(), plan.Poll.Preview)
	if err != nil {
		return nil, nil, err
	}
	return spec, contest.Plan.Details(spec), nil
}
