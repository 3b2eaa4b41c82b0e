package election

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A member's voter number counts once in each poll. But a pass of another group is admitted to other polls, so a
// member who voted and was then moved would vote in two constituencies. The ledger refuses the move if it is told which polls to look at.

// UnderWay has the elections of a roll that have a contest open.
type UnderWay []*Election

// FindUnderWay is given the proved records of a roll's unsealed polls. A contest that is part of no election is taken for one by itself.
func FindUnderWay(ctx context.Context, c *client.Client, unsealed []*api.Job) (all UnderWay, _ error) {
	for _, job := range unsealed {
		if slices.ContainsFunc(all, func(e *Election) bool { return slices.Contains(e.Polls(), job.Id) }) {
			continue
		}
		var e *Election
		var err error
		if MayBePart(job) {
			e, err = Find(ctx, c, job.Id)
		}
		switch _, standsAlone := errors.AsType[NoElectionError](err); {
		case err != nil && !standsAlone:
			return nil, err
		case e != nil:
			all = append(all, e)
		case job.Spec().GetElectorate() != nil:
			all = append(all, Of(job, &api.Details{Election: records.NewElection("", "", []*api.JobSpec{job.Spec()})}))
		}
	}
	return all, nil
}

// A ClosedError refuses to move a member out of a contest that has closed. The ledger can no longer tell whether they voted in it.
type ClosedError struct{ Poll uint64 }

func (e ClosedError) Error() string {
	return fmt.Sprintf("poll %d has closed, and nobody can be moved out of it while the rest of its election is open", e.Poll)
}

// Guard returns the polls that a change must name in UnlessVotedIn, if it moves a member from one cell to another.
// There are none if that leaves them with the same contests.
func (all UnderWay) Guard(from, to uint32, now time.Time) (polls []uint64, _ error) {
	for _, e := range all {
		after := records.ContestsFor(e.message, e.breakdowns, to)
		if slices.Equal(records.ContestsFor(e.message, e.breakdowns, from), after) {
			continue
		}
		for _, contest := range e.For(from) {
			switch job := contest.Job; {
			case job == nil || neverOpened(job):
			case isOpen(job, now):
				polls = append(polls, job.Id)
			case !slices.Contains(after, contest.Place):
				return nil, ClosedError{job.Id}
			}
		}
	}
	return polls, nil
}

// CountedTwice finds the moves that a registrar made without that guard. It is given each poll's counted voter numbers, in rising order.
func (e *Election) CountedTwice(counted map[uint64][]uint32) (findings []error) {
	for i, one := range e.Contests {
		for _, other := range e.Contests[:i] {
			if !e.areApart(one.Place, other.Place) {
				continue
			}
			both := slices.DeleteFunc(slices.Clone(counted[one.Job.GetId()]), func(serial uint32) bool {
				_, isInOther := slices.BinarySearch(counted[other.Job.GetId()], serial)
				return !isInOther
			})
			if len(both) > 0 {
				findings = append(findings, fmt.Errorf("%q and %q share no member, and yet both counted voter number %d, and %d more", other.Title, one.Title, both[0], len(both)-1))
			}
		}
	}
	return findings
}

// areApart reports whether no member can be in both of two contests.
func (e *Election) areApart(a, b int) bool {
	for _, one := range e.message.Contests[a].Limits {
		for _, other := range e.message.Contests[b].Limits {
			if one.Breakdown == other.Breakdown && !slices.ContainsFunc(one.Groups, func(group uint32) bool { return slices.Contains(other.Groups, group) }) {
				return true
			}
		}
	}
	return false
}
