package ledgerclient

// In a rush a box has dozens of totals ready together, and a call costs the leader more than a total does.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	protocol "github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A convoy waits for gatherTotals from its first total, and then leaves. It has room for convoyBytes of them.
const gatherTotals, convoyBytes = 3 * time.Millisecond, 1 << 20

// convoys has the one that is being gathered for each replica. The zero value is ready.
type convoys struct {
	// offered counts the totals that are on offer. A lone one waits for no other.
	offered atomic.Int32
	// settled is when an offer last ended.
	settled atomic.Pointer[time.Time]
	seeking atomic.Bool

	mu   sync.Mutex
	next map[int]*convoy
}

type convoy struct {
	request api.SubmitTotalsRequest
	bytes   int
	// taken may be read once done is closed. It is nil if the totals are to go by themselves.
	taken []bool
	done  chan struct{}
}

// offer counts a total until done is called.
func (all *convoys) offer() (done func()) {
	all.offered.Add(1)
	return func() {
		all.offered.Add(-1)
		all.settled.Store(new(time.Now()))
	}
}

// awaitLull waits, for up to twice a lull, until no offer has ended for that long. Until then the leader is only busy,
// and each replica that was asked too would log the total again.
func (all *convoys) awaitLull(ctx context.Context, lull time.Duration) {
	for range 2 {
		if last := all.settled.Load(); last != nil {
			sleep.For(ctx, lull-time.Since(*last))
		}
	}
}

// doubtLeader asks in the background who leads now. Until that is known, every total goes late, and to every replica.
func (c *Client) doubtLeader() {
	const apart = 100 * time.Millisecond
	if c.intake.convoys.seeking.CompareAndSwap(false, true) {
		time.AfterFunc(apart, func() {
			defer c.intake.convoys.seeking.Store(false)
			ctx, cancel := context.WithTimeout(context.Background(), surveyPatience)
			defer cancel()
			c.status(ctx)
		})
	}
}

// submitTotal is SubmitTotal at one replica. A total that is not taken in company goes again alone, which also tells why.
func (c *Client) submitTotal(ctx context.Context, replica int, request *api.SubmitTotalRequest) error {
	if c.intake.convoys.offered.Load() > 1 && len(request.Total) <= convoyBytes/8 {
		group, place := c.joinConvoy(replica, request)
		select {
		case <-group.done:
		case <-ctx.Done():
			return rpc.Refusal(ctx.Err())
		}
		if group.taken != nil && group.taken[place] {
			return nil
		}
	}
	_, err := c.intake.service.SubmitTotal(hedge.Pin(ctx, replica), request)
	return err
}

func (c *Client) joinConvoy(replica int, request *api.SubmitTotalRequest) (_ *convoy, place int) {
	all := &c.intake.convoys
	all.mu.Lock()
	defer all.mu.Unlock()
	group := all.next[replica]
	if group == nil || len(group.request.Totals) == protocol.MaxTotals || group.bytes+len(request.Total) > convoyBytes {
		if all.next == nil {
			all.next = map[int]*convoy{}
		}
		group = &convoy{done: make(chan struct{})}
		all.next[replica] = group
		time.AfterFunc(gatherTotals, func() { c.sendConvoy(replica, group) })
	}
	group.request.Totals, group.bytes = append(group.request.Totals, request), group.bytes+len(request.Total)
	return group, len(group.request.Totals) - 1
}

func (c *Client) sendConvoy(replica int, group *convoy) {
	defer close(group.done)
	all := &c.intake.convoys
	all.mu.Lock()
	if all.next[replica] == group {
		delete(all.next, replica)
	}
	all.mu.Unlock()
	if len(group.request.Totals) == 1 {
		return
	}
	ctx, cancel := hedge.WhileMoving(context.Background(), protocol.HeldLife)
	defer cancel()
	response, _ := c.intake.work.SubmitTotals(hedge.Pin(ctx, replica), &group.request)
	if len(response.GetTaken()) == len(group.request.Totals) {
		group.taken = response.Taken
	}
}
