package ledger

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/ledger/watch"
)

const (
	defaultKeepalive = 2 * time.Second
	minKeepalive     = 200 * time.Millisecond
	maxKeepalive     = 30 * time.Second

	maxWatchedIDs = 4096
	// watchChunk is the size at which a response is sent with more to follow.
	watchChunk = 256 << 10
)

var errWatches = api.Refuse(api.Reason_REASON_OVERLOADED, "your address has too many watches")

func (n *node) WatchJobs(ctx context.Context, request *api.WatchJobsRequest, stream *connect.ServerStream[api.WatchJobsResponse]) error {
	keepalive := cmp.Or(time.Duration(request.KeepaliveMs)*time.Millisecond, defaultKeepalive)
	switch {
	case keepalive < minKeepalive || keepalive > maxKeepalive:
		return api.Refuse(api.Reason_REASON_MALFORMED, "the keepalive must be from %v to %v", minKeepalive, maxKeepalive)
	case len(request.Ids) > maxWatchedIDs:
		return api.Refuse(api.Reason_REASON_TOO_LARGE, "a watch may name at most %d jobs", maxWatchedIDs)
	}
	if err := checkOptionalKey("operator", request.Operator); err != nil {
		return err
	}
	if err := n.barrier(ctx); err != nil {
		return err
	}
	filter := watch.Filter{IDs: request.Ids, Operator: request.Operator, Detail: request.Detail}
	watcher, position, open, err := n.state.Hub().Watch(filter)
	if err != nil {
		return err
	}
	defer watcher.Close()

	s := &watchStream{node: n, request: request, stream: stream, position: position, sent: request.AfterRevision}
	if err := s.begin(filter, open); err != nil {
		return err
	}
	for {
		var updates []watch.Update
		if updates, s.position, err = watcher.Next(ctx, keepalive); err != nil {
			return err
		}
		if err := s.send(updates); err != nil {
			return err
		}
	}
}

// A watchStream is on its way to a position, and sends what that takes in chunks.
type watchStream struct {
	node    *node
	request *api.WatchJobsRequest
	stream  *connect.ServerStream[api.WatchJobsResponse]

	position watch.Position
	// sent is the revision up to which nothing is left out.
	sent   uint64
	synced bool

	chunk     []*api.WatchJobsResponse_Update
	chunkSize int
}

// begin sends the jobs that the reader has missed: the final ones from the disk,
// and then the open ones.
func (s *watchStream) begin(filter watch.Filter, open []watch.Update) error {
	after := s.request.AfterRevision
	ids := slices.Clone(filter.IDs)
	if after > 0 && (filter.All() || len(filter.Operator) > 0) {
		final, err := s.node.state.FinalBetween(after, s.position.Revision, filter.Operator)
		if err != nil {
			return err
		}
		ids = append(ids, final...)
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		record, err := s.node.state.Job(id)
		if api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND {
			continue // it may yet be requested
		} else if err != nil {
			return err
		}
		// One that became final after the position is on its way through the hub.
		if record.Stage.Final() && after < record.Revision && record.Revision <= s.position.Revision {
			if err := s.add(watch.Update{Job: record}); err != nil {
				return err
			}
		}
	}
	return s.send(slices.DeleteFunc(open, func(u watch.Update) bool { return u.Job.Revision <= after }))
}

// send sends the last updates before the position.
func (s *watchStream) send(updates []watch.Update) error {
	for _, update := range updates {
		if err := s.add(update); err != nil {
			return err
		}
	}
	s.sent, s.synced = s.position.Revision, true
	return s.flush()
}

func (s *watchStream) add(update watch.Update) error {
	if s.chunkSize >= watchChunk {
		if err := s.flush(); err != nil {
			return err
		}
	}
	message := &api.WatchJobsResponse_Update{Job: update.Job}
	if s.request.WithTotal {
		message.Total = update.Total
	}
	s.chunk = append(s.chunk, message)
	s.chunkSize += proto.Size(message)
	return nil
}

func (s *watchStream) flush() error {
	response := &api.WatchJobsResponse{
		Updates:  s.chunk,
		Revision: s.sent,
		Synced:   s.synced,
		Head:     s.position.Head,
		TimeMs:   s.node.replica.Now().UnixMilli(),
		Swamped:  s.node.lag.Swamped(),
	}
	s.chunk, s.chunkSize = nil, 0
	return s.stream.Send(response)
}
