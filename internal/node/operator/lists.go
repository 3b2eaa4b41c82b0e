package operator

// The log cannot prove that a list is whole, so each of these is the word of Q replicas.

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	jobsPerPage = 100
	// pageTries lets a list outlast a change that falls between the replicas' answers.
	pageTries = 3
)

func agreedPage[M proto.Message](ctx context.Context, n *node, ask func(context.Context) (M, error)) (M, error) {
	for try := 1; ; try++ {
		page, err := agreed(ctx, n, ask)
		if !api.ReasonOf(err).Retryable() || try == pageTries || sleep.For(ctx, retryPause) != nil {
			return page, err
		}
	}
}

// listJobs returns what outline makes of each listed job, the newest first, unless that
// is nil.
func (n *node) listJobs(ctx context.Context, first *api.ListJobsRequest, outline func(*api.Job) *api.Job) (jobs []*api.Job, err error) {
	for before := uint64(0); ; {
		request := proto.CloneOf(first)
		request.Before, request.Limit = before, jobsPerPage
		page, err := agreedPage(ctx, n, func(ctx context.Context) (*api.ListJobsResponse, error) {
			response, err := n.ledger.ListJobs(ctx, request)
			page := &api.ListJobsResponse{Next: response.GetNext()}
			for _, job := range response.GetJobs() {
				if short := outline(job); short != nil {
					page.Jobs = append(page.Jobs, short)
				}
			}
			return page, err
		})
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, page.Jobs...)
		if page.Next == 0 || (before != 0 && page.Next >= before) {
			return jobs, nil
		}
		before = page.Next
	}
}

// versionOf outlines a job's request.
func versionOf(job *api.Job) *api.Requested {
	return &api.Requested{Spec: &api.JobSpec{Version: job.Spec().GetVersion()}}
}

// openSeats returns the open jobs that were drawn with an epoch's key, each with the hash of this member's anchor if it
// has one, and whether any of version 2 has none. Unlike a Freed leaf, it has those that were told of a loss.
func (n *node) openSeats(ctx context.Context, epoch uint64) (seats []*api.Freed_Anchored, unanchored bool, err error) {
	outline := func(job *api.Job) *api.Job {
		member := job.MemberNumber(n.public)
		if member == 0 || job.Drawn.Committee[member-1].GetKey().GetEpoch() != epoch {
			return nil
		}
		return &api.Job{Id: job.Id, Requested: versionOf(job), Anchors: []*api.Anchor{{Hash: job.AnchorOf(member)}}}
	}
	jobs, err := n.listJobs(ctx, &api.ListJobsRequest{Operator: n.public, OpenOnly: true}, outline)
	for _, job := range jobs {
		seats = append(seats, &api.Freed_Anchored{Job: job.Id, Hash: job.Anchors[0].Hash})
		unanchored = unanchored || (job.Spec().GetVersion() == 0 && len(job.Anchors[0].Hash) == 0)
	}
	return seats, unanchored, err
}

// openJobs lists the open jobs that this operator sits on.
func (n *node) openJobs(ctx context.Context) ([]*api.Job, error) {
	outline := func(job *api.Job) *api.Job { return &api.Job{Id: job.GetId()} }
	return n.listJobs(ctx, &api.ListJobsRequest{Operator: n.public, OpenOnly: true, Brief: true}, outline)
}
