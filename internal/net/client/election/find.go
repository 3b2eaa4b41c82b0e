package election

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A NoElectionError says that a poll stands alone.
type NoElectionError struct{ Poll uint64 }

func (e NoElectionError) Error() string {
	return fmt.Sprintf("poll %d is not part of an election", e.Poll)
}

// Find returns the election that a poll is part of, with the latest record of each contest. It needs that poll's details, and so fails after its retention.
func Find(ctx context.Context, c *client.Client, poll uint64) (*Election, error) {
	job, err := c.AnyRecord(ctx, poll)
	if err != nil {
		return nil, err
	}
	details, err := c.Details(ctx, job)
	if err != nil {
		return nil, err
	}
	if details.Election == nil {
		return nil, NoElectionError{poll}
	}
	e := blank(details.Election, job.Spec())
	// Of two gateways, since one could leave a contest out.
	listed, err := client.Ask(ctx, c, client.OfTwo(func(ctx context.Context, g *client.Gateway) ([]uint64, error) {
		return e.candidatesAt(ctx, g, job)
	}, func(a, b []uint64) []uint64 { return slices.Concat(a, b) }))
	if err != nil {
		return nil, err
	}
	listed = append(listed, poll)
	slices.Sort(listed)
	listed = slices.Compact(listed)
	jobs := make([]*api.Job, len(listed))
	all, fetching := errgroup.WithContext(ctx)
	all.SetLimit(AtOnce)
	for i, id := range listed {
		all.Go(func() (err error) {
			jobs[i], err = c.Job(fetching, id)
			return err
		})
	}
	if err := all.Wait(); err != nil {
		return nil, err
	}
	strangers, err := e.Gather(ctx, c, jobs)
	if err != nil {
		return e, err
	}
	outlived, err := e.outlivedAmong(ctx, c, strangers)
	e.PlaceOutlived(outlived)
	return e, err
}

// mostCandidates allows for contests that were asked for again, and for other elections with the same titles.
const mostCandidates = 8 * records.MaxContests

// candidatesAt goes through one gateway's list of the requester's polls, back to the first that could have been open together with this one.
func (e *Election) candidatesAt(ctx context.Context, g *client.Gateway, one *api.Job) (ids []uint64, _ error) {
	requested := one.GetRequested()
	for request := (&api.ListJobsRequest{Requester: requested.GetRequester()}); ; {
		page, err := client.PageFrom(ctx, g, request)
		if err != nil {
			return nil, err
		}
		for _, job := range page.GetJobs() {
			if job.GetRequested().GetTimeMs() < requested.GetTimeMs()-records.MaxDuration.Milliseconds() || job.GetId() < e.Roll {
				return ids, nil
			}
			if e.PlaceOf(job) >= 0 && overlap(job, one) {
				ids = append(ids, job.GetId())
			}
		}
		if len(ids) > mostCandidates {
			return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "it lists over %d polls that could be of this election", mostCandidates)
		}
		if request.Before = page.GetNext(); request.Before == 0 {
			return ids, nil
		}
	}
}

// overlap is true of any two polls of an election, since its launch ends at the first close. It spares a look at last year's, whose details may be gone.
func overlap(a, b *api.Job) bool {
	return a.GetRequested().GetTimeMs() <= b.Spec().GetClosesMs() && b.GetRequested().GetTimeMs() <= a.Spec().GetClosesMs()
}

// Gather fills in the contests that are among some proved polls, and returns those that no details show to be.
func (e *Election) Gather(ctx context.Context, c *client.Client, jobs []*api.Job) (strangers []*api.Job, _ error) {
	details := make([]*api.Details, len(jobs))
	all, fetching := errgroup.WithContext(ctx)
	all.SetLimit(AtOnce)
	for i, job := range jobs {
		if place := e.PlaceOf(job); place >= 0 && e.Contests[place].Job.GetId() == job.Id {
			details[i] = e.Contests[place].Details
		} else if place >= 0 {
			all.Go(func() (err error) {
				if details[i], err = c.Details(fetching, job); hasOutlived(c, job, err) {
					return nil
				}
				return err
			})
		}
	}
	if err := all.Wait(); err != nil {
		return nil, err
	}
	for i, job := range jobs {
		isPart, err := e.Add(job, details[i])
		if err != nil {
			return nil, err
		}
		if !isPart {
			strangers = append(strangers, job)
		}
	}
	return strangers, nil
}

// Add takes a poll if its details make it a contest of this election. One that never opened gives way to
// another. It refuses two for one contest, since whoever chose between them would choose the result.
func (e *Election) Add(job *api.Job, details *api.Details) (isPart bool, _ error) {
	if e.PlaceOf(job) < 0 || !proto.Equal(details.GetElection(), e.message) {
		return false, nil
	}
	switch contest := &e.Contests[details.Contest]; {
	case cmp.Or(contest.Job, job).Id == job.Id || neverOpened(contest.Job):
		contest.Job, contest.Details = job, details
	case !neverOpened(job):
		return true, fmt.Errorf("the election has two polls for %q, %d and %d", contest.Title, contest.Job.Id, job.Id)
	}
	return true, nil
}
