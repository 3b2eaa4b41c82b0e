package ledgerclient

// Offering totals. In a rush a box has dozens of totals ready together, and a call costs the leader more than a total does.

import (
	"cmp"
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

// longestTurn is how long one replica after another has to get a total in company logged.
const longestTurn = 4 * time.Second

// convoys has the one that is being gathered for each replica. The zero value is ready.
type convoys struct {
	// offered counts the totals that are on offer. A lone one waits for no other.
	offered atomic.Int32
	// settled is when the offer began that has ended last.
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

// An offer is one total on its way to the log.
type offer struct {
	began time.Time
	// leader is whom it went to first, or -1.
	leader       int
	taken, fails atomic.Bool
}

// OfferTotal offers a box's signed total until ctx ends, which its caller must see to once the log shows the job
// closed or final. Q boxes must meet at one replica. So it goes to the leader, and to the others if that comes to nothing.
// It returns a refusal that trying again would not cure, if there was one.
func (c *Client) OfferTotal(ctx context.Context, request *api.SubmitTotalRequest) error {
	all, o := &c.intake.convoys, &offer{leader: c.fromLeader(ctx, 0), began: time.Now()}
	all.offered.Add(1)
	defer all.settle(o)
	var offers sync.WaitGroup
	refusals := make([]error, c.Pool.Len())
	for replica := range refusals {
		offers.Go(func() {
			if replica != o.leader {
				c.awaitTurn(ctx, o, replica)
			}
			for pause := hedge.LeastPause; ctx.Err() == nil; pause = min(4*pause, surveyPatience) {
				err := c.submitTotal(ctx, replica, request)
				if replica == o.leader {
					o.taken.Store(err == nil)
					o.fails.Store(err != nil)
				}
				if !api.ReasonOf(err).Retryable() {
					refusals[replica], pause = err, surveyPatience
				}
				sleep.For(ctx, c.Pool.Backoff(pause))
			}
		})
	}
	offers.Wait()
	return cmp.Or(refusals...)
}

func (all *convoys) settle(o *offer) {
	all.offered.Add(-1)
	all.settled.Store(&o.began)
}

// awaitTurn keeps a total from a replica that was not the leader. A lone one waits a second, or a quarter of that if the leader
// has not taken it. But every replica at which Q boxes meet logs the total again, and a slow ledger must not be given thousands
// thrice. So in company it waits for a sign that the leader has changed or is passing it over, and with none the replicas are asked in turn.
func (c *Client) awaitTurn(ctx context.Context, o *offer, replica int) {
	all, quarter := &c.intake.convoys, c.Pool.Allow(sealPatience)/4
	steps := (replica - o.leader + c.Pool.Len()) % c.Pool.Len()
	if o.leader < 0 {
		steps = replica + 1
	}
	for sleep.For(ctx, sealPatience/4) == nil {
		waited, leader, settled := time.Since(o.began), c.leader.Load(), all.settled.Load()
		if all.offered.Load() == 1 {
			if waited >= quarter && !o.taken.Load() {
				// The poll's shares come next, and would wait for the same leader.
				go c.findLeader(hedge.Prefer(context.WithoutCancel(ctx), uint64(replica)))
				return
			}
			if waited >= 4*quarter {
				return
			}
			continue
		}
		c.doubtLeader()
		isOut := o.leader < 0 || o.fails.Load() || c.Pool.IsSuspect(o.leader)
		overtaken := settled != nil && settled.Sub(o.began) >= sealPatience
		if (leader != nil && *leader == replica) || (steps == 1 && (isOut || overtaken)) || waited >= time.Duration(steps)*longestTurn {
			return
		}
	}
}

// doubtLeader asks in the background who leads now. A box would otherwise learn that only with its next look at the time.
func (c *Client) doubtLeader() {
	const apart = 150 * time.Millisecond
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
