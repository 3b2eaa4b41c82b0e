package gateway

import (
	"net/http"
	"net/netip"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorumglass/quorumglass/internal/net/limit"
)

const (
	maxClients = 200_000
	// A client may use this many seconds of its allowance at once.
	burstSeconds = 5
)

// A limiter gives each client address an allowance of requests.
type limiter struct {
	rate    float64
	header  string
	clients *recent[limit.Caller, *rate.Limiter]
}

func newLimiter(perSecond float64, header string) *limiter {
	return &limiter{perSecond, header, newRecent[limit.Caller, *rate.Limiter](maxClients, time.Minute)}
}

func (l *limiter) allow(r *http.Request) bool {
	client := l.client(r)
	if l.rate <= 0 || client.Addr().IsLoopback() {
		return true
	}
	return l.clients.ensure(client, func() *rate.Limiter {
		return rate.NewLimiter(rate.Limit(l.rate), max(1, int(burstSeconds*l.rate)))
	}).Allow()
}

func (l *limiter) client(r *http.Request) limit.Caller {
	if values := r.Header.Values(l.header); len(values) > 0 {
		// Only the last is the proxy's word; the client may have written the rest.
		last := values[len(values)-1]
		if address, err := netip.ParseAddr(strings.TrimSpace(last[strings.LastIndex(last, ",")+1:])); err == nil {
			return limit.CallerAt(address)
		}
	}
	return limit.CallerOf(r)
}
