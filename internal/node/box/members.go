package box

// What a box tells its polls' members in a rush.

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/box/closing"
)

// totalPatience is how long news waits for a total that this box must fetch. The member can fetch it too.
const totalPatience = time.Second

func (s service) FollowClose(ctx context.Context, request *api.FollowCloseRequest, stream *connect.ServerStream[api.FollowCloseResponse]) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var life context.Context // of the opening whose log the listener follows
	listener, err := answer(s.box, func(o *opening) (*closing.Listener, error) {
		life = o.totals.life
		return o.closing.Listen(request.Job, callerOf(ctx).key, request.AfterLeaf, request.StandBy)
	})
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(life, cancel)() // or the wait would keep the folder open
	for {
		response := new(api.FollowCloseResponse)
		news, err := answer(s.box, func(o *opening) (closing.News, error) {
			news, err := listener.Next(ctx)
			if err == nil && request.WithTotal && !news.Ended {
				ctx, cancel := context.WithTimeout(ctx, totalPatience)
				defer cancel()
				response.Total, _ = o.holder.Total(ctx, news.Record)
			}
			return news, err
		})
		if err != nil {
			return err
		}
		if response.Proofs = news.Proofs; news.Ended {
			rpc.EndQuietly(ctx)
			return stream.Send(response)
		}
		if err := limit.Reserve(ctx, len(response.Total)); err != nil {
			return err
		}
		if err := stream.Send(response); err != nil {
			return err
		}
		limit.Unreserve(ctx, len(response.Total))
	}
}
