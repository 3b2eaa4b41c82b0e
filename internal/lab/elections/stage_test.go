package elections

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A stage is a network, on which a roll or a poll costs one coin.
type stage struct {
	genesisPath string
	gateways    []string
	treasury    ed25519.PrivateKey
	listen      func() (net.Listener, error)
}

// onSimulatedTime takes over the default transport, which the Go client clones. So its test cannot be parallel.
func onSimulatedTime(t *testing.T, test func(*testing.T, stage)) {
	bubble.Run(t, bubble.Config{Gateways: 2, RoundTrip: 4 * time.Millisecond}, func(t *testing.T, n *bubble.Network) {
		usual := http.DefaultTransport
		t.Cleanup(func() { http.DefaultTransport = usual })
		http.DefaultTransport = n.NewHTTPClient().Transport
		s := stage{genesisPath: filepath.Join(n.Dir, "genesis.json"), treasury: n.Treasury}
		host, port := n.Net.NewHost(), 0
		s.listen = func() (net.Listener, error) {
			port++
			return host.Listen(fmt.Sprint("127.0.0.1:", port))
		}
		for _, g := range n.Genesis.Gateways {
			s.gateways = append(s.gateways, g.URL)
		}
		time.Sleep(5 * time.Second) // a new network takes no contest until its operators have told their version
		test(t, s)
	})
}

func ofProcesses(t *testing.T) stage {
	n := devnettest.Start(t, devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(3)})
	if err := n.AwaitEdition(t.Context(), genesis.FifthEdition); err != nil {
		t.Fatal(err)
	}
	return stage{n.GenesisPath, n.GatewayURLs(), n.Treasury, func() (net.Listener, error) { return net.Listen("tcp", "127.0.0.1:0") }}
}

// A fault befalls one of the organiser's writes, after so many have gone through.
type fault struct {
	after int
	// arrives says that only its reply is lost.
	arrives bool
	// kills says that the organiser is then stopped, and sends no more.
	kills bool
}

// A wire stands between the organiser and each gateway.
type wire struct {
	gateways []string

	mu       sync.Mutex
	fault    *fault
	kill     func()
	isKilled bool
}

func newWire(t *testing.T, s stage) *wire {
	w := new(wire)
	for _, gateway := range s.gateways {
		proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(gateway)))
		proxy.ErrorLog = log.New(io.Discard, "", 0)
		proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
		server := &http.Server{Handler: w.before(t.Context(), proxy)}
		listener := must(s.listen())
		go server.Serve(listener)
		t.Cleanup(func() { server.Close() })
		w.gateways = append(w.gateways, "http://"+listener.Addr().String())
	}
	return w
}

func (w *wire) before(ctx context.Context, gateway http.Handler) http.HandlerFunc {
	return func(reply http.ResponseWriter, r *http.Request) {
		f, kill := w.faultOf(r)
		if f == nil {
			gateway.ServeHTTP(reply, r)
			return
		}
		if f.kills {
			defer kill()
		}
		if f.arrives {
			gateway.ServeHTTP(httptest.NewRecorder(), r.WithContext(ctx))
		}
		panic(http.ErrAbortHandler)
	}
}

func (w *wire) faultOf(r *http.Request) (_ *fault, kill func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f := w.fault
	switch {
	case path.Base(r.URL.Path) != "Submit":
		return nil, nil
	case w.isKilled:
		return new(fault), nil
	case f == nil:
		return nil, nil
	case f.after > 0:
		f.after--
		return nil, nil
	}
	w.fault, w.isKilled = nil, f.kills
	return f, w.kill
}

// during has a fault befall a call, whose context ends if it is killed.
func (w *wire) during(ctx context.Context, f fault, call func(context.Context)) (wasKilled bool) {
	ctx, kill := context.WithCancel(ctx)
	defer kill()
	w.mu.Lock()
	w.fault, w.kill = &f, kill
	w.mu.Unlock()
	call(ctx)
	w.mu.Lock()
	defer w.mu.Unlock()
	wasKilled, w.fault, w.isKilled = w.isKilled, nil, false
	return wasKilled
}
