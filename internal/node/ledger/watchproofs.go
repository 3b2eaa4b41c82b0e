package ledger

// What a watch may leave out, since its reader has it already or gets it from a box.

import (
	"context"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/watch"
)

// hasProved notes that a job is being sent, and reports whether its reader has the proof already.
func (s *watchStream) hasProved(job *api.Job) bool {
	proved := s.decrypting[job.Id] && job.Stage == api.Stage_STAGE_PUBLISHING
	delete(s.decrypting, job.Id)
	if s.request.Brief && job.Stage == api.Stage_STAGE_DECRYPTING {
		s.decrypting[job.Id] = true
	}
	return s.provedBefore(job) || proved
}

func (s *watchStream) wantsOnlyNews() bool {
	return s.request.OnlyNewLeaves && s.request.Brief && len(s.request.Operator) > 0
}

// provedBefore goes by what earlier streams have proved, when this one first sends a job. Thousands of members
// change replicas together when one dies, and each would otherwise be proved all of its polls before any news.
func (s *watchStream) provedBefore(job *api.Job) bool {
	if _, sent := s.proved[job.Id]; sent || !s.wantsOnlyNews() {
		return false
	}
	had := slices.IndexFunc(job.Leaves, func(leaf uint64) bool {
		_, has := slices.BinarySearch(s.request.ProvedLeaves, leaf)
		return !has
	})
	if had < 0 {
		had = len(job.Leaves)
	}
	s.proved[job.Id] = had
	if job.Stage == api.Stage_STAGE_VOTING && job.Sealed != nil {
		had++ // a stream that had gone on would not have told of the seal either
	}
	return had >= len(job.Leaves) && !job.Stage.Final()
}

// oldLeaves notes that a job is being proved, and returns how many of its leaves the member has had.
// At the close those are most of what it would decode, and the ones that the replica would have to read from its disk.
func (s *watchStream) oldLeaves(job *api.Job) int {
	if !s.wantsOnlyNews() {
		return 0
	}
	had := min(s.proved[job.Id], len(job.Leaves)-1)
	if s.proved[job.Id] = len(job.Leaves); job.Stage.Final() {
		delete(s.proved, job.Id)
	}
	return had
}

// isLeftToBoxes reports whether a box is to prove a job's stage. It can do so only to a member that has had all but the job's close proved.
func (s *watchStream) isLeftToBoxes(job *api.Job) bool {
	if !s.leftToBoxes || !s.node.state.Hub().ToldByBoxes(job) {
		return false
	}
	beforeSeal := len(job.Leaves)
	for _, has := range []bool{job.Sealed != nil, job.Closed != nil, job.Final != nil, job.Payment != nil} {
		if has {
			beforeSeal--
		}
	}
	return s.proved[job.Id] >= beforeSeal
}

// hint gives only a job's stage, and what its members need to take their turns.
func (s *watchStream) hint(ctx context.Context, update watch.Update) (*api.WatchJobsResponse_Update, error) {
	job := update.Job
	delete(s.decrypting, job.Id)
	// The member gives its box only a moment more, and no box can know before the leaves are cosigned.
	_, err := s.node.prover.Await(ctx, slices.Max(job.Leaves)+1)
	if !job.Stage.Final() {
		brief := &api.Job{Id: job.Id, Revision: job.Revision, Stage: job.Stage, Shares: job.Shares, Lost: job.Lost, Closed: &api.Closed{TimeMs: job.Closed.TimeMs}}
		return &api.WatchJobsResponse_Update{Job: brief, Called: update.Called}, err
	}
	delete(s.proved, job.Id)
	return &api.WatchJobsResponse_Update{Job: &api.Job{Id: job.Id, Revision: job.Revision, Stage: job.Stage}}, err
}

// withoutMilestones halves what each member must decode in a poll's busiest second.
func withoutMilestones(job *api.Job) *api.Job {
	brief := &api.Job{
		Id: job.Id, Revision: job.Revision, Stage: job.Stage, DeadlineMs: job.DeadlineMs,
		Shares: job.Shares, Turnout: job.Turnout, BatchesSigned: job.BatchesSigned,
		Anchors: job.Anchors, Lost: job.Lost, Roll: job.Roll, Holds: job.Holds, Stored: job.Stored,
	}
	if job.Keyed == nil {
		brief.Dealings = job.Dealings
	}
	return brief
}
