package client_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// A lie replaces a gateway's handling of one call. That of "cast" is for stubs too.
type lie struct {
	call  string
	serve func(w http.ResponseWriter, r *http.Request, honest http.Handler)
}

// liar starts a gateway that is honest but for some lies. It returns its URL,
// and the number of lies that it has told.
func (w *world) liar(t *testing.T, lies ...lie) (string, *atomic.Int64) {
	honest := httputil.NewSingleHostReverseProxy(must(url.Parse(w.honest)))
	honest.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	told := new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Body = io.NopCloser(bytes.NewReader(first(io.ReadAll(r.Body))))
		for _, lie := range lies {
			if call := path.Base(r.URL.Path); lie.call == call || (lie.call == "cast" && call == "stub") {
				told.Add(1)
				lie.serve(w, r, honest)
				return
			}
		}
		honest.ServeHTTP(w, r)
	}))
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server.URL, told
}

func first[T any](value T, _ error) T { return value }

func reply(w http.ResponseWriter, message proto.Message) {
	w.Header().Set("Content-Type", "application/proto")
	w.Write(must(proto.Marshal(message)))
}

// alters changes the honest answer to a call.
func alters[T any, M interface {
	*T
	proto.Message
}](call string, change func(M)) lie {
	return lie{call, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		recorded, message := httptest.NewRecorder(), M(new(T))
		honest.ServeHTTP(recorded, r)
		if recorded.Code != http.StatusOK || proto.Unmarshal(recorded.Body.Bytes(), message) != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		change(message)
		reply(w, message)
	}}
}

// invents answers a call without passing it on.
func invents(call string, message proto.Message) lie {
	return lie{call, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { reply(w, message) }}
}

func refuses(call string, reason api.Reason) lie {
	return answersWith(call, api.Refuse(reason, "so I say"))
}

func answersWith(call string, refusal *api.Refusal) lie {
	return lie{call, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		connect.NewErrorWriter().Write(w, r, rpc.Error(refusal))
	}}
}

func stalls(call string) lie {
	return lie{call, func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() }}
}

// swallows holds a ballot, and does no more.
var swallows = lie{"cast", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
	reply := rpc.NewReply(w, r)
	for reply.Hold(rpc.InLine, ""); r.Context().Err() == nil; time.Sleep(400 * time.Millisecond) {
		reply.Alive()
	}
}}

// losesReply passes a call on, and then breaks the connection.
func losesReply(call string) lie {
	return lie{call, func(_ http.ResponseWriter, r *http.Request, honest http.Handler) {
		honest.ServeHTTP(httptest.NewRecorder(), r)
		panic(http.ErrAbortHandler)
	}}
}

// streams keeps a watch alive with the same response, and says nothing else.
func streams(response *api.WatchJobsResponse) lie {
	return streamsAnew(func() *api.WatchJobsResponse { return response })
}

func streamsAnew(response func() *api.WatchJobsResponse) lie {
	handler := connect.NewServerStreamHandlerSimple("/", func(ctx context.Context, _ *api.WatchJobsRequest, stream *connect.ServerStream[api.WatchJobsResponse]) error {
		for ctx.Err() == nil && stream.Send(response()) == nil {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})
	return lie{"WatchJobs", func(w http.ResponseWriter, r *http.Request, _ http.Handler) { handler.ServeHTTP(w, r) }}
}

// changeEvent rewrites a proof's leaves, which spoils it.
func changeEvent(proof *api.LogProof, change func(*api.Event)) {
	for _, leaf := range proof.GetLeaves() {
		event := new(api.Event)
		must(0, proto.Unmarshal(leaf.Data, event))
		change(event)
		leaf.Data = must(proto.Marshal(event))
	}
}
