// Package shards is a replica's way to the ballot boxes, which from edition 5 check and keep the polls' dealings and shares.
package shards

import (
	"context"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

const (
	// readsAtOnce is for each shard, so one that hangs keeps no other's readers waiting.
	readsAtOnce = 16
	// readStall is how long a reading may get no further.
	readStall = 20 * time.Second
	// sumStall is shorter, since a replica can add the dealings up itself.
	sumStall = 3 * time.Second
)

// A Link is safe for concurrent use. The job records given to it must be the ledger's own.
type Link struct {
	boxes    *boxclient.Client
	settings func() genesis.Settings
	quorum   int
	lanes    sync.Map // of *limit.Lane, by shard
}

// NewLink returns a link that follows the settings in force. It takes a quorum's word for what nothing proves.
func NewLink(boxes *boxclient.Client, settings func() genesis.Settings, quorum int) *Link {
	return &Link{boxes: boxes, settings: settings, quorum: quorum}
}

// Close drops idle connections.
func (l *Link) Close() { l.boxes.Close() }

// Shard returns one as the settings now have it.
func (l *Link) Shard(number uint32) (*boxclient.Shard, error) {
	l.boxes.SetSettings(l.settings())
	return l.boxes.Shard(number)
}

// Blobs returns some of the dealings and share proofs that the log has for a job, checked against their hashes.
func (l *Link) Blobs(ctx context.Context, job *api.Job, hashes [][]byte) ([][]byte, error) {
	return read(ctx, l, job, readStall, func(ctx context.Context, shard *boxclient.Shard) ([][]byte, error) {
		return shard.Blobs(ctx, job.Id, hashes)
	})
}

// Slices answers a good question about a keyed job.
func (l *Link) Slices(ctx context.Context, job *api.Job, request *api.GetSlicesRequest) (*api.GetSlicesResponse, error) {
	stall := sumStall
	if request.Dealt {
		stall = readStall
	}
	return read(ctx, l, job, stall, func(ctx context.Context, shard *boxclient.Shard) (*api.GetSlicesResponse, error) {
		return shard.Slices(ctx, job, request, l.quorum)
	})
}

// read asks in its caller's turn. The log says that the boxes have what is asked for, so no refusal of theirs lasts, but for its size.
func read[T any](ctx context.Context, l *Link, job *api.Job, stall time.Duration, ask func(context.Context, *boxclient.Shard) (T, error)) (answer T, err error) {
	number := job.Requested.Shard
	shard, err := l.Shard(number)
	if err != nil {
		return answer, err
	}
	ctx, cancel := hedge.WhileMoving(ctx, stall)
	defer cancel()
	lane, _ := l.lanes.LoadOrStore(number, limit.NewLane(readsAtOnce))
	leave, err := lane.(*limit.Lane).Enter(ctx)
	if err == nil {
		defer leave()
		answer, err = ask(ctx, shard)
	}
	if err != nil && api.ReasonOf(err) != api.Reason_REASON_TOO_LARGE {
		err = api.Refuse(api.Reason_REASON_UNAVAILABLE, "the ballot boxes of shard %d keep this part of poll %d, and have not given it: %v", number, job.Id, err)
	}
	return answer, err
}
