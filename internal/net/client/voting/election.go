package voting

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A member answers their contests by place. So their ballot always has them all, the closed ones too, and a
// poll that is part of an election is never taken for the only one: the answer might be meant for another.

// electionOf returns nil for a poll that stands alone.
func (c *Client) electionOf(ctx context.Context, job *api.Job) (*election.Election, error) {
	if !election.MayBePart(job) {
		return nil, nil
	}
	details, err := c.Details(ctx, job)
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
	e, err := c.electionOf(ctx, poll.Job)
	return e != nil && (poll.guess.cell == nil || len(e.For(*poll.guess.cell)) > 1), err
}

// A Sheet is one member's part of an election.
type Sheet struct {
	Election *election.Election
	// Contests are those that admit them, in the ballot's order. Each has its poll.
	Contests []election.Contest
}

// SheetIn returns that of the election which a poll is part of.
func (c *Client) SheetIn(ctx context.Context, pass client.Pass, poll uint64) (*Sheet, error) {
	e, err := election.Find(ctx, c.Client, poll)
	if err != nil {
		return nil, err
	}
	return sheetOf(e, pass)
}

func sheetOf(e *election.Election, pass client.Pass) (*Sheet, error) {
	if e.Roll != pass.Roll {
		return nil, api.Refuse(api.Reason_REASON_INELIGIBLE, "the pass is of roll %d, and %q is of roll %d", pass.RollID(), e.Title, e.Roll)
	}
	sheet := &Sheet{e, e.For(pass.Group)}
	if len(sheet.Contests) == 0 {
		return nil, api.Refuse(api.Reason_REASON_INELIGIBLE, "%q has no contest for this member's group", e.Title)
	}
	if at := slices.IndexFunc(sheet.Contests, isMissing); at >= 0 {
		return nil, api.Refuse(api.Reason_REASON_TOO_EARLY, "nothing was cast, since the organiser has yet to launch %q", sheet.Contests[at].Title)
	}
	return sheet, nil
}

func isMissing(contest election.Contest) bool { return contest.Job == nil }

// SheetFor returns that of the election which a pass's holder must mean: the one that all their roll's open polls
// are part of. Failing that it gives a [*ChoiceError]. Choice is that of [Client.OpenFor], or nil.
func (c *Client) SheetFor(ctx context.Context, pass client.Pass, choice *ChoiceError) (*Sheet, error) {
	if choice == nil || choice.list == nil || choice.list.oldMs != 0 || !c.AreWitnesses(choice.list.from) {
		unsealed, err := c.UnsealedOf(ctx, pass.RollID())
		if err != nil {
			return nil, err
		}
		choice = &ChoiceError{Roll: pass.RollID(), Open: begunOrAll(unsealed)}
	}
	if len(choice.Open) == 0 || slices.ContainsFunc(choice.Open, func(job *api.Job) bool { return !election.MayBePart(job) }) {
		return nil, choice
	}
	first := choice.Open[0]
	e, err := c.electionOf(ctx, first)
	if e == nil {
		return nil, cmp.Or[error](err, choice)
	}
	// No answer can be meant for a poll that would not admit it, so the details of the other constituencies are not fetched.
	own := slices.DeleteFunc(slices.Clone(choice.Open), func(job *api.Job) bool {
		return e.PlaceOf(job) >= 0 && !slices.ContainsFunc(e.For(pass.Group), func(mine election.Contest) bool { return mine.Place == e.PlaceOf(job) })
	})
	switch strangers, err := e.Gather(ctx, c.Client, own); {
	case err != nil:
		return nil, err
	case len(strangers) > 0:
		return nil, choice
	case slices.ContainsFunc(e.For(pass.Group), isMissing): // which has closed, or opens later
		return c.SheetIn(ctx, pass, first.Id)
	}
	return sheetOf(e, pass)
}

// GuessSheet needs no ledger, and so no details. It takes the open polls that admit a pass for its contests, in the order
// of their numbers. Their stubs can get tickets, but upload no ballot until the true sheet is found to be [Sheet.Like] it.
func (c *Client) GuessSheet(ctx context.Context, pass client.Pass, choice *ChoiceError) (*Sheet, error) {
	if choice == nil {
		list, err := c.agendaOf(ctx, agendaQuery{roll: pass.RollID(), orOld: true})
		if err != nil {
			return nil, err
		}
		choice = &ChoiceError{Open: begunOrAll(list.records())}
	}
	sheet := &Sheet{Election: &election.Election{Title: "Your election", Roll: pass.RollID()}}
	for _, job := range choice.Open {
		if election.MayBePart(job) && records.InElectorate(job.Spec(), pass.Group) {
			sheet.Contests = append(sheet.Contests, election.Contest{Title: job.Spec().Title, Job: job})
		}
	}
	return sheet, nil
}

// Like reports whether two sheets have the same polls, in the same order.
func (s *Sheet) Like(other *Sheet) bool {
	return slices.EqualFunc(s.Contests, other.Contests, func(a, b election.Contest) bool { return a.Job.Id == b.Job.Id })
}

// begunOrAll leaves out the polls that open later, unless there is no other.
func begunOrAll(unsealed []*api.Job) []*api.Job {
	if begun := slices.DeleteFunc(slices.Clone(unsealed), opensLater); len(begun) > 0 {
		return begun
	}
	return unsealed
}

// CheckSheetMeant is [Client.CheckMeant] and [Client.Confirmation] for answers whose first try never learnt which election was open.
func (c *Client) CheckSheetMeant(ctx context.Context, sheet *Sheet, firstTried time.Time) error {
	poll := &Poll{Job: sheet.Contests[0].Job}
	if err := c.CheckMeant(ctx, poll, firstTried); err != nil {
		return err
	}
	rivals, err := c.rivalsOf(ctx, poll)
	if err == nil {
		rivals, err = sheet.Election.Gather(ctx, c.Client, rivals)
	}
	if len(rivals) > 0 {
		return &ChoiceError{Roll: sheet.Election.Roll, Open: append([]*api.Job{poll.Job}, rivals...)}
	}
	return err
}

// CheckNoOtherSince is [Client.CheckNoneSince] for a sheet.
func (c *Client) CheckNoOtherSince(ctx context.Context, sheet *Sheet) error {
	polls := sheet.Election.Polls()
	return c.CheckNoneSince(ctx, sheet.Election.Roll, sheet.Contests[0].Job.Id, func(poll uint64) bool { return slices.Contains(polls, poll) })
}

// Split divides a list that has something for each of the sheet's questions among its contests.
func Split[T any](sheet *Sheet, answers []T) (byContest [][]T, _ error) {
	var questions int
	for _, contest := range sheet.Contests {
		questions += len(contest.Job.Spec().GetQuestions())
	}
	if len(answers) != questions {
		return nil, fmt.Errorf("%w: your ballot in %q takes an answer for each of its questions, which number %d, and there are %d", ErrInvalidAnswer, sheet.Election.Title, questions, len(answers))
	}
	for _, contest := range sheet.Contests {
		count := len(contest.Job.Spec().Questions)
		byContest, answers = append(byContest, answers[:count]), answers[count:]
	}
	return byContest, nil
}
