package ledgerclient

// In a rush a box has dozens of totals ready together, and a call costs the leader more than a total does. So they travel in convoys.

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	protocol "github.com/quorumglass/quorumglass/internal/protocol/intake"
)

const (
	// A total waits gatherTotals for company. One that has other polls waiting behind it also waits
	// until convoysApart after the last convoy: a call that is spared then brings the last result sooner than one that is prompt.
	gatherTotals, convoysApart = 3 * time.Millisecond, 100 * time.Millisecond
	// It waits that long for each convoy that is unanswered, up to mostApart. So the slower the ledger, the fewer calls it gets.
	mostApart   = 3
	convoyBytes = 1 << 20
	// A replica that takes no total without its bytes is tried with one again after oldFor, since it may have been upgraded.
	oldFor = time.Minute
)

// convoys has a road to each replica. The zero value is ready.
type convoys struct {
	mu    sync.Mutex
	roads map[int]*road
}

type road struct {
	// next is being gathered, or nil.
	next               *convoy
	lastLeft, oldUntil time.Time
	unanswered         int
}

type convoy struct {
	request api.SubmitTotalsRequest
	bytes   int
	leaves  time.Time
	timer   *time.Timer
	// The answer may be read once done is closed. There is none if its only total is to go by itself.
	response *api.SubmitTotalsResponse
	err      error
	done     chan struct{}
}

// submitInCompany is SubmitTotal at one replica, perhaps without the bytes. It reports whether the replica asks for those.
// A total that is refused in company goes again alone, which tells why.
func (c *Client) submitInCompany(ctx context.Context, replica int, request *api.SubmitTotalRequest, bare, inLine bool) (lacking bool, _ error) {
	group, place := c.joinConvoy(replica, request, bare, inLine)
	if group == nil {
		return false, c.submitAlone(ctx, replica, request)
	}
	select {
	case <-group.done:
	case <-ctx.Done():
		return false, rpc.Refusal(ctx.Err())
	}
	taken, verdicts := group.response.GetTaken(), group.response.GetVerdicts()
	switch {
	case api.ReasonOf(group.err).Retryable() && connect.CodeOf(group.err) != connect.CodeUnimplemented:
		return false, group.err // a replica that is in trouble must not get a call for each
	case place < len(taken) && taken[place]:
		return slices.Contains(group.response.Lacking, uint32(place)), nil
	case place < len(verdicts) && verdicts[place].Retryable():
		return false, api.Refuse(verdicts[place], "the replica could not log the total")
	case place < len(taken) && len(verdicts) == 0 && len(group.request.Totals[place].Total) == 0 && len(request.Total) > 0:
		return c.submitInCompany(ctx, replica, request, false, false) // it is of version 4.0
	}
	return false, c.submitAlone(ctx, replica, request)
}

func (c *Client) submitAlone(ctx context.Context, replica int, request *api.SubmitTotalRequest) error {
	_, err := c.intake.service.SubmitTotal(hedge.Pin(ctx, replica), request)
	return err
}

// joinConvoy returns nil for a total that is too large to gain by one.
func (c *Client) joinConvoy(replica int, request *api.SubmitTotalRequest, bare, inLine bool) (_ *convoy, place int) {
	all, now := &c.intake.convoys, time.Now()
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.roads == nil {
		all.roads = map[int]*road{}
	}
	if all.roads[replica] == nil {
		all.roads[replica] = new(road)
	}
	r := all.roads[replica]
	if bare && now.After(r.oldUntil) {
		request = &api.SubmitTotalRequest{Summed: request.Summed, Signature: request.Signature}
	}
	if len(request.Total) > convoyBytes/8 {
		return nil, 0
	}
	leaves := now.Add(gatherTotals)
	if spaced := r.lastLeft.Add(convoysApart * time.Duration(min(max(r.unanswered, 1), mostApart))); inLine && spaced.After(leaves) {
		leaves = spaced
	}
	if r.next != nil && (len(r.next.request.Totals) == protocol.MaxTotals || r.next.bytes+len(request.Total) > convoyBytes) {
		r.next.leaveBy(now)
		r.next = nil
	}
	if r.next == nil {
		group := &convoy{leaves: leaves, done: make(chan struct{})}
		r.next, group.timer = group, time.AfterFunc(leaves.Sub(now), func() { c.sendConvoy(replica, r, group) })
	}
	group := r.next
	group.leaveBy(leaves)
	group.request.Totals, group.bytes = append(group.request.Totals, request), group.bytes+len(request.Total)
	return group, len(group.request.Totals) - 1
}

func (group *convoy) leaveBy(latest time.Time) {
	if latest.Before(group.leaves) && group.timer.Stop() {
		group.leaves = latest
		group.timer.Reset(time.Until(latest))
	}
}

func (c *Client) sendConvoy(replica int, r *road, group *convoy) {
	defer close(group.done)
	all := &c.intake.convoys
	all.mu.Lock()
	if r.lastLeft = time.Now(); r.next == group {
		r.next = nil
	}
	r.unanswered++
	all.mu.Unlock()
	if len(group.request.Totals) > 1 || group.bytes == 0 {
		ctx, cancel := hedge.WhileMoving(context.Background(), protocol.HeldLife)
		group.response, group.err = c.intake.work.SubmitTotals(hedge.Pin(ctx, replica), &group.request)
		cancel()
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if r.unanswered--; group.response != nil && len(group.response.Verdicts) == 0 {
		r.oldUntil = time.Now().Add(oldFor)
	}
}
