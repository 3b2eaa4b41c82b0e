package box

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// cutOffAfter is how many looks in a row must fail, each within 2 W of the last, before a box says so.
const cutOffAfter = 3

// health is what a box has found out about those that it depends on. Gateways may reach it all the while.
type health struct {
	ledgerMisses, peerMisses streak
	lost                     atomic.Pointer[lostBallots]
}

// lostBallots says why so many ballots are overdue.
type lostBallots struct {
	boxclient.LostError
	count int64
}

// A streak counts failures in a row.
type streak struct{ atomic.Int64 }

func (s *streak) note(failed bool) {
	if failed {
		s.Add(1)
	} else {
		s.Store(0)
	}
}

func (h *health) cutOff() error {
	switch {
	case h.ledgerMisses.Load() >= cutOffAfter:
		return errors.New("the ballot box cannot reach the ledger")
	case h.peerMisses.Load() >= cutOffAfter:
		return errors.New("the ballot box cannot reach the boxes that have the ballots it lacks")
	}
	return nil
}

// onlyLost returns nil unless the box has all that any box could give it.
func (o *opening) onlyLost() *boxclient.LostError {
	if lost := o.health.lost.Load(); lost != nil && lost.count == o.store.Overdue() && !o.upkeep.behind.Load() {
		return &lost.LostError
	}
	return nil
}

// mindHealth looks into why ballots stay missing.
func (o *opening) mindHealth(ctx context.Context) {
	network, overdue, warned := o.era.Network, int64(0), false
	sleep.Every(ctx, intake.W, func(time.Duration) {
		asking, cancel := context.WithTimeout(ctx, intake.W)
		defer cancel()
		// Any Q holders are among so many of the others.
		o.health.peerMisses.note(o.store.Progress().Missing > 0 && o.fetcher.peers.Reached(asking) < len(network.Replicas)-network.Signers)
		why := o.health.cutOff()
		if !warned {
			o.complain(ctx, "with its links", why)
		}
		warned = why != nil

		before := overdue
		if overdue = o.store.Overdue(); overdue > 0 && overdue == before {
			o.health.lost.Store(o.findLost(ctx, overdue))
		} else {
			o.health.lost.Store(nil)
		}
	})
}

// findLost asks about one ballot first, since that is most often the end of it.
func (o *opening) findLost(ctx context.Context, overdue int64) *lostBallots {
	ctx, cancel := context.WithTimeout(ctx, o.tunables.LongestRetry)
	defer cancel()
	lost := &lostBallots{count: overdue}
	for after, most := (*api.Row)(nil), 1; ; most = intake.MaxRows {
		wants, err := o.store.Wants(store.Need{Whole: true}, after, most)
		if err != nil || (len(wants) == 0 && after == nil) {
			return nil
		} else if len(wants) == 0 {
			return lost
		}
		rows := make([]*api.Row, len(wants))
		for i, want := range wants {
			rows[i], after = want.Row, want.Row
		}
		if !o.fetcher.peers.AllLack(ctx, rows) {
			return nil
		}
		lost.LeaverSilent = lost.LeaverSilent || !o.leaversLack(ctx, rows)
	}
}

func (o *opening) leaversLack(ctx context.Context, rows []*api.Row) bool {
	if o.forerunners == nil {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, intake.W)
	defer cancel()
	former, err := o.forerunners.Shard(o.shard)
	return err == nil && former.AllLack(ctx, rows)
}
