package operator_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
)

// A falseRush says that many polls are closing, and its watch shows no total.
type falseRush struct{ apiconnect.LedgerServiceClient }

func (f falseRush) WatchJobs(ctx context.Context, request *api.WatchJobsRequest, out *connect.ServerStream[api.WatchJobsResponse]) error {
	return rewriteWatch(ctx, f.LedgerServiceClient, request, out, func(response *api.WatchJobsResponse) {
		response.Rush = true
		response.Updates = slices.DeleteFunc(response.Updates, func(u *api.WatchJobsResponse_Update) bool { return u.Job.Stage > api.Stage_STAGE_VOTING })
	})
}

func (f falseRush) GetStatus(ctx context.Context, request *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	status, err := f.LedgerServiceClient.GetStatus(ctx, request)
	if err == nil {
		status.Rush = true
	}
	return status, err
}

// The members have 20 s from their first look, in which a rush allows each of them six looks that find nothing.
func TestAWatchCannotHideTotalsBehindAFalseRush(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes twelve keys")
	}
	inEdition3(t, bubble.Config{}, 0, func(t *testing.T, r *rig) {
		closes, polls := time.Now().Add(time.Minute), make([]*bubble.Poll, 12)
		for i := range polls {
			polls[i] = r.voted(time.Until(closes), func(spec *api.JobSpec) { spec.DecryptWindowMs = 40_000 })
		}
		defer r.misleadOperators(func(behind apiconnect.LedgerServiceClient) apiconnect.LedgerServiceHandler { return falseRush{behind} })()
		time.Sleep(time.Until(closes) + time.Minute)
		for _, p := range polls {
			if job := r.job(p); job.Stage != api.Stage_STAGE_COMPLETE {
				t.Errorf("poll %d ended with %v", p.ID, job.Final)
			}
		}
	})
}
