package ledger

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
)

// A replica whose log or database has just hung looks to a gateway like one with a long queue, and a
// gateway must not send its bundles twice to those. Only the replica can tell, so it does.

var errOutpaced = api.Refuse(api.Reason_REASON_UNAVAILABLE, "the replica's disk has fallen behind the others; ask one of them")

// unlessOutpaced serves a call that a seal or a deadline may be waiting for. If this replica falls behind,
// it sends the caller on. A bundle may be counted all the same, as after any Unavailable.
func unlessOutpaced[Request, Response any](ctx context.Context, n *node, serve func(context.Context, Request) (*Response, error), request Request) (*Response, error) {
	keeping := n.replica.KeepingPace()
	if keeping.Err() != nil {
		return nil, errOutpaced
	}
	var response *Response
	err := unlessEnded(ctx, keeping, func(ctx context.Context) (err error) {
		response, err = serve(ctx, request)
		return err
	})
	return response, err
}

// unlessEnded serves a call, and sends its caller on once keeping ends.
func unlessEnded(ctx, keeping context.Context, serve func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(keeping, cancel)()
	err := serve(ctx)
	if err != nil && keeping.Err() != nil {
		return errOutpaced
	}
	return err
}

func (p procedures) GetFates(ctx context.Context, request *api.GetFatesRequest) (*api.GetFatesResponse, error) {
	return unlessOutpaced(ctx, p.node, p.Service.GetFates, request)
}
