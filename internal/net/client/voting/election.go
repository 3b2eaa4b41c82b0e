package voting

// A member answers their contests by place. So their ballot always has them all, the closed ones too, and a
// poll that is part of an election is never taken for the only one: the answer might be meant for another.
//
// Gateways keep all that is asked for here in memory, so a member needs no ledger before their first stub.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// electionOf returns nil for a poll that stands alone.
func (c *Client) electionOf(ctx context.Context, known *proofs, job *api.Job) (*election.Election, error) {
	if !election.MayBePart(job) {
		return nil, nil
	}
	details, err := c.detailsOf(ctx, known, job)
	if err != nil {
		return nil, err
	}
	return election.Of(job, details), nil
}

// isPartOfABallot reports whether a guessed poll turns out to be only one of its voter's contests, or may be.
func (c *Client) isPartOfABallot(ctx context.Context, poll *Poll) (bool, error) {
	if poll.standsAlone {
		return false, nil
	}
	e, err := c.electionOf(ctx, new(proofs), poll.Job)
	return e != nil && (poll.cell == nil || len(e.For(*poll.cell)) > 1), err
}

// SheetIn returns a member's part of the election which a poll is part of.
func (c *Client) SheetIn(ctx context.Context, pass client.Pass, poll uint64) (*Sheet, error) {
	ctx, known := rpc.ForVoter(ctx, pass.RollID()), new(proofs)
	var e *election.Election
	var list agenda
	both, asking := errgroup.WithContext(ctx)
	both.Go(func() error {
		named, err := c.JobToVote(asking, poll)
		if err == nil {
			e, err = c.electionOf(asking, known, named.Record)
		}
		if err == nil && e == nil {
			err = election.NoElectionError{Poll: poll}
		}
		return err
	})
	both.Go(func() (err error) {
		list, err = c.agendaOf(asking, agendaQuery{roll: pass.RollID(), orOld: true, cell: &pass.Group, known: known})
		return err
	})
	if err := both.Wait(); err != nil {
		return nil, err
	}
	if _, err := c.gather(ctx, known, e, pass, list); err != nil {
		return nil, err
	}
	return c.completeSheet(ctx, e, pass, list, poll)
}

// SheetFor returns a member's part of the election that they must mean: the one that all the open polls which admit them
// are part of. Failing that it gives a [*ChoiceError]. Choice is that of [Client.OpenFor], or nil.
//
// Like that, it may be only a guess. Cast its ballots with [Client.SheetConfirmation].
func (c *Client) SheetFor(ctx context.Context, pass client.Pass, choice *ChoiceError) (*Sheet, error) {
	ctx = rpc.ForVoter(ctx, pass.RollID())
	choice, err := c.orAskAgain(ctx, pass, choice)
	if err != nil {
		return nil, err
	}
	if len(choice.Open) == 0 || slices.ContainsFunc(choice.Open, func(job *api.Job) bool { return !election.MayBePart(job) }) {
		return nil, choice
	}
	list, first := *choice.list, choice.Open[0]
	if !list.isOthers { // which spares a round trip, since the first's details only say which of the others' to fetch
		if err := c.fetchDetails(ctx, choice.known, choice.Open); err != nil {
			return nil, err
		}
	}
	e, err := c.electionOf(ctx, choice.known, first)
	if e == nil {
		return nil, cmp.Or[error](err, choice)
	}
	strangers, err := c.gather(ctx, choice.known, e, pass, list)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(strangers, func(job *api.Job) bool { return slices.Contains(choice.Open, job) }) {
		return nil, choice
	}
	sheet, err := c.completeSheet(ctx, e, pass, list, first.Id)
	if err == nil && (c.isDoubtful(list) || c.lacksWitness(first, &list)) {
		sheet.guess = guessFrom(list)
	}
	return sheet, err
}

// orAskAgain returns a choice that has its list.
func (c *Client) orAskAgain(ctx context.Context, pass client.Pass, choice *ChoiceError) (*ChoiceError, error) {
	if choice != nil && choice.list != nil {
		return choice, nil
	}
	return c.choiceFor(ctx, pass, new(proofs), time.Now())
}

