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

// GetBlobs gives a poll's details from memory if it can, so that a voter needs neither the ledger nor a turn. Like the poll itself, they have no rate.
func (r relay) GetBlobs(ctx context.Context, request *api.GetBlobsRequest) (*api.GetBlobsResponse, error) {
	if len(request.Hashes) == 1 {
		if details := r.path.Details(request.Hashes[0]); details != nil {
			return &api.GetBlobsResponse{Blobs: [][]byte{details}}, nil
		}
	}
	if err := limit.Meter(ctx, r.limits.downloads, limit.Bulky); err != nil {
		return nil, err
	}
	read := func(ctx context.Context, _ *api.Job, shard *boxclient.Shard) (*api.GetBlobsResponse, error) {
		blobs, err := shard.Blobs(ctx, request.Job, request.Hashes)
		return &api.GetBlobsResponse{Blobs: blobs}, err
	}
	return inTurn(ctx, func() (*api.GetBlobsResponse, error) {
		response, unanswered := fromBoxes(ctx, r.gateway, request.Job, 1, read)
		if response != nil {
			return response, nil
		}
		response, err := passProved(ctx, r.gateway, r.relayed.GetBlobs, request, judgeBlobs)
		return response, explained(err, unanswered)
	})
}

// GetSlices has Q boxes, or else Q replicas, agree on the slices, by which a quick audit judges a poll's shares.
func (r relay) GetSlices(ctx context.Context, request *api.GetSlicesRequest) (*api.GetSlicesResponse, error) {
	read := func(ctx context.Context, job *api.Job, shard *boxclient.Shard) (*api.GetSlicesResponse, error) {
		return shard.Slices(ctx, job, request, r.genesis.Signers)
	}
	return inTurn(ctx, func() (*api.GetSlicesResponse, error) {
		response, unanswered := fromBoxes(ctx, r.gateway, request.Job, r.genesis.Signers, read)
		if response != nil {
			return response, nil
		}
		response, err := passAgreed(ctx, r.gateway, r.relayed.GetSlices, request, func(slices *api.GetSlicesResponse) string { return keyOf(slices) })
		return response, explained(err, unanswered)
	})
}

// fromBoxes returns nil unless a poll's shard gives an answer, for which it needs so many boxes. It returns the poll if they should have, and did not.
func fromBoxes[Response any](ctx context.Context, g *gateway, id uint64, boxes int, read func(context.Context, *api.Job, *boxclient.Shard) (*Response, error)) (_ *Response, unanswered *api.Job) {
	if id == 0 {
		return nil, nil
	}
	ctx, cancel := hedge.WhileMoving(ctx, boxPatience)
	defer cancel()
	job, shard, err := g.path.ShardOf(ctx, id)
	if err != nil || !hasWorkAtBoxes(job) || g.hasOutlived(job) {
		return nil, nil
	}
	if shard.Health.Lacks(boxes) {
		return nil, job
	}
	limit.Work(ctx, (boxes-1)*limit.PerRequest)
	response, err := read(charging(ctx), job, shard)
	if err != nil {
		return nil, job
	}
	return response, nil
}

// explained names the boxes as the cause, where the replicas only fail to agree on an answer.
func explained(err error, unanswered *api.Job) error {
	if unanswered == nil || api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
		return err
	}
	return api.Refuse(api.Reason_REASON_UNAVAILABLE, "the ballot boxes of shard %d keep this part of poll %d, and too few of them give it", unanswered.Requested.Shard, unanswered.Id)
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
