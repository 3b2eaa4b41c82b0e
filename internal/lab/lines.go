package lab

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/transport"
)

const (
	// observerConnections keeps the lab and its relay within their number of open files.
	observerConnections = 1500
	// linesPerGateway is enough that no one connection's reader holds ballots up.
	linesPerGateway = 8
)

func newTransport(proxy *url.URL) *http.Transport {
	return &http.Transport{
		Proxy:              http.ProxyURL(proxy),
		DialContext:        (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
		DisableCompression: true,
	}
}

func (s *session) observerTransport(proxy *url.URL) *http.Transport {
	t := newTransport(proxy)
	t.TLSClientConfig = s.network.Trust()
	t.MaxConnsPerHost = max(16, observerConnections/len(s.network.Gateways))
	t.MaxIdleConnsPerHost = t.MaxConnsPerHost
	return t
}

// sharedLines carries all voters' requests over a few HTTP/2 connections. Tens of
// thousands may be in line at once. With a connection each, most would wait inside
// the lab for a file, while the history said that their ballots were sent.
type sharedLines struct {
	lines [linesPerGateway]*http.Transport
	turn  atomic.Uint64
}

func newSharedLines(proxy *url.URL) *sharedLines {
	s := new(sharedLines)
	for i := range s.lines {
		t := newTransport(proxy)
		t.Protocols = new(http.Protocols)
		t.Protocols.SetUnencryptedHTTP2(true)
		// This bounds only the dialling: a connection that is full makes room for another.
		t.MaxConnsPerHost = 1
		// A request that makes its own system calls does so with its connection locked, and thousands queue behind it.
		dial := t.DialContext
		t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return transport.Gathering(conn), nil
		}
		s.lines[i] = t
	}
	return s
}

func (s *sharedLines) RoundTrip(request *http.Request) (*http.Response, error) {
	return s.lines[s.turn.Add(1)%linesPerGateway].RoundTrip(request)
}

func (s *sharedLines) CloseIdleConnections() {
	for _, line := range s.lines {
		line.CloseIdleConnections()
	}
}
