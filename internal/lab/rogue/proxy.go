package rogue

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// A lie answers one call. It may change the request, call truth for an honest
// gateway's response, and change that. It reports whether it lied.
type lie func(ctx context.Context, request any, truth func() (any, error)) (lied bool, err error)

// A casting is the request that a lie is given for a ballot. The lie may set its receipt.
type casting struct {
	ballot  []byte
	inLine  func()
	receipt *api.Receipt
}

// A liar is a gateway that tells one lie, and is otherwise a window on an honest one.
type liar struct {
	*httptest.Server
	told atomic.Int64
}

type ledgerWindow struct{ apiconnect.LedgerServiceClient }

// WatchJobs keeps the stream alive, and never has any news.
func (ledgerWindow) WatchJobs(ctx context.Context, _ *api.WatchJobsRequest, stream *connect.ServerStream[api.WatchJobsResponse]) error {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if err := stream.Send(&api.WatchJobsResponse{Synced: true, Revision: 1 << 60}); err != nil {
			return err
		}
	}
	return nil
}

func newLiar(honestURL string, tell lie) *liar {
	l := new(liar)
	options := []connect.HandlerOption{rpc.HandlerOptions(), connect.WithInterceptors(l.intercept(tell))}
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewLedgerServiceHandler(ledgerWindow{apiconnect.NewLedgerServiceClient(http.DefaultClient, honestURL, rpc.ClientOptions())}, options...))
	mux.Handle(apiconnect.NewGatewayServiceHandler(apiconnect.NewGatewayServiceClient(http.DefaultClient, honestURL, rpc.ClientOptions()), options...))
	mux.Handle(rpc.CastPath, l.takeBallots(honestURL, tell))
	l.Server = httptest.NewServer(mux)
	return l
}

func (l *liar) intercept(tell lie) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
			lied, err := tell(ctx, request.Any(), func() (any, error) {
				if response, err = next(ctx, request); err != nil {
					return nil, err
				}
				return response.Any(), nil
			})
			if lied {
				l.told.Add(1)
			}
			if err == nil && response == nil {
				return next(ctx, request)
			}
			return response, err
		}
	}
}

func (l *liar) takeBallots(honestURL string, tell lie) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		rpc.AnswerCast(w, r, func(placed func(rpc.Place)) (*api.Receipt, error) {
			data, err := io.ReadAll(r.Body)
			if err != nil {
				return nil, err
			}
			c := &casting{ballot: data, inLine: func() { placed(rpc.InLine) }}
			truth := func() (_ any, err error) {
				c.receipt, err = rpc.Cast(r.Context(), http.DefaultClient, honestURL, data, rpc.IsCopy(r), placed)
				return c.receipt, err
			}
			lied, err := tell(r.Context(), c, truth)
			if lied {
				l.told.Add(1)
			}
			if err == nil && c.receipt == nil {
				_, err = truth()
			}
			return c.receipt, err
		})
	}
}

func (l *liar) stop() {
	l.CloseClientConnections()
	l.Close()
}

// altering is the lie that changes one type of response.
func altering[R any](change func(response R) (lied bool)) lie {
	return func(_ context.Context, _ any, truth func() (any, error)) (bool, error) {
		answer, err := truth()
		response, ok := answer.(R)
		return ok && change(response), err
	}
}

// swallowing is the lie that keeps a ballot from the network, and answers as told.
func swallowing(answer func(ctx context.Context, ballot []byte) error) lie {
	return func(ctx context.Context, request any, _ func() (any, error)) (bool, error) {
		if cast, ok := request.(*casting); ok {
			return true, answer(ctx, cast.ballot)
		}
		return false, nil
	}
}
