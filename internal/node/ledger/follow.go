package ledger

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
)

// followKeepalive lets a follower miss two before a second has passed.
const followKeepalive = 300 * time.Millisecond

// FollowLog needs no barrier: all that it sends is cosigned, and a follower finds out from the others if it lags.
func (n *node) FollowLog(ctx context.Context, request *api.FollowLogRequest, stream *connect.ServerStream[api.FollowLogResponse]) error {
	next := request.From
	_, err := lookUp(ctx, n, func() (any, bool, error) {
		if size := n.state.Summary().Head.GetSize(); next > size {
			return nil, false, api.Refuse(api.Reason_REASON_NOT_FOUND, "the log has only %d leaves", size)
		}
		return nil, true, nil
	})
	if err := cmp.Or(err, limit.Reserve(ctx, watchChunk)); err != nil {
		return err
	}
	quiet := time.NewTimer(0)
	defer quiet.Stop()
	for {
		response, latest := new(api.FollowLogResponse), n.cosigning.latest.Load()
		if latest.covers(next + 1) {
			response, err = limit.InTurn(ctx, func() (*api.FollowLogResponse, error) { return n.state.Follow(latest.Cosigned, next, watchChunk) })
		} else {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-latest.replaced:
				continue
			case <-quiet.C:
			}
		}
		if err := cmp.Or(err, n.unfit()); err != nil {
			return err
		}
		sent := len(response.Proof.GetLeaves())
		limit.Work(ctx, perMessage+perKey*sent)
		if err := stream.Send(response); err != nil {
			return err
		}
		next += uint64(sent)
		quiet.Reset(followKeepalive)
	}
}
