package operator_test

import (
	"context"
	"slices"
	"sync/atomic"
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

// A lookCounter is a falseRush that counts the look-ups of polls.
type lookCounter struct {
	falseRush
	bare, proved *atomic.Int32
}

func (c lookCounter) GetJob(ctx context.Context, request *api.GetJobRequest) (*api.GetJobResponse, error) {
	map[bool]*atomic.Int32{false: c.bare, true: c.proved}[request.WithProof].Add(1)
	return c.falseRush.GetJob(ctx, request)
}

func TestLooksThatFindNothingInARushAskForNoProof(t *testing.T) {
	inEdition3(t, bubble.Config{Shards: 1}, 0, func(t *testing.T, r *rig) {
		p, bare, proved := r.voted(20*time.Second, nil), new(atomic.Int32), new(atomic.Int32)
		defer r.misleadOperators(func(behind apiconnect.LedgerServiceClient) apiconnect.LedgerServiceHandler {
			return lookCounter{falseRush{behind}, bare, proved}
		})()
		time.Sleep(time.Until(p.Closes) - time.Second)
		r.Boxes[0].Host.SetPaused(true)
		proved.Store(0)
		time.Sleep(45 * time.Second)
		if bare.Load() == 0 || proved.Load() > 0 {
			t.Errorf("while the poll had no total, members made %d looks with a proof and %d with none", proved.Load(), bare.Load())
		}
		r.Boxes[0].Host.SetPaused(false)
		r.wantCounted(p.Result())
	})
}
