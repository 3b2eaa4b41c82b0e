package operator

// The log cannot prove that a list is whole, so each of these is the word of Q replicas.

import (
	"context"
	"math/bits"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	jobsPerPage = 100
	// pageTries lets a list outlast a change that falls between the replicas' answers.
	pageTries = 3
	// longestJob bounds the time from a request to its final state.
	longestJob = records.MaxDuration + 2*records.MaxWindow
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
// is nil. It ends with the first job for which isLast holds.
func (n *node) listJobs(ctx context.Context, first *api.ListJobsRequest, outline func(*api.Job) *api.Job, isLast func(*api.Job) bool) (jobs []*api.Job, err error) {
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
		if page.Next == 0 || (before != 0 && page.Next >= before) || slices.ContainsFunc(page.Jobs, isLast) {
			return jobs, nil
		}
		before = page.Next
	}
}

// retainedJobs lists the jobs that may have ballots to keep, of those that this operator
// sat on, or else was entrusted with.
func (n *node) retainedJobs(ctx context.Context, entrusted bool) (ids []uint64, err error) {
	// No job that was requested before such a one can be within its retention.
	ancient := func(job *api.Job) bool {
		return job.Final != nil && n.passed(job.Final.TimeMs+(longestJob+n.config.Genesis.Retention()).Milliseconds())
	}
	jobs, err := n.listJobs(ctx, &api.ListJobsRequest{Operator: n.public, Entrusted: entrusted, Brief: true}, endOf, ancient)
	for _, job := range jobs {
		if !n.hasNothingToKeep(job) {
			ids = append(ids, job.Id)
		}
	}
	return ids, err
}

// endOf outlines how a job ended, if it has.
func endOf(job *api.Job) *api.Job {
	if !job.GetStage().Final() {
		return &api.Job{Id: job.GetId(), Requested: versionOf(job)}
	}
	final := &api.Final{TimeMs: job.Final.GetTimeMs(), Turnout: &api.Turnout{Batches: job.Turnout.GetBatches()}}
	return &api.Job{Id: job.Id, Stage: job.Stage, Final: final}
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
	jobs, err := n.listJobs(ctx, &api.ListJobsRequest{Operator: n.public, OpenOnly: true}, outline, func(*api.Job) bool { return false })
	for _, job := range jobs {
		seats = append(seats, &api.Freed_Anchored{Job: job.Id, Hash: job.Anchors[0].Hash})
		unanchored = unanchored || (job.Spec().GetVersion() == 0 && len(job.Anchors[0].Hash) == 0)
	}
	return seats, unanchored, err
}

// openJobs lists the open jobs that this operator sits on.
func (n *node) openJobs(ctx context.Context) ([]*api.Job, error) {
	outline := func(job *api.Job) *api.Job { return &api.Job{Id: job.GetId()} }
	return n.listJobs(ctx, &api.ListJobsRequest{Operator: n.public, OpenOnly: true, Brief: true}, outline, func(*api.Job) bool { return false })
}

// staying returns the rough stakes of the other operators that are present and not leaving.
func (n *node) staying(ctx context.Context) (stakes map[string]uint64, err error) {
	stakes = map[string]uint64{}
	for request := new(api.ListOperatorsRequest); ; {
		page, err := agreedPage(ctx, n, n.askWhoStays(request))
		if err != nil {
			return nil, err
		}
		for _, op := range page.Operators {
			stakes[string(op.Identity)] = op.Stake
		}
		if string(page.Next) <= string(request.Page) {
			delete(stakes, string(n.public))
			return stakes, nil
		}
		request = &api.ListOperatorsRequest{Page: page.Next}
	}
}

func (n *node) askWhoStays(request *api.ListOperatorsRequest) func(context.Context) (*api.ListOperatorsResponse, error) {
	return func(ctx context.Context) (*api.ListOperatorsResponse, error) {
		response, err := n.ledger.ListOperators(ctx, request)
		page := &api.ListOperatorsResponse{Next: response.GetNext()}
		for _, op := range response.GetOperators() {
			if !op.Away && op.AsideUntilMs == 0 && !op.Leaving && op.Stake > 0 {
				page.Operators = append(page.Operators, &api.Operator{Identity: op.Identity, Stake: roughly(op.Stake)})
			}
		}
		return page, err
	}
}

// roughly rounds a stake down by less than a sixteenth. Replicas answer at different moments,
// so with exact stakes, whoever raised one by a coin at a time could keep them from ever agreeing.
func roughly(stake uint64) uint64 {
	dropped := max(bits.Len64(stake)-5, 0)
	return stake >> dropped << dropped
}
