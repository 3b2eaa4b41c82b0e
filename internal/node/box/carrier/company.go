package carrier

// A command costs the replicas and the boxes more than the check of a dealing does. So a poll's dealings travel together.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// A dealing waits for its poll's last one for as long as it has taken since the draw, within these bounds. So on a
// quiet network it is in the log before a spare asks what is missing, and on a busy one before its lane seems slow.
const shortestRest, longestRest = 50 * time.Millisecond, slowAfter / 2

// Only where processors are short is a command worth so long a wait. Elsewhere a dealing is late for distance or a fault,
// and then the others may be at another box. So it waits at most idleRest, and restPerCheck times as long as its check took.
const idleRest, restPerCheck = 100 * time.Millisecond, 20

func (c *Carrier) deliverDealing(ctx context.Context, p parcel) error {
	if job, _ := c.cfg.Holder.Poll(p.Named.Job); job != nil {
		last := c.company.join(job, p.Named.Member)
		defer c.company.leave(job.Id, p.Named.Member)
		if !last {
			took := c.cfg.Ledger.Now().Sub(time.UnixMilli(job.GetDrawn().GetTimeMs()))
			p.restUntil = time.Now().Add(min(max(took, shortestRest), idleRest+restPerCheck*p.checking, longestRest))
		}
	}
	return c.deliver(ctx, c.dealings, p)
}

// company knows whose checked dealings this box is carrying. The zero value is ready.
type company struct {
	mu      sync.Mutex
	members map[uint64][]uint32 // by poll
}

// join reports whether the poll has all that it needs, between the log and this box.
func (c *company) join(job *api.Job, member uint32) (last bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.members == nil {
		c.members = map[uint64][]uint32{}
	}
	here := append(c.members[job.Id], member)
	c.members[job.Id] = here
	count := len(here)
	for _, dealing := range job.Dealings {
		if !slices.Contains(here, dealing.Member) {
			count++
		}
	}
	return count >= int(job.Spec().GetThreshold())
}

func (c *company) leave(job uint64, member uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.members[job] = slices.DeleteFunc(c.members[job], func(m uint32) bool { return m == member }); len(c.members[job]) == 0 {
		delete(c.members, job)
	}
}
