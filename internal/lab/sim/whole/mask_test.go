package whole

import (
	"context"
	"crypto/ed25519"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A mask makes a liar of a stock node. It stands between that node and one replica, or between a
// replica and its callers, and may change any call. It has both ends' keys, which stands for a change to the liar's own program.
type mask struct {
	*http.ServeMux
	run     *run
	replica ed25519.PrivateKey
	address string
	onward  transport.Network
	clients sync.Map // by caller
}

// serveMask answers as a replica until the listener closes. Calls that have no handler go onward as they came.
func (r *run) serveMask(listener net.Listener, replica int, onward transport.Network, lies func(*mask)) {
	identity, err := r.Replicas[replica].Identity()
	r.ok(err)
	m := &mask{ServeMux: http.NewServeMux(), run: r, replica: identity, address: r.Genesis.Replicas[replica].Address, onward: onward}
	m.HandleFunc("/", m.passOn)
	lies(m)
	server := transport.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		m.ServeHTTP(w, request.WithContext(context.WithValue(request.Context(), callerKey{}, transport.Caller(request))))
	}), identity)
	defer server.Close()
	server.ServeTLS(listener, "", "")
}

type callerKey struct{}

// clientFor returns the way onward for whoever made a call.
func (m *mask) clientFor(ctx context.Context) *http.Client {
	caller := ctx.Value(callerKey{}).(ed25519.PublicKey)
	client, known := m.clients.Load(string(caller))
	if !known {
		dialer := transport.Dialer{Network: m.onward}
		for _, node := range m.run.Nodes() {
			if identity, err := node.Identity(); err == nil && keyfile.Public(identity).Equal(caller) {
				dialer.Identity = identity
			}
		}
		client, _ = m.clients.LoadOrStore(string(caller), dialer.Client(keyfile.Public(m.replica)))
	}
	return client.(*http.Client)
}

func (m *mask) passOn(w http.ResponseWriter, r *http.Request) {
	(&httputil.ReverseProxy{
		Transport: m.clientFor(r.Context()).Transport, FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0),
		Rewrite:      func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "https", Host: m.address}) },
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}).ServeHTTP(w, r)
}

// A call makes one for real.
type call[Request, Response any] func(context.Context, *Request) (*Response, error)

// intercept has a lie answer one procedure.
func intercept[Request, Response any](m *mask, procedure string, lie func(context.Context, *Request, call[Request, Response]) (*Response, error)) {
	truth := func(ctx context.Context, request *Request) (*Response, error) {
		response, err := connect.NewClient[Request, Response](m.clientFor(ctx), "https://"+m.address+procedure, rpc.ClientOptions()).CallUnary(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		return response.Msg, nil
	}
	answer := func(ctx context.Context, request *Request) (*Response, error) { return lie(ctx, request, truth) }
	m.Handle(procedure, connect.NewUnaryHandlerSimple(procedure, answer, rpc.HandlerOptions(), connect.WithIdempotency(connect.IdempotencyNoSideEffects)))
}

// maskCalls returns a network on which a node's calls to the replicas pass through masks.
func (r *run) maskCalls(dial transport.Network, lies func(*mask)) transport.Network {
	inside := r.inside()
	masked := map[string]bool{}
	for i, replica := range r.Genesis.Replicas {
		listener, err := inside.Listen(replica.Address)
		if masked[replica.Address] = true; r.ok(err) {
			go r.serveMask(listener, i, dial, lies)
		}
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		if masked[address] {
			return inside.Dial(ctx, address)
		}
		return dial(ctx, address)
	}
}

// maskAnswers puts a mask at a replica's listener, and returns the one that the replica is to use.
func (r *run) maskAnswers(replica int, public net.Listener, lies func(*mask)) net.Listener {
	inside := r.inside()
	hidden, err := inside.Listen(r.Genesis.Replicas[replica].Address)
	r.ok(err)
	go r.serveMask(public, replica, inside.Dial, lies)
	return hidden
}

// inside returns a liar's own machine, across which nothing takes any time.
func (r *run) inside() *memnet.Host {
	network := memnet.New(0)
	r.t.Cleanup(func() {
		r.Network.Kill() // first, or the liar would end by itself for want of its listener
		network.Close()
	})
	return network.NewHost()
}
