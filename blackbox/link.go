//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// In bytes a second: a phone with a poor signal, and an auditor on a poor line.
const voterRate, auditorRate = 64_000 / 8, 400_000 / 8

// A link is shared by all that is written to its connections. It has no limit until it is given a rate.
type link struct {
	rate atomic.Int64
	mu   sync.Mutex
	free time.Time // when all that was sent has gone
}

func (l *link) carry(bytes int) {
	rate := l.rate.Load()
	if rate == 0 {
		return
	}
	l.mu.Lock()
	l.free = time.Now().Add(max(0, time.Until(l.free)) + time.Duration(bytes)*time.Second/time.Duration(rate))
	until := l.free
	l.mu.Unlock()
	time.Sleep(time.Until(until))
}

type slowConn struct {
	net.Conn
	*link
}

func (c slowConn) Write(data []byte) (sent int, err error) {
	for packet := range slices.Chunk(data, 1400) {
		c.carry(len(packet))
		size, err := c.Conn.Write(packet)
		sent += size
		if err != nil {
			return sent, err
		}
	}
	return sent, nil
}

// client uploads over the link.
func (l *link) client() *http.Client {
	return &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return slowConn{conn, l}, nil
	}}}
}

type slowListener struct {
	net.Listener
	*link
}

func (l slowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return slowConn{conn, l.link}, err
}

// hasFront is true of a gateway that has something of ours between it and its clients.
func (n *node) hasFront() bool {
	return n.name == n.Liar || (n.role == "gateway" && (*lostReplies || *slowLinks || n.unplugs))
}

// serveFront answers at a gateway's listed address, over the link that all downloads share.
func (n *node) serveFront() {
	var handler http.Handler = n.proxy(web.Transport)
	if n.name == n.Liar {
		handler = newLiar(n)
	}
	go http.Serve(slowListener{must(net.Listen("tcp", n.ip+port)), &n.downloads}, n.unlessUnplugged(handler))
}

// unlessUnplugged is a proxy that can die. One gateway's then hangs up, and the next one's answers 502.
func (n *node) unlessUnplugged(handler http.Handler) http.HandlerFunc {
	hangsUp := len(n.gateways)%2 == 0
	return func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !n.unplugged.Load():
			handler.ServeHTTP(w, r)
		case hangsUp:
			panic(http.ErrAbortHandler)
		default:
			w.WriteHeader(http.StatusBadGateway)
		}
	}
}

// proxy passes calls on to the real node. With -lost-replies, it hangs up after half of the writes.
func (n *node) proxy(transport http.RoundTripper) *httputil.ReverseProxy {
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(n.url())))
	proxy.Transport, proxy.FlushInterval, proxy.ErrorLog = transport, -1, log.New(io.Discard, "", 0)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	proxy.ModifyResponse = func(r *http.Response) error {
		if *lostReplies && strings.HasSuffix(r.Request.URL.Path, "/Submit") && rand.IntN(2) == 0 {
			n.count("replies lost")
			return io.EOF
		}
		return nil
	}
	return proxy
}

// readSlowly checks a result over a slow link, which may cost time but must not change the verdict. It takes the smallest poll of 11 members.
func (w *world) readSlowly(polls []*Poll) {
	polls = slices.DeleteFunc(slices.Clone(polls), func(p *Poll) bool { return p.N != 11 || p.Job.GetStage() != api.Stage_STAGE_COMPLETE })
	if len(polls) == 0 {
		w.alarm("run: there is no result to read over a slow link")
		return
	}
	p := slices.MinFunc(polls, func(a, b *Poll) int { return int(a.Job.Turnout.GetBallots()) - int(b.Job.Turnout.GetBallots()) })
	w.downloads.rate.Store(auditorRate)
	defer w.downloads.rate.Store(0)
	began := now()
	says, code := w.cli("results", fmt.Sprint(p.ID), "--timeout", "2m")
	if code != 0 {
		w.alarm("P16: over a slow link, results of job %d exits with %d after %d s: %.300s", p.ID, code, (now()-began)/1000, says)
	}
	w.record(func() { w.Figures["seconds for a result over a slow link"] = int(now()-began) / 1000 })
}
