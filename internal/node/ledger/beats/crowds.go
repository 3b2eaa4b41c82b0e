package beats

import (
	"maps"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

const (
	// leastCrowd is several bundles of voters, and more than a gateway that keeps up has in hand.
	leastCrowd = 1024
	// crowdLife is for how long a beat is believed. It spans a few that are lost.
	crowdLife = time.Second
)

// Crowds knows the closed polls whose seals are far off, since some gateway awaits many voters. That is
// only a hint, for speed. It is safe for concurrent use, and its zero value is ready.
type Crowds struct {
	mu        sync.Mutex
	byGateway map[string]crowded
}

type crowded struct {
	jobs  map[uint64]bool
	until time.Time
}

// Note takes a checked beat of one of the network's gateways, in place of that gateway's last.
func (c *Crowds) Note(beat *api.Beat, now time.Time) {
	latest := crowded{map[uint64]bool{}, now.Add(crowdLife)}
	for _, poll := range beat.Polls {
		if poll.Awaited >= leastCrowd {
			latest.jobs[poll.Job] = true
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byGateway == nil {
		c.byGateway = map[string]crowded{}
	}
	maps.DeleteFunc(c.byGateway, func(_ string, old crowded) bool { return !now.Before(old.until) })
	c.byGateway[string(beat.Gateway)] = latest
}

// Awaited reports whether some gateway awaits a crowd of a poll's voters.
func (c *Crowds) Awaited(job uint64, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, latest := range c.byGateway {
		if latest.jobs[job] && now.Before(latest.until) {
			return true
		}
	}
	return false
}
