package gateway

import (
	"context"
	"strconv"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// maxLanes bounds the jobs whose keys are held, at some 100 KB each.
	maxLanes = 2048
	// laneIdle is how long an unused lane is kept.
	laneIdle = 5 * time.Minute
	// closedLaneLife is how long a lane outlasts its poll's close: time enough for
	// the last voters to send again. Any later ballot has it loaded anew.
	closedLaneLife = 30 * time.Second
	sweepEvery     = time.Second
	loadTimeout    = 10 * time.Second
)

// lanes holds a lane for each job that has been asked about lately. Dropping
// one is always safe: its batches go on, and the ledger settles any clash with
// its successor as it would with another gateway.
type lanes struct {
	gateway *gateway
	loading singleflight.Group
	recent  *recent[uint64, *lane]
}

func newLanes(g *gateway) *lanes {
	return &lanes{gateway: g, recent: newRecent[uint64, *lane](maxLanes, laneIdle)}
}

// sweep drops the lanes of polls that have closed, until the gateway stops.
func (ls *lanes) sweep() {
	for sleep.For(ls.gateway.ctx, sweepEvery) == nil {
		ls.dropClosed(ls.gateway.ledger.Now())
	}
}

func (ls *lanes) dropClosed(ledgerTime time.Time) {
	cutoff := ledgerTime.Add(-closedLaneLife)
	ls.recent.deleteFunc(func(_ uint64, l *lane) bool { return l.closes.Before(cutoff) && l.loaded.Before(cutoff) })
}

func (ls *lanes) get(ctx context.Context, id uint64) (*lane, error) {
	if l, ok := ls.recent.get(id); ok {
		return l, nil
	}
	select {
	case result := <-ls.loading.DoChan(strconv.FormatUint(id, 10), func() (any, error) { return ls.load(id) }):
		l, _ := result.Val.(*lane)
		return l, result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (ls *lanes) load(id uint64) (*lane, error) {
	if l, ok := ls.recent.get(id); ok {
		return l, nil // loaded since the caller looked
	}
	g := ls.gateway
	ctx, cancel := context.WithTimeout(g.ctx, loadTimeout)
	defer cancel()
	response, err := g.ledger.GetJob(ctx, &api.GetJobRequest{Id: id, WithKey: true, WithSerials: true, AtLeast: api.Stage_STAGE_VOTING})
	if err != nil {
		return nil, err
	}
	switch job := response.Job; {
	case job.GetKeyed() == nil && job.GetStage().Final():
		return nil, api.Refuse(api.Reason_REASON_TOO_LATE, "poll %d ended without a key: %s", id, job.Final.GetFailure().Name())
	case job.GetKeyed() == nil:
		return nil, api.Refuse(api.Reason_REASON_TOO_EARLY, "poll %d has no key yet", id)
	case len(response.Key) == 0:
		return nil, api.Refuse(api.Reason_REASON_GONE, "poll %d ended too long ago; ask for the receipt instead", id)
	}
	p, err := g.network.Poll(response.Job, response.Key)
	if err != nil {
		return nil, err
	}
	return ls.recent.ensure(id, func() *lane { return newLane(g, response, p) }), nil
}
