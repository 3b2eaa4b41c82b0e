package casting

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// Lags is what a program that casts many ballots learns from them: how late each gateway now answers. Where
// most are seconds behind, a second's silence means nothing, and to act on it would put them further behind.
// The zero value is ready, and is safe for concurrent use.
type Lags struct {
	mu     sync.Mutex
	latest map[string]exchange
}

type exchange struct{ sent, answered time.Time }

// Note takes a gateway's first word on a request.
func (l *Lags) Note(gateway string, sent, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.latest == nil {
		l.latest = map[string]exchange{}
	}
	l.latest[gateway] = exchange{sent, now}
}

// Usual returns the lower median of the lags of the gateways that have lately answered, or zero if fewer than two have.
func (l *Lags) Usual(now time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.latest, func(_ string, e exchange) bool { return now.Sub(e.answered) > hedge.Memory })
	if len(l.latest) < 2 {
		return 0
	}
	lags := make([]time.Duration, 0, len(l.latest))
	for _, e := range l.latest {
		lags = append(lags, e.answered.Sub(e.sent))
	}
	slices.Sort(lags)
	return lags[(len(lags)-1)/2]
}
