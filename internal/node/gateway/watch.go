package gateway

import (
	"context"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// WatchJobs serves a watch, and hides from its reader the failure of a replica.
func (r relay) WatchJobs(ctx context.Context, request *api.WatchJobsRequest, stream *connect.ServerStream[api.WatchJobsResponse]) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.serving, cancel)()
	if err := limit.Reserve(ctx, perWatchedID*len(request.Ids)); err != nil {
		return err
	}
	return ahead(ctx, stream.Send, func(ctx context.Context, handle func(*api.WatchJobsResponse) error) error {
		return r.watched.Watch(ctx, request, handle)
	})
}

// ahead passes a watch's responses to send, without ever keeping the watch waiting. All watches
// share a connection to the replica, so a few that were not read would fill its window and
// silence the rest. What waits here is charged to its reader, who is evicted if that is too much.
func ahead(ctx context.Context, send func(*api.WatchJobsResponse) error, watch func(context.Context, func(*api.WatchJobsResponse) error) error) error {
	var (
		mu      sync.Mutex
		waiting []*api.WatchJobsResponse
		ended   error
	)
	cost := func(response *api.WatchJobsResponse) int { return proto.Size(response) + perResponse }
	more := make(chan struct{}, 1)
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watching.Go(func() {
		defer close(more)
		ended = watch(ctx, func(response *api.WatchJobsResponse) error {
			if err := limit.Reserve(ctx, cost(response)); err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			waiting = append(waiting, response)
			sleep.Wake(more)
			return nil
		})
	})
	for range more {
		mu.Lock()
		responses := waiting
		waiting = nil
		mu.Unlock()
		for i, response := range responses {
			if err := send(response); err != nil {
				return err
			}
			limit.Unreserve(ctx, cost(response))
			responses[i] = nil
		}
	}
	return ended
}
