package gateway

import (
	"sync"
	"time"
)

const (
	// overdueAfter is twice what a batch takes over round trips of 80 ms.
	overdueAfter = 700 * time.Millisecond
	// congestionLingers gives the backlog at other gateways time to clear too.
	congestionLingers = 2 * time.Second
)

// A congestion tells whether most of a lane's or a gateway's batches are overdue,
// or lately were. The zero value is ready.
type congestion struct {
	mu                sync.Mutex
	underWay, overdue int
	lastSeen          time.Time
}

// track counts a batch as under way until done is called.
func (c *congestion) track() (done func()) {
	var late, finished bool
	c.change(func() { c.underWay++ })
	timer := time.AfterFunc(overdueAfter, func() {
		c.change(func() {
			if late = !finished; late {
				c.overdue++
			}
		})
	})
	return func() {
		timer.Stop()
		c.change(func() {
			c.underWay--
			if finished = true; late {
				c.overdue--
			}
		})
	}
}

func (c *congestion) change(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.mostOverdue() {
		c.lastSeen = time.Now()
	}
	do()
}

// foresee takes other evidence that a batch would be overdue.
func (c *congestion) foresee() { c.change(func() { c.lastSeen = time.Now() }) }

func (c *congestion) mostOverdue() bool { return 2*c.overdue > c.underWay }

func (c *congestion) present() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.mostOverdue() || time.Since(c.lastSeen) < congestionLingers
}
