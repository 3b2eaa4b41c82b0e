package bundler

// The copies of a store share the gateway's link. If that is what makes them late, one more copy makes them all later.

import (
	"time"

	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// copies are those of one store, on their way. They tell a box that is late from a link that is slow.
type copies struct {
	health *hedge.Health
	began  time.Time
	spares int
	// unspared is how many more boxes must sign before the spare ones could stand in for all the rest.
	unspared int
	// lateAt is when those have had as long again as that took. It is zero until then.
	lateAt time.Time
}

func newCopies(health *hedge.Health, quorum int) *copies {
	spares := health.Len() - quorum
	return &copies{health: health, began: time.Now(), spares: spares, unspared: max(quorum-spares, 1)}
}

// crawled reports whether more boxes than could be lying have told of slow uploads since these set out.
func (c *copies) crawled() bool { return c.movingSince(c.began) > c.spares }

func (c *copies) movingSince(since time.Time) (boxes int) {
	for box := range c.health.Len() {
		if c.health.MovedAt(box).After(since) {
			boxes++
		}
	}
	return boxes
}

func (c *copies) signed() {
	if c.unspared--; c.unspared == 0 {
		c.lateAt = time.Now().Add(time.Since(c.began))
	}
}

// vouched is for [hedge.Call]. Liars, who are no more than the spares, cannot by themselves stretch it beyond lateAt.
func (c *copies) vouched(box int) time.Time {
	const stall = intake.W / 2
	stalled := c.began.Add(max(c.health.MovedAt(box).Sub(c.began), 0) + stall)
	if c.movingSince(time.Now().Add(-stall)) > c.spares {
		return stalled
	}
	return hedge.Sooner(time.Time{}, stalled, c.lateAt)
}
