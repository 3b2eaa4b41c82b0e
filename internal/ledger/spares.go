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
	look := time.NewTicker(backlog.Freshness)
	defer look.Stop()
	for ; record.GetStage() == request.Stage; record = n.state.Hub().Open(request.Job).Job {
		if missing := backlog.Missing(record); missing == 0 || n.backlog.Stuck(record, n.replica.Now()) {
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
