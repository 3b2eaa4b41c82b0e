package ledgerclient

// In an overload members put their shares off, which risks the poll. So it takes
// the word of k replicas, of which one is honest. The first comes by itself, with
// a watch or a status, and has the others asked.

import (
	"context"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

const (
	// While a replica tells of an overload, the others are asked once in so long.
	confirmEvery = 10 * time.Second
	// If they deny it they may only be a moment behind, so that pause is short at first, and doubles.
	leastAfterDenial, mostAfterDenial = 2 * time.Second, 16 * time.Second
	// confirmPatience is how long each is waited for. A swamped replica is slow.
	confirmPatience = 5 * time.Second
)

// An overload is what the replicas have said of one.
type overload struct {
	mu sync.Mutex
	// confirmedMs is when k replicas last told of one, in ledger time.
	confirmedMs int64
	asking      bool
	// next is when the others may be asked again, and afterDenial the pause that followed their last denial.
	next        time.Time
	afterDenial time.Duration
}

// OverloadedSince reports whether many polls are due for shares together, and the ledger has been swamped
// since a moment of its time. k replicas have then said both, no earlier than a little before that moment.
func (c *Client) OverloadedSince(ms int64) bool {
	c.overload.mu.Lock()
	defer c.overload.mu.Unlock()
	return c.rush.Load() && c.swampedMs.Load() > ms && c.overload.confirmedMs > ms-2*confirmEvery.Milliseconds()
}

// noteOverload takes one replica's word that it is swamped in a rush.
func (c *Client) noteOverload(server int) {
	o := &c.overload
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case c.clock.believes == 1:
		o.confirmedMs = c.Now().UnixMilli()
	case !o.asking && time.Since(o.next) >= 0:
		if time.Since(o.next) > confirmEvery { // nobody has told of one since, so this is another
			o.afterDenial = 0
		}
		o.asking = true
		go c.confirmOverload(server)
	}
}

// confirmOverload asks no more replicas than it must, and first those that heartbeats keep a connection to.
func (c *Client) confirmOverload(teller int) {
	told, began := 1, time.Now()
	for _, server := range c.Pool.Order(context.Background()) {
		if told < c.clock.believes && server != teller && c.tellsOfOverload(server) {
			told++
		}
	}
	o := &c.overload
	o.mu.Lock()
	defer o.mu.Unlock()
	o.asking = false
	if told == c.clock.believes {
		o.confirmedMs, o.next, o.afterDenial = c.Now().UnixMilli(), began.Add(confirmEvery), 0
		return
	}
	o.afterDenial = min(max(2*o.afterDenial, leastAfterDenial), mostAfterDenial)
	o.next = began.Add(o.afterDenial)
}

func (c *Client) tellsOfOverload(server int) bool {
	ctx, cancel := context.WithTimeout(hedge.Pin(context.Background(), server), confirmPatience)
	defer cancel()
	status, _ := c.GetStatus(ctx, new(api.GetStatusRequest))
	return status.GetRush() && status.GetSwamped()
}
