package gateway

// An observer who has a poll's record is served from the log that this gateway follows, and from the poll's boxes.
// Whenever those cannot answer, the replicas are asked as for anybody else.

import (
	"cmp"
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/gateway/news"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// catchUpWait is how long a caller waits for this gateway to read a leaf that another has shown. It is less than a client's patience.
const catchUpWait = 750 * time.Millisecond

func (g *gateway) watchNews(ctx context.Context, request *api.WatchJobsRequest, send func(*api.WatchJobsResponse) error) error {
	keepalive, err := rpc.CheckWatch(request)
	if err := cmp.Or(err, g.path.Ready(), limit.Reserve(ctx, news.MostSent)); err != nil {
		return err
	}
	return g.path.News().Watch(ctx, request.Ids, request.NewsFrom, keepalive, func(news *api.LogNews) error {
		limit.Work(ctx, perResponse)
		return send(&api.WatchJobsResponse{News: news})
	})
}

// lookUpNews returns nil if the replicas must be asked.
func (g *gateway) lookUpNews(ctx context.Context, request *api.GetJobRequest) *api.GetJobResponse {
	if request.KnownLeaf == 0 || request.Id == 0 || request.WithKey || request.WithSerials || request.WithKeepers || request.WithAgreedRoll {
		return nil
	}
	waiting, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	response := &api.GetJobResponse{News: g.path.News().LookUp(waiting, request.Id, request.KnownLeaf, g.path.Known)}
	if response.News == nil {
		return nil
	}
	if request.WithTotal {
		return g.addTotal(ctx, response, g.path.Known(request.Id))
	}
	return response
}

// addTotal returns nil if a poll may have a total, and its boxes do not give it.
func (g *gateway) addTotal(ctx context.Context, response *api.GetJobResponse, record *api.Job) *api.GetJobResponse {
	switch {
	case record == nil:
		return nil
	case record.Closed == nil:
		return response
	}
	response, _ = fromBoxes(ctx, g, record.Id, 1, func(ctx context.Context, _ *api.Job, shard *boxclient.Shard) (*api.GetJobResponse, error) {
		request := &api.ReadWorkRequest{What: &api.ReadWorkRequest_TotalOf{TotalOf: record.Id}}
		return response, shard.ReadWork(ctx, record.Id, request, 1, func(_ uint32, given *api.ReadWorkResponse) (bool, error) {
			if !g.isTotal(record, given.GetTotal()) {
				return false, evidence.ErrWrongTotal
			}
			response.Total = given.GetTotal()
			return true, nil
		})
	})
	return response
}
