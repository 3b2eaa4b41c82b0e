package relay

import (
	"bytes"
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/keyfile"
	"github.com/quorumglass/quorumglass/internal/transport"
)

// maxPublishSize is more than any call to publish takes. A longer call is passed
// on as it arrives.
const maxPublishSize = 64 << 10

// Gate poses as the replicas, with their keys, and passes on every call except
// those that are held. It is exported for net/rpc.
type Gate struct {
	mu       sync.Mutex
	holds    map[Hold]int
	waiting  map[Hold]int
	released chan struct{}
}

func newGate() *Gate {
	return &Gate{holds: map[Hold]int{}, waiting: map[Hold]int{}, released: make(chan struct{})}
}

// Listen starts a server for each replica, and says where.
func (g *Gate) Listen(replicas []Replica, detours *map[string]string) error {
	for _, replica := range replicas {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		(*detours)[replica.Address] = listener.Addr().String()
		go transport.Serve(context.Background(), transport.NewServer(g.handler(replica), replica.Key), listener)
	}
	return nil
}

func (g *Gate) handler(replica Replica) http.Handler {
	proxy := &httputil.ReverseProxy{
		Rewrite:   func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "https", Host: replica.Address}) },
		Transport: transport.Dialer{}.Client(keyfile.Public(replica.Key)).Transport,
		ErrorLog:  log.New(io.Discard, "", 0),
		// A dead replica must look like one, and not like a server with an error.
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == apiconnect.LedgerServiceSubmitProcedure {
			start, _ := io.ReadAll(io.LimitReader(r.Body, maxPublishSize)) // the proxy meets any error again
			r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(start), r.Body))
			if call, ok := publishing(start); ok && !g.await(r.Context(), call) {
				return
			}
		}
		proxy.ServeHTTP(w, r)
	})
}

// publishing reports whether the body of a Submit call publishes a result.
func publishing(body []byte) (Hold, bool) {
	var request api.SubmitRequest
	var write api.Write
	if proto.Unmarshal(body, &request) != nil || proto.Unmarshal(request.GetWrite().GetWrite(), &write) != nil {
		return Hold{}, false
	}
	return Hold{write.GetPublish().GetJob(), string(request.GetWrite().GetSigner())}, write.GetPublish() != nil
}

// await waits until nothing holds a call. It reports false if its caller has gone.
func (g *Gate) await(ctx context.Context, call Hold) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waiting[call]++
	defer decrement(g.waiting, call)
	for ctx.Err() == nil && g.holds[call]+g.holds[Hold{Job: call.Job}] > 0 {
		released := g.released
		g.mu.Unlock()
		select {
		case <-released:
		case <-ctx.Done():
		}
		g.mu.Lock()
	}
	return ctx.Err() == nil
}

func decrement(counts map[Hold]int, key Hold) {
	if counts[key]--; counts[key] <= 0 {
		delete(counts, key)
	}
}

// Hold serves Relay.Hold.
func (g *Gate) Hold(hold Hold, _ *bool) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.holds[hold]++
	return nil
}

// Release serves Relay.Release.
func (g *Gate) Release(hold Hold, _ *bool) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	decrement(g.holds, hold)
	close(g.released)
	g.released = make(chan struct{})
	return nil
}

// Waiting serves Relay.Waiting.
func (g *Gate) Waiting(job uint64, signers *[]string) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	for call := range g.waiting {
		if call.Job == job {
			*signers = append(*signers, call.Signer)
		}
	}
	return nil
}
