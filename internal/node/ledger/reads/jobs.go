package reads

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/cost"
	"github.com/quorumglass/quorumglass/internal/node/ledger/state"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

// JobAtLeast returns any record of a job that has reached the stage, or else its
// latest. No record reaches the unspecified stage, unless it is final.
func (s *Service) JobAtLeast(ctx context.Context, id uint64, stage api.Stage) (*api.Job, error) {
	return LookUp(ctx, s, func() (*api.Job, bool, error) {
		record, err := s.state.Job(id)
		reached := stage > api.Stage_STAGE_UNSPECIFIED && record.GetStage() >= stage
		return record, reached || record.GetStage().Final(), err
	})
}

func (s *Service) GetJob(ctx context.Context, request *api.GetJobRequest) (*api.GetJobResponse, error) {
	if request.WithKeepers {
		if err := s.replica.Barrier(ctx); err != nil {
			return nil, err
		}
		request.AtLeast = api.Stage_STAGE_DRAWING // any record is up to date now
	}
	record, err := s.JobAtLeast(ctx, request.Id, request.AtLeast)
	response := &api.GetJobResponse{Job: record}
	if err == nil && request.WithKeepers {
		response.Keepers, err = s.state.Keepers(request.Id)
	}
	if err == nil && request.WithProof {
		response.Proof, err = s.prover.ProveJob(ctx, record, 0)
	}
	if err == nil && request.WithProof {
		response.Notes, err = s.notesOf(ctx, record)
	}
	if err == nil && request.WithKey {
		response.Key, err = s.state.Key(record)
	}
	if err == nil && request.WithTotal {
		response.Total, err = s.blobs.Total(ctx, record)
	}
	if err == nil && request.WithSerials {
		response.Serials, err = cost.Of(ctx, cost.PerRow*int(record.Turnout.GetRows()), func() ([]byte, error) { return s.state.Serials(record) })
	}
	return response, err
}

func (s *Service) ListJobs(ctx context.Context, request *api.ListJobsRequest) (*api.ListJobsResponse, error) {
	if request.Roll != 0 {
		return page(ctx, s, func() (*api.ListJobsResponse, error) {
			return cost.OfScan(ctx, state.MostEndings, func(effort *state.Effort) (*api.ListJobsResponse, error) {
				list, err := s.state.PollsOfRoll(ctx, request.Roll, request.Cell, request.UnsealedSinceMs, effort)
				if err == nil && len(request.Challenge) == records.ChallengeSize {
					list.Jobs = outlines(list.Jobs)
					list.Words = append(list.Words, s.replica.SignPolls(request, list))
					return list, nil
				}
				return readableWhole(list), err
			})
		})
	}
	if err := CheckOptionalKey("operator", request.Operator); err != nil {
		return nil, err
	}
	if err := CheckOptionalKey("requester", request.Requester); err != nil {
		return nil, err
	}
	return page(ctx, s, func() (*api.ListJobsResponse, error) {
		return cost.OfScan(ctx, cost.LongScan, func(effort *state.Effort) (*api.ListJobsResponse, error) {
			list, err := s.state.ListJobs(request, pageLimit(request.Limit, maxJobsPage), pageBytes, effort)
			return readable(list), err
		})
	})
}

// readable ends a page before its reader would refuse it as too dense.
func readable(list *api.ListJobsResponse) *api.ListJobsResponse {
	jobs := list.GetJobs()
	count := wire.Fitting(len(jobs), func(count int) proto.Message {
		return &api.ListJobsResponse{Jobs: jobs[:count]}
	})
	if count < len(jobs) {
		list.Jobs, list.Next = jobs[:count], jobs[count].Id+1
	}
	return list
}

// readableWhole is for a list that has only one page. If that is too dense, it leaves just what a voter needs of each poll.
func readableWhole(list *api.ListJobsResponse) *api.ListJobsResponse {
	if len(readable(&api.ListJobsResponse{Jobs: list.Jobs}).Jobs) < len(list.Jobs) {
		list.Jobs = outlines(list.Jobs)
	}
	return list
}

func outlines(jobs []*api.Job) []*api.Job {
	for i, job := range jobs {
		jobs[i] = &api.Job{Id: job.Id, Stage: job.Stage}
	}
	return jobs
}

func (s *Service) ListBatches(ctx context.Context, request *api.ListBatchesRequest) (*api.ListBatchesResponse, error) {
	return page(ctx, s, func() (*api.ListBatchesResponse, error) {
		if _, err := s.state.Job(request.Job); err != nil {
			return nil, err
		}
		list, leaves, err := s.state.ListBatches(request, pageLimit(request.Limit, MaxBatchesPage), pageBytes)
		if err == nil && request.WithProof {
			list.Proof, err = s.prover.Prove(ctx, leaves...)
		}
		return list, err
	})
}

func (s *Service) GetRelease(ctx context.Context, request *api.GetReleaseRequest) (*api.GetReleaseResponse, error) {
	leaves, err := LookUp(ctx, s, func() ([]uint64, bool, error) {
		leaves, err := s.state.ReleaseLeaves(request.Job)
		return leaves, len(leaves) > 0, err
	})
	if err != nil {
		return nil, err
	}
	proof, err := s.prover.Prove(ctx, leaves...)
	return &api.GetReleaseResponse{Proof: proof}, err
}
