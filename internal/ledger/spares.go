package ledger

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/ledger/backlog"
)

func (n *node) AwaitNeed(ctx context.Context, request *api.AwaitNeedRequest) (*api.AwaitNeedResponse, error) {
	record, err := n.jobAtLeast(ctx, request.Job, request.Stage)
	if err != nil {
		return nil, err
	}
	roundTrip := n.replica.Status().RoundTrip
	if record.Stage == api.Stage_STAGE_VOTING && request.Stage == record.Stage {
		missing := backlog.MissingAnchors(record)
		later := missing > 0 && !n.backlog.AdmitAnchor(record.Id, request.Member, n.replica.Now(), roundTrip)
		return &api.AwaitNeedResponse{Missing: uint32(missing), Later: later}, nil
	}
	look := time.NewTicker(backlog.Freshness)
	defer look.Stop()
	for ; record.GetStage() == request.Stage; record = n.state.Hub().Open(request.Job).Job {
		missing, now := backlog.Missing(record), n.replica.Now()
		if missing == 0 || n.backlog.Stuck(record, now) && !backlog.InTransit(record, now, roundTrip) {
			return &api.AwaitNeedResponse{Missing: uint32(missing)}, nil
		}
		select {
		case <-look.C:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return new(api.AwaitNeedResponse), nil
}

func (n *node) openJobs() (jobs []*api.Job) {
	for _, open := range n.state.Hub().AllOpen() {
		jobs = append(jobs, open.Job)
	}
	return jobs
}
