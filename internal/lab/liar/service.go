package liar

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
)

// lies is what a town's liars are doing just now. With none set they are honest.
type lies struct {
	// toCallers may change a request, and calls truth for the honest response, which it may change too.
	toCallers atomic.Pointer[func(ctx context.Context, request any, truth func() (any, error)) error]
	// toPeers reports whether a message goes on, and may change it.
	toPeers atomic.Pointer[func(link, message) bool]
	// inResponses may change the response to any other request between replicas.
	inResponses atomic.Pointer[func(link, *http.Response) error]
	// inWatches may change what an operator's watch is sent.
	inWatches atomic.Pointer[func(*api.WatchJobsResponse)]
	// watches has each operator's open watch, by its identity.
	watches sync.Map
}

// tell sets a lie until the returned function is called.
func tell[F any](slot *atomic.Pointer[F], lie F) (stop func()) {
	slot.Store(&lie)
	return func() { slot.Store(nil) }
}

func (l *lies) pass(on link, m message) bool {
	lie := l.toPeers.Load()
	return lie == nil || (*lie)(on, m)
}

func (l *lies) answerPeer(on link, r *http.Response) error {
	lie := l.inResponses.Load()
	if lie == nil {
		return nil
	}
	return (*lie)(on, r)
}

func (l *lies) intercept(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		lie := l.toCallers.Load()
		if lie == nil {
			return next(ctx, request)
		}
		err = (*lie)(ctx, request.Any(), func() (any, error) {
			response, err = next(ctx, request)
			if err != nil {
				return nil, err
			}
			return response.Any(), nil
		})
		if err == nil && response == nil {
			return next(ctx, request)
		}
		return response, err
	}
}

// announce puts updates into an operator's watch, and reports whether it has one here.
func (l *lies) announce(operator []byte, updates ...*api.WatchJobsResponse_Update) bool {
	w, open := l.watches.Load(string(operator))
	return open && w.(*watch).send(&api.WatchJobsResponse{Synced: true, Updates: updates}) == nil
}

type callerKey struct{}

// service returns the liar's LedgerService.
func (m *mask) service() (string, http.Handler) {
	behind := apiconnect.NewLedgerServiceClient(&http.Client{Transport: m}, "https://"+m.hidden, rpc.ClientOptions())
	path, handler := apiconnect.NewLedgerServiceHandler(window{behind, &m.lies},
		rpc.HandlerOptions(), connect.WithInterceptors(connect.UnaryInterceptorFunc(m.lies.intercept)))
	return path, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, transport.Caller(r))))
	})
}

// RoundTrip takes a caller's request to the process behind the mask.
func (m *mask) RoundTrip(r *http.Request) (*http.Response, error) {
	caller, _ := r.Context().Value(callerKey{}).(ed25519.PublicKey)
	return m.inward(caller).RoundTrip(r)
}

// A window is a LedgerService that passes every call on.
type window struct {
	apiconnect.LedgerServiceClient
	lies *lies
}

type watch struct {
	mu       sync.Mutex
	stream   *connect.ServerStream[api.WatchJobsResponse] // nil once it has ended
	revision uint64
}

func (w *watch) send(response *api.WatchJobsResponse) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stream == nil {
		return errNoStream
	}
	w.revision = max(w.revision, response.Revision)
	response.Revision = w.revision
	return w.stream.Send(response)
}

func (w *watch) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stream = nil
}

func (w window) WatchJobs(ctx context.Context, request *api.WatchJobsRequest, stream *connect.ServerStream[api.WatchJobsResponse]) error {
	truth, err := w.LedgerServiceClient.WatchJobs(ctx, request)
	if err != nil {
		return err
	}
	defer truth.Close()
	own := &watch{stream: stream}
	defer own.end()
	if len(request.Operator) > 0 {
		w.lies.watches.Store(string(request.Operator), own)
	}
	for truth.Receive() {
		if lie := w.lies.inWatches.Load(); lie != nil && len(request.Operator) > 0 {
			(*lie)(truth.Msg())
		}
		if err := own.send(truth.Msg()); err != nil {
			return err
		}
	}
	return rpc.Refusal(truth.Err())
}