// fetchDetails passes over those that are past their retention.
func (c *Client) fetchDetails(ctx context.Context, known *proofs, jobs []*api.Job) error {
	return sideBySide(ctx, len(jobs), func(ctx context.Context, i int) error {
		if _, err := c.detailsOf(ctx, known, jobs[i]); api.ReasonOf(err) != api.Reason_REASON_GONE {
			return err
		}
		return nil
	})
}

// gather fills in a member's contests from a list, and returns its polls that are no part of the election.
// No answer can be meant for a poll that would not admit it, so the details of the other constituencies are not fetched.
func (c *Client) gather(ctx context.Context, known *proofs, e *election.Election, pass client.Pass, list agenda) (strangers []*api.Job, _ error) {
	var own []*api.Job
	var outlived []election.Outlived
	mine := e.For(pass.Group)
	// The closed come last, since a gateway that has lost the ledger may still list one as open.
	for _, job := range append(list.records(), recordsOf(list.closed)...) {
		if place := e.PlaceOf(job); place < 0 {
			strangers = append(strangers, job)
		} else if !slices.ContainsFunc(mine, func(contest election.Contest) bool { return contest.Place == place }) {
			continue
		} else if client.Outlived(c.Genesis(), job) { // only the ledger could say that its details have gone
			outlived = append(outlived, election.Outlived{Job: job, Nonce: c.nonceIn(list, job)})
		} else {
			own = append(own, job)
		}
	}
	if err := c.fetchDetails(ctx, known, own); err != nil {
		return nil, err
	}
	for _, job := range own {
		fetched, _ := known.details.Load(job.Id)
		details, _ := fetched.(*api.Details)
		if isPart, err := e.Add(job, details); err != nil {
			return nil, err
		} else if !isPart {
			strangers = append(strangers, job)
		}
	}
	e.PlaceOutlived(outlived)
	return strangers, nil
}

// nonceIn returns the nonce of a listed poll's request. Its proof has passed already.
func (c *Client) nonceIn(list agenda, job *api.Job) []byte {
	listed := slices.Concat(list.polls, list.closed)
	proved := listed[slices.IndexFunc(listed, func(poll client.ProvenJob) bool { return poll.Record == job })]
	if events, _ := c.Evidence().Events(proved.Answer.GetProof()); len(events) > 0 && len(events[0].Signed) > 0 {
		return events[0].Signed[0].Nonce
	}
	return nil
}

// completeSheet asks the ledger only if the gateways' lists lack one of the member's contests.
// It has yet to be launched, or has closed and is listed by no gateway, as by none of version 4.0.
func (c *Client) completeSheet(ctx context.Context, e *election.Election, pass client.Pass, list agenda, poll uint64) (_ *Sheet, err error) {
	if e.Roll == pass.Roll && slices.ContainsFunc(e.For(pass.Group), isMissing) {
		if e, err = election.Find(ctx, c.Client, poll); err != nil {
			return nil, err
		}
	}
	sheet, err := sheetOf(e, pass)
	if err == nil {
		sheet.listed = slices.Concat(list.closed, list.polls)
	}
	return sheet, err
}

// GuessSheet is for gateways that lack the details, while the ledger is out. It takes the open polls that admit a pass for its contests,
// in the order of their numbers. Their stubs can get tickets, but upload no ballot until the true sheet is found to be [Sheet.Like] it.
func (c *Client) GuessSheet(ctx context.Context, pass client.Pass, choice *ChoiceError) (*Sheet, error) {
	choice, err := c.orAskAgain(rpc.ForVoter(ctx, pass.RollID()), pass, choice)
	if err != nil {
		return nil, err
	}
	sheet := &Sheet{Election: &election.Election{Title: "Your election", Roll: pass.RollID()}, listed: choice.list.polls}
	for _, job := range choice.Open {
		if election.MayBePart(job) && !choice.list.isOthers {
			sheet.Contests = append(sheet.Contests, election.Contest{Title: job.Spec().Title, Job: job})
		}
	}
	return sheet, nil
}

// begunOrAll leaves out the polls that open later, unless there is no other.
func begunOrAll(unsealed []*api.Job) []*api.Job {
	if begun := slices.DeleteFunc(slices.Clone(unsealed), opensLater); len(begun) > 0 {
		return begun
	}
	return unsealed
}
