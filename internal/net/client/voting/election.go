package voting

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
)

// A member answers their contests by place. So their ballot always has them all, the closed ones too, and a
// poll that is part of an election is never taken for the only one: the answer might be meant for another.

// detailsPatience is how long the choice of a poll waits to hear whether it is part of an election. After that it is a guess.
const detailsPatience = 500 * time.Millisecond

func (c *Client) isContest(ctx context.Context, job *api.Job) (bool, error) {
	if !election.MayBePart(job) {
		return false, nil
	}
	details, err := c.Details(ctx, job)
	return details.GetElection() != nil, err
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
	if choice == nil || !choice.isSure {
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
	details, err := c.Details(ctx, first)
	if err != nil {
		return nil, err
	}
	e := election.Of(first, details)
	if e == nil {
		return nil, choice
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
