package gateway

// From edition 5 a poll's dealings and shares are at its boxes. The replicas can
// still give them, so they are asked for whatever the boxes do not, and have the last word on a refusal.

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

const (
	// boxPatience is how long a read at the boxes may stand still.
	boxPatience = 3 * time.Second
	// stride is how much of an answer comes between two reports of its moving.
	stride = 64 << 10
)

func (r relay) GetBlobs(ctx context.Context, request *api.GetBlobsRequest) (*api.GetBlobsResponse, error) {
	read := func(ctx context.Context, _ *api.Job, shard *boxclient.Shard) (*api.GetBlobsResponse, error) {
		blobs, err := shard.Blobs(ctx, request.Job, request.Hashes)
		return &api.GetBlobsResponse{Blobs: blobs}, err
	}
	return inTurn(ctx, func() (*api.GetBlobsResponse, error) {
		if response := fromBoxes(ctx, r.gateway, request.Job, 1, read); response != nil {
			return response, nil
		}
		return passProved(ctx, r.gateway, r.relayed.GetBlobs, request, judgeBlobs)
	})
}

// GetSlices has Q boxes, or else Q replicas, agree on the slices, by which a quick audit judges a poll's shares.
func (r relay) GetSlices(ctx context.Context, request *api.GetSlicesRequest) (*api.GetSlicesResponse, error) {
	read := func(ctx context.Context, job *api.Job, shard *boxclient.Shard) (*api.GetSlicesResponse, error) {
		return shard.Slices(ctx, job, request, r.genesis.Signers)
	}
	return inTurn(ctx, func() (*api.GetSlicesResponse, error) {
		if response := fromBoxes(ctx, r.gateway, request.Job, r.genesis.Signers, read); response != nil {
			return response, nil
		}
		return passAgreed(ctx, r.gateway, r.relayed.GetSlices, request, func(slices *api.GetSlicesResponse) string { return keyOf(slices) })
	})
}

// fromBoxes returns nil unless a poll's shard gives an answer, for which it needs so many boxes.
func fromBoxes[Response any](ctx context.Context, g *gateway, id uint64, boxes int, read func(context.Context, *api.Job, *boxclient.Shard) (*Response, error)) *Response {
	if id == 0 {
		return nil
	}
	ctx, cancel := hedge.WhileMoving(ctx, boxPatience)
	defer cancel()
	job, shard, err := g.path.ShardOf(ctx, id)
	if err != nil || !hasWorkAtBoxes(job) || g.hasOutlived(job) || shard.Health.Lacks(boxes) {
		return nil
	}
	limit.Work(ctx, (boxes-1)*limit.PerRequest)
	response, err := read(charging(ctx), job, shard)
	if err != nil {
		return nil
	}
	return response
}

func hasWorkAtBoxes(job *api.Job) bool {
	return job.Edition >= genesis.FifthEdition && job.Keyed != nil
}

// hasOutlived leaves a poll to the replicas after its retention. A box deletes in its own time.
func (g *gateway) hasOutlived(job *api.Job) bool {
	return job.Final != nil && g.ledger.Now().UnixMilli() > job.Final.TimeMs+g.genesis.RetentionMs
}

// AwaitShares implements ShareService. It passes on one box's word, which its caller checks.
func (r relay) AwaitShares(ctx context.Context, request *api.AwaitSharesRequest) (*api.AwaitSharesResponse, error) {
	ctx, cancel := hedge.WhileMoving(ctx, relayTimeout)
	defer cancel()
	defer context.AfterFunc(r.serving, cancel)()
	job, shard, err := r.path.ShardOf(ctx, request.Job)
	if err != nil {
		return nil, err
	}
	if !hasWorkAtBoxes(job) || job.Sealed == nil {
		return nil, api.Refuse(api.Reason_REASON_TOO_EARLY, "no ballot box awaits the shares of poll %d; GetJob names them, and GetBlobs has their proofs", job.Id)
	}
	return shard.AwaitShares(charging(ctx), request)
}

// charging counts what the boxes send against the caller's memory as it arrives. One who is over their share is evicted, which ends ctx.
func charging(ctx context.Context) context.Context {
	return hedge.OnMove(ctx, func() { limit.Reserve(ctx, stride) })
}
