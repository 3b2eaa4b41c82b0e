package liar

import (
	"context"
	"crypto/ed25519"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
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
	// inLogs may change what a gateway or a box that follows the log is sent.
	inLogs atomic.Pointer[func(caller ed25519.PublicKey, news *api.FollowLogResponse)]
	// toBundles gives the verdicts on a bundle, which is then dropped.
	toBundles atomic.Pointer[func(*api.Bundle) []api.Reason]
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
		err = (*lie)(ctx, asOfReplica(request.Any()), func() (any, error) {
			response, err = next(ctx, request)
			if err != nil {
				return nil, err
			}
			return asOfReplica(response.Any()), nil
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

// serveCalls adds the liar's services, and that of the box inside it.
func (m *mask) serveCalls(mux *http.ServeMux) {
	handle := func(path string, handler http.Handler) {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, transport.Caller(r))))
		})
	}
	link, url, calling := &http.Client{Transport: m}, "https://"+m.hidden, rpc.ClientOptions()
	options := connect.WithHandlerOptions(rpc.HandlerOptions(), connect.WithInterceptors(connect.UnaryInterceptorFunc(m.lies.intercept)))
	handle(apiconnect.NewLedgerServiceHandler(window{apiconnect.NewLedgerServiceClient(link, url, calling), &m.lies}, options))
	handle(apiconnect.NewIntakeServiceHandler(intakeWindow{apiconnect.NewIntakeServiceClient(link, url, calling), &m.lies}, options))
	handle(apiconnect.NewBoxServiceHandler(apiconnect.NewBoxServiceClient(link, url, calling), options))
	handle(apiconnect.NewWorkServiceHandler(workWindow{apiconnect.NewWorkServiceClient(link, url, calling), &m.lies}, options))
	hidden := &httputil.ReverseProxy{Transport: m, FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "https", m.hidden
	}}
	for _, service := range []string{apiconnect.WorkIntakeServiceName, apiconnect.ShareServiceName} {
		handle("/"+service+"/", hidden)
	}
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

// An intakeWindow is an IntakeService that passes every call on.
type intakeWindow struct {
	apiconnect.IntakeServiceClient
	lies *lies
}

func (w intakeWindow) FollowLog(ctx context.Context, request *api.FollowLogRequest, stream *connect.ServerStream[api.FollowLogResponse]) error {
	truth, err := w.IntakeServiceClient.FollowLog(ctx, request)
	if err != nil {
		return err
	}
	defer truth.Close()
	for truth.Receive() {
		if lie := w.lies.inLogs.Load(); lie != nil {
			(*lie)(ctx.Value(callerKey{}).(ed25519.PublicKey), truth.Msg())
		}
		if err := stream.Send(truth.Msg()); err != nil {
			return err
		}
	}
	return rpc.Refusal(truth.Err())
}

func (w intakeWindow) SubmitBundle(ctx context.Context, request *api.SubmitBundleRequest) (*api.SubmitBundleResponse, error) {
	if lie := w.lies.toBundles.Load(); lie != nil {
		return &api.SubmitBundleResponse{Verdicts: (*lie)(request.Bundle)}, nil
	}
	return w.IntakeServiceClient.SubmitBundle(ctx, request)
}
