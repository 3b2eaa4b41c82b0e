// Package election treats several polls of one standing roll as one election. The commands and the Go library share it.
//
// The ledger knows only polls, some of which admit only some groups. What makes them an election is one message, in the
// details of each. So no write makes a whole election, and every step here can be repeated until all its polls have taken it.
//
//   - launch.go pays for a [Draft], once.
//   - nonce.go names each contest's request, for the ledger and for those who seek it.
//   - find.go gathers an election from the number of any of its polls.
//   - outlived.go places the polls whose details have gone.
//   - steer.go moves the close of all its contests.
//   - roll.go has what a change of the roll must do while one is open.
//   - paper.go adds paper ballots, once all its contests have ended.
//   - sender.go says in which of them a paper counts.
package election

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// An Election is one as the log proves it.
type Election struct {
	Title, Description string
	Roll               uint64
	// Contests are in the ballot's order.
	Contests []Contest

	message    *api.Election
	breakdowns []*api.Breakdown
}

// A Contest has no Job or Details until it has been launched.
type Contest struct {
	// Place counts from 0.
	Place   int
	Title   string
	Job     *api.Job
	Details *api.Details
	// Voters is set only by a launch.
	Voters organising.Size
	// Outlived says that its retention has ended before the others'. Its Details then have only the election and its place.
	Outlived bool
}

// IsForgotten reports whether it was cancelled, and the network has since let go of all that an archive or an audit would have of it.
func (c Contest) IsForgotten() bool {
	return c.Outlived && c.Job.GetFinal().GetFailure() == api.Failure_FAILURE_CANCELLED
}

// IsMissing reports whether it has no poll, or one that got no key. The next run of its launch would pay for it.
func (c Contest) IsMissing() bool { return c.Job == nil || neverOpened(c.Job) }

// Of returns the election that a poll's details name, with only that poll filled in. It returns nil if they name none.
func Of(job *api.Job, details *api.Details) *Election {
	if details.GetElection() == nil {
		return nil
	}
	e := blank(details.Election, job.Spec())
	e.Contests[details.Contest].Job, e.Contests[details.Contest].Details = job, details
	return e
}

func blank(message *api.Election, spec *api.JobSpec) *Election {
	e := &Election{Title: message.Title, Description: message.Description, Roll: spec.GetRoll(), message: message, breakdowns: spec.GetBreakdowns()}
	for place, contest := range message.Contests {
		e.Contests = append(e.Contests, Contest{Place: place, Title: contest.Title})
	}
	return e
}

// MayBePart reports whether a poll could be part of an election. Only its details can say that it is.
func MayBePart(job *api.Job) bool {
	return job.Spec().GetRoll() != 0 && len(job.Spec().GetDetailsHash()) > 0
}

// PlaceOf returns the place of the contest that has a poll's roll, title and limits, or -1. Another election may have one like it.
func (e *Election) PlaceOf(job *api.Job) int {
	if !MayBePart(job) || job.Spec().Roll != e.Roll {
		return -1
	}
	like := &api.Election_Contest{Title: job.Spec().Title, Limits: job.Spec().GetElectorate().GetLimits()}
	return slices.IndexFunc(e.message.Contests, func(contest *api.Election_Contest) bool { return proto.Equal(contest, like) })
}

// For returns the contests that admit a cell of the roll.
func (e *Election) For(cell uint32) (contests []Contest) {
	for _, place := range records.ContestsFor(e.message, e.breakdowns, cell) {
		contests = append(contests, e.Contests[place])
	}
	return contests
}

// Polls returns the contests' numbers, with zero for one that has not been launched.
func (e *Election) Polls() (numbers []uint64) {
	for _, contest := range e.Contests {
		numbers = append(numbers, contest.Job.GetId())
	}
	return numbers
}

// AtOnce bounds how many contests are worked on side by side.
const AtOnce = 16

// Each calls do for all the contests, so many at a time, whatever becomes of the others. Its error is a [*PartialError].
func Each(ctx context.Context, contests []Contest, atOnce int, do func(ctx context.Context, i int, contest Contest) error) error {
	partial := &PartialError{Contests: contests, Errors: make([]error, len(contests))}
	var all errgroup.Group
	all.SetLimit(atOnce)
	for i, contest := range contests {
		all.Go(func() error {
			partial.Errors[i] = do(ctx, i, contest)
			return partial.Errors[i]
		})
	}
	if all.Wait() == nil {
		return nil
	}
	return partial
}

// EachPoll is [Each] for work that needs a poll. It fails for a contest that has none.
func EachPoll(ctx context.Context, contests []Contest, atOnce int, do func(ctx context.Context, i int, job *api.Job) error) error {
	return Each(ctx, contests, atOnce, func(ctx context.Context, i int, contest Contest) error {
		if contest.Job == nil {
			return ErrNotLaunched
		}
		return do(ctx, i, contest.Job)
	})
}

// ErrNotLaunched is said of a contest that has no poll.
var ErrNotLaunched = api.Refuse(api.Reason_REASON_NOT_FOUND, "it has not been launched")

// A PartialError says that something failed for some contests. It was done for all the others.
type PartialError struct {
	Contests []Contest
	// Errors has one for each contest, which is nil if it was done.
	Errors []error
}

func (e *PartialError) Error() string {
	const mostShown = 3
	var failures []string
	for i, err := range e.Errors {
		if err != nil {
			failures = append(failures, fmt.Sprintf("%q: %v", e.Contests[i].Title, err))
		}
	}
	text := strings.Join(failures[:min(len(failures), mostShown)], "; ")
	if len(failures) > mostShown {
		text += fmt.Sprintf("; and %d more", len(failures)-mostShown)
	}
	return fmt.Sprintf("in %d of %d contests: %s", len(failures), len(e.Errors), text)
}

// Unwrap prefers an error that another try may mend, so that the caller is told to make one.
func (e *PartialError) Unwrap() (first error) {
	for _, err := range e.Errors {
		if api.ReasonOf(err).Retryable() {
			return err
		}
		if first == nil {
			first = err
		}
	}
	return first
}

// At returns the error of [Each] for its contest of this index.
func At(err error, i int) error {
	if partial, ok := err.(*PartialError); ok {
		return partial.Errors[i]
	}
	return err
}

// neverOpened reports whether a poll failed to get its key, so that nobody can have voted, and another may take its place.
func neverOpened(job *api.Job) bool {
	return job.GetStage() == api.Stage_STAGE_FAILED && job.GetKeyed() == nil && job.GetFinal().GetFailure() != api.Failure_FAILURE_CANCELLED
}
