package liar

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
)

// A mask makes a liar of a stock replica. It stands at the replica's address with
// its key, and all that the replica sends or is sent passes through it.
//
// Toward the process behind it, the mask uses its callers' keys. That stands for a
// change to the liar's own program, and no honest node ever sees such a key in use.
type mask struct {
	*town
	self   int
	hidden string // where the process listens
	// inner has, for each peer, the address at which the process reaches it through the mask.
	inner   map[int]string
	clients sync.Map // toward the process, by caller

	toPeer, fromPeer []atomic.Pointer[tap]
}

// A link is one direction between a liar and a peer.
type link struct {
	liar, peer int
	outward    bool
}

func (t *town) newMask(ctx context.Context, self int) (*mask, error) {
	replicas := len(t.Ledgers)
	m := &mask{town: t, self: self, inner: map[int]string{}, toPeer: make([]atomic.Pointer[tap], replicas), fromPeer: make([]atomic.Pointer[tap], replicas)}
	hidden, err := t.freeAddress(nil)
	if err != nil {
		return nil, err
	}
	m.hidden = hidden
	for peer, node := range t.Ledgers {
		if peer == self {
			continue
		}
		outward := m.relay(link{self, peer, true}, node.Address, transport.Dialer{Identity: t.replicaKeys[self]}.Client(t.replicaKey(peer)).Transport)
		m.inner[peer], err = serve(ctx, "127.0.0.1:0", outward, t.replicaKeys[peer])
		if err != nil {
			return nil, err
		}
	}
	mux := http.NewServeMux()
	mux.HandleFunc(replica.PeerPath, m.servePeer)
	m.serveCalls(mux)
	_, err = serve(ctx, t.Ledgers[self].Address, mux, t.replicaKeys[self])
	return m, err
}

func serve(ctx context.Context, address string, handler http.Handler, identity ed25519.PrivateKey) (string, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", err
	}
	server := transport.NewServer(handler, identity)
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	go transport.Serve(ctx, server, listener)
	return listener.Addr().String(), nil
}

// inward returns the way to the process behind the mask, for a caller.
func (m *mask) inward(caller ed25519.PublicKey) http.RoundTripper {
	client, known := m.clients.Load(string(caller))
	if !known {
		client, _ = m.clients.LoadOrStore(string(caller), transport.Dialer{Identity: m.keys[string(caller)]}.Client(m.replicaKey(m.self)))
	}
	return client.(*http.Client).Transport
}

func (m *mask) servePeer(w http.ResponseWriter, r *http.Request) {
	caller := transport.Caller(r)
	for peer := range m.Ledgers {
		if caller.Equal(m.replicaKey(peer)) {
			m.relay(link{m.self, peer, false}, m.hidden, m.inward(caller)).ServeHTTP(w, r)
			return
		}
	}
	http.Error(w, "only replicas may call here", http.StatusForbidden)
}

// relay passes on one replica's requests to another, with a tap in their stream.
func (m *mask) relay(l link, address string, via http.RoundTripper) http.Handler {
	return &httputil.ReverseProxy{
		Transport:     via,
		FlushInterval: -1,
		ErrorLog:      log.New(io.Discard, "", 0),
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(&url.URL{Scheme: "https", Host: address})
			if !strings.HasSuffix(r.In.URL.Path, "/stream") {
				return
			}
			var t *tap
			t, r.Out.Body = newTap(r.In.Body, func(passing message) bool { return m.lies.pass(l, passing) })
			m.tapOf(l).Store(t)
		},
		ModifyResponse: func(r *http.Response) error { return m.lies.answerPeer(l, r) },
	}
}

func (m *mask) tapOf(l link) *atomic.Pointer[tap] {
	if l.outward {
		return &m.toPeer[l.peer]
	}
	return &m.fromPeer[l.peer]
}

// route sends the process's own connections through the mask.
func (m *mask) route(address string) (string, error) {
	for peer, inner := range m.inner {
		if m.Ledgers[peer].Address == address {
			return inner, nil
		}
	}
	return "", errors.New("no replica is there")
}
