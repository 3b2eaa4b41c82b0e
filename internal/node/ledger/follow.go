package ledger

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/node/ledger/state"
)

// followKeepalive lets a follower miss two before a second has passed.
const followKeepalive = 300 * time.Millisecond

// runBudget holds some seconds of the busiest log, and runGrowth is about how many times its encoding a run takes in memory.
const runBudget, runGrowth = 16 << 20, 4

// runOfLog reads and proves the next leaves once for all who are level with the log. They must not be changed.
func (n *node) runOfLog(ctx context.Context, under state.Cosigned, from uint64) (*api.FollowLogResponse, error) {
	return limit.InTurn(ctx, func() (*api.FollowLogResponse, error) {
		return n.logRuns.Get(ctx, [2]uint64{from, under.Size}, func() (*api.FollowLogResponse, int, error) {
			run, err := n.state.Follow(under, from, watchChunk)
			return run, runGrowth * proto.Size(run), err
		})
	})
}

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
			response, err = n.runOfLog(ctx, latest.Cosigned, next)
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
