package liar

import (
	"context"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// A workWindow is the WorkService of the box inside a liar. Members send it what they used to send
// the replica, so a lie is shown such a call as the replica's own, and holds on both ways.
type workWindow struct {
	apiconnect.WorkServiceClient
	lies *lies
}

func (w workWindow) Carry(ctx context.Context, request *api.CarryRequest, stream *connect.ServerStream[api.CarryResponse]) error {
	if lie := w.lies.toCallers.Load(); lie != nil && request.Write != nil {
		submit := &api.SubmitRequest{Write: request.Write, Attachment: request.Attachment}
		passed := false
		err := (*lie)(ctx, submit, func() (any, error) {
			passed = true
			return nil, w.passOn(ctx, request, stream)
		})
		if passed || err != nil {
			return err
		}
	}
	return w.passOn(ctx, request, stream)
}

func (w workWindow) passOn(ctx context.Context, request *api.CarryRequest, stream *connect.ServerStream[api.CarryResponse]) error {
	truth, err := w.WorkServiceClient.Carry(ctx, request)
	if err != nil {
		return err
	}
	defer truth.Close()
	for truth.Receive() {
		if err := stream.Send(truth.Msg()); err != nil {
			return err
		}
	}
	return rpc.Refusal(truth.Err())
}

// asOfReplica returns the request or response for slices that a box's has in it, or else the message itself.
func asOfReplica(message any) any {
	if request, ok := message.(*api.ReadWorkRequest); ok && request.GetSlices() != nil {
		return request.GetSlices()
	}
	if response, ok := message.(*api.ReadWorkResponse); ok && response.GetSlices() != nil {
		return response.GetSlices()
	}
	return message
}
