package organiser

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

func newLoneOffice(t *testing.T) (*office, *devnet.Network) {
	network := devnettest.Start(t, devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(4)})
	return newOffice(t, network), network
}

type wire func(*http.Request) (*http.Response, error)

func (w wire) RoundTrip(r *http.Request) (*http.Response, error) { return w(r) }

type transportKey struct{}

// passOn sends a request to its office's network, which may be a simulated one.
func passOn(r *http.Request) (*http.Response, error) {
	transport, _ := r.Context().Value(transportKey{}).(http.RoundTripper)
	return cmp.Or(transport, http.DefaultTransport).RoundTrip(r)
}

// withLiar makes the network's first gateway a liar, until the returned function is called.
// Honest, if set, stands between the desk and the other.
func withLiar(o *office, network *devnet.Network, gateways []string, lying, honest wire) (reform func()) {
	other, _ := url.Parse(network.GatewayURLs()[1])
	wire := wire(func(r *http.Request) (*http.Response, error) {
		r = r.WithContext(context.WithValue(r.Context(), transportKey{}, o.transport))
		if r.URL.Host != other.Host {
			return lying(r)
		} else if honest != nil {
			return honest(r)
		}
		return passOn(r)
	})
	before := o.config.Client
	c, err := client.New(client.Config{Genesis: network.Genesis, Gateways: gateways, HTTPClient: &http.Client{Transport: wire}})
	o.must(err)
	o.config.Client = c
	return func() { o.config.Client = before }
}

// once is [sync.OnceValue] on a channel, since simulated time stands still while anybody waits for a mutex.
func once(do func() error) func() error {
	do, turn := sync.OnceValue(do), make(chan struct{}, 1)
	return func() error {
		turn <- struct{}{}
		defer func() { <-turn }()
		return do()
	}
}

// overtakenBy holds the desk's next write until a rival has done its work, and returns what gives the rival's error.
func overtakenBy(o *office, network *devnet.Network, rival func() error) func() error {
	rival = once(rival)
	held := func(r *http.Request) (*http.Response, error) {
		if path.Base(r.URL.Path) == "Submit" {
			rival()
		}
		return passOn(r)
	}
	withLiar(o, network, network.GatewayURLs(), held, held)
	return rival
}

// altering changes the true answers to one call.
func altering[T any, M interface {
	*T
	proto.Message
}](call string, change func(M)) wire {
	return func(r *http.Request) (*http.Response, error) {
		r.Header.Set("Accept-Encoding", "identity")
		response, err := passOn(r)
		if err != nil || path.Base(r.URL.Path) != call || response.StatusCode != http.StatusOK {
			return response, err
		}
		body, _ := io.ReadAll(response.Body)
		message := M(new(T))
		if err := proto.Unmarshal(body, message); err != nil {
			return nil, err
		}
		change(message)
		body, _ = proto.Marshal(message)
		response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		response.Header.Del("Content-Length")
		return response, nil
	}
}

// slow only takes luck out of a test: the desk asks a gateway at random, and the next after a second.
func slow(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPost {
		time.Sleep(2 * time.Second)
	}
	return passOn(r)
}

// withClockOff shuts the desk, has it look at the poll once on a computer whose clock is off, and opens it with the right time.
func withClockOff(t *testing.T, o *office, network *devnet.Network, by time.Duration) {
	visitAtAnotherTime(t, o, network, by, (*Desk).tend)
}

func visitAtAnotherTime(t *testing.T, o *office, network *devnet.Network, by time.Duration, visit func(*Desk, context.Context, *Poll)) {
	o.stop()
	o.must(o.Close())
	config, wrong := o.config, time.Now().Add(by)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(wrong))
		var err error
		transport := &http.Transport{DisableKeepAlives: true}
		web := &http.Client{Transport: wire(func(r *http.Request) (*http.Response, error) { return o.through(transport, r) })}
		config.Client, err = client.New(client.Config{Genesis: network.Genesis, Gateways: network.GatewayURLs(), HTTPClient: web})
		o.must(err)
		d, err := Open(config)
		o.must(err)
		defer d.Close()
		p, err := d.db.Polls.Get(o.id)
		o.must(err)
		visit(d, t.Context(), p)
	})
	var err error
	o.Desk, err = Open(o.config)
	o.must(err)
}

// front stands in front of a gateway. It passes on all that the caller does not handle.
func front(t *testing.T, gateway string) (*http.ServeMux, http.Handler, string) {
	target, _ := url.Parse(gateway)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.FlushInterval, proxy.ErrorLog = -1, log.New(io.Discard, "", 0)
	mux := http.NewServeMux()
	mux.Handle("/", proxy)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	return mux, proxy, server.URL
}

// withLyingLister gives the desk two gateways, and returns the handlers of the one that will lie.
// The desk asks a random one first. The honest one takes 3 s over a list, only so that the test need not wait for luck.
func withLyingLister(o *office, network *devnet.Network) *http.ServeMux {
	liar, _, liarURL := front(o.T, network.GatewayURLs()[0])
	honest, pass, honestURL := front(o.T, network.GatewayURLs()[1])
	honest.HandleFunc(apiconnect.LedgerServiceListJobsProcedure, func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(3 * time.Second)
		pass.ServeHTTP(w, r)
	})
	c, err := client.New(client.Config{Genesis: network.Genesis, Gateways: []string{liarURL, honestURL}, HTTPClient: &http.Client{Transport: o}})
	o.must(err)
	o.config.Client = c
	return liar
}
