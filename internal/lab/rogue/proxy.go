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

// A casting is the request that a lie is given for a ballot or a stub. The lie may set its answer.
type casting struct {
	rpc.Post
	answer *api.CastResponse
}

func (c *casting) isStub() bool { return c.Path == rpc.StubPath }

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
	mux.Handle(rpc.StubPath, l.takeBallots(honestURL, tell))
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
		data, err := io.ReadAll(r.Body)
		if err != nil || r.Method != http.MethodPost {
			return // the voter has gone, or is only probing
		}
		reply := rpc.NewReply(w, r)
		c := &casting{Post: rpc.Post{Path: r.URL.Path, Body: data, Tickets: rpc.Tickets(r), Held: reply.Hold, Alive: reply.Alive}}
		truth := func() (_ any, err error) {
			c.answer, err = c.To(r.Context(), http.DefaultClient, honestURL)
			return c.answer, err
		}
		lied, err := tell(r.Context(), c, truth)
		if lied {
			l.told.Add(1)
		}
		if err == nil && c.answer == nil {
			_, err = truth()
		}
		reply.End(c.answer, err)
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

// swallowing is the lie that keeps a ballot and its stub from the network, and answers as told.
func swallowing(answer func(ctx context.Context, cast *casting) error) lie {
	return func(ctx context.Context, request any, _ func() (any, error)) (bool, error) {
		if cast, ok := request.(*casting); ok {
			return true, answer(ctx, cast)
		}
		return false, nil
	}
}
