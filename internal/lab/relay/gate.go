package relay

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const (
	// peekSize is more than a member's write takes. What follows it is passed on
	// as it arrives.
	peekSize     = 64 << 10
	answerWithin = time.Minute
)

// Gate poses as the replicas, with their keys, and passes on every call except
// those that are held. It is exported for net/rpc.
type Gate struct {
	members map[string]ed25519.PrivateKey // by public key

	mu sync.Mutex
	// steered has the jobs whose dealings or shares have ever been held.
	steered  map[uint64]bool
	holds    map[Hold]int
	waiting  map[Hold]int
	calls    map[uint64][]Call // by job
	released chan struct{}
}

func newGate() *Gate {
	return &Gate{members: map[string]ed25519.PrivateKey{}, steered: map[uint64]bool{}, holds: map[Hold]int{}, waiting: map[Hold]int{}, calls: map[uint64][]Call{}, released: make(chan struct{})}
}

// Listen starts a server for each replica, and says where.
func (g *Gate) Listen(config Config, detours *map[string]string) error {
	for _, key := range config.Members {
		g.members[string(keyfile.Public(key))] = key
	}
	for _, replica := range config.Replicas {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		(*detours)[replica.Address] = listener.Addr().String()
		go transport.Serve(context.Background(), transport.NewServer(g.handler(replica), replica.Key), listener)
	}
	return nil
}

func proxyTo(replica Replica, identity ed25519.PrivateKey) http.Handler {
	return &httputil.ReverseProxy{
		Rewrite:   func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "https", Host: replica.Address}) },
		Transport: transport.Dialer{Identity: identity}.Client(keyfile.Public(replica.Key)).Transport,
		ErrorLog:  log.New(io.Discard, "", 0),
		// A dead replica must look like one, and not like a server with an error.
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}
}

func (g *Gate) handler(replica Replica) http.Handler {
	proxy, box := proxyTo(replica, nil), g.boxHandler(replica)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/"+apiconnect.WorkServiceName+"/") {
			box.ServeHTTP(w, r)
			return
		}
		if r.URL.Path != apiconnect.LedgerServiceSubmitProcedure {
			proxy.ServeHTTP(w, r)
			return
		}
		call, ok := callOf(peek(r), 1)
		if !ok {
			proxy.ServeHTTP(w, r)
			return
		}
		defer g.note(&call)
		if !g.await(r.Context(), call.Hold) {
			return
		}
		// A member that sees its job end hangs up, and the answer would be lost.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), answerWithin)
		defer cancel()
		call.Passed = time.Now()
		proxy.ServeHTTP(recorder{w, &call}, r.WithContext(ctx))
	})
}

func peek(r *http.Request) []byte {
	start, _ := io.ReadAll(io.LimitReader(r.Body, peekSize)) // the proxy meets any error again
	r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(start), r.Body))
	return start
}

// callOf reads the start of a request that has a signed write in some field, and
// reports whether that does a member's work. The write comes before its attachment.
func callOf(start []byte, field protowire.Number) (call Call, ok bool) {
	if number, _, length := protowire.ConsumeField(start); length > 0 && number < field {
		start = start[length:]
	}
	_, _, tag := protowire.ConsumeTag(start)
	data, _ := protowire.ConsumeBytes(start[max(tag, 0):])
	var signed api.SignedWrite
	var write api.Write
	if proto.Unmarshal(data, &signed) != nil || proto.Unmarshal(signed.Write, &write) != nil {
		return call, false
	}
	call = Call{Hold: Hold{Signer: string(signed.Signer)}, Arrived: time.Now(), Share: write.GetGiveShare().GetValue()}
	switch action := write.Action.(type) {
	case *api.Write_Publish:
		call.Work, call.Job = Publishing, action.Publish.GetJob()
	case *api.Write_Deal:
		call.Work, call.Job = Dealing, action.Deal.GetJob()
	case *api.Write_GiveShare:
		call.Work, call.Job = Sharing, action.GiveShare.GetJob()
	}
	return call, call.Job != 0
}

// A recorder copies an answer into its call.
type recorder struct {
	http.ResponseWriter
	call *Call
}

func (r recorder) WriteHeader(status int) {
	r.call.Status = status
	r.ResponseWriter.WriteHeader(status)
}

func (r recorder) Write(data []byte) (int, error) {
	r.call.Answer = append(r.call.Answer, data...)
	r.ResponseWriter.Write(data) // fails if the caller has gone, which must not cut the copy short
	return len(data), nil
}

func (g *Gate) note(call *Call) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.calls[call.Job] = append(g.calls[call.Job], *call)
}

// Calls serves Relay.Calls.
func (g *Gate) Calls(job uint64, calls *[]Call) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	*calls = slices.Clone(g.calls[job])
	return nil
}

// await waits until nothing holds a call. It reports false if its caller has gone.
func (g *Gate) await(ctx context.Context, call Hold) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waiting[call]++
	defer decrement(g.waiting, call)
	for ctx.Err() == nil && g.isHeld(call) {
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

// isHeld needs g.mu held.
func (g *Gate) isHeld(call Hold) bool {
	return g.holds[call]+g.holds[Hold{Job: call.Job, Work: call.Work}] > 0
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
	g.steered[hold.Job] = g.steered[hold.Job] || hold.Work != Publishing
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
		if call.Job == job && call.Work == Publishing {
			*signers = append(*signers, call.Signer)
		}
	}
	return nil
}
