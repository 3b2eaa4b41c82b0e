package box

import (
	"context"
	"errors"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

var errLeft = api.Refuse(api.Reason_REASON_UNAVAILABLE, "this ballot box has been handed over, and runs only for others to copy from")

// giveAway is for a box that its era's first settings do not list. If its folder is from before a handover, it
// serves fetches from that until ctx ends or the box is listed. It reads no more of the log, so it deletes nothing.
func (t *term) giveAway(ctx context.Context) {
	stamp, stamped := store.ReadStamp(t.cfg.Disk, t.cfg.Dir, t.era.Evidence.ID)
	if !stamped || t.era.IsLoss() || stamp.EraMs >= t.era.TimeMs() {
		return
	}
	for {
		if err := t.giveFrom(ctx, stamp); err != nil && ctx.Err() == nil {
			t.log.Error("the ballot box cannot give its ballots to its successors", "why", err)
		}
		select {
		case <-t.listed:
			return
		case <-ctx.Done():
			return
		case <-time.After(t.tunables.Stall):
		}
	}
}

// giveFrom is one opening of a leaver's folder.
func (t *term) giveFrom(ctx context.Context, stamp store.Stamp) (err error) {
	o := &opening{term: t, shard: stamp.Shard}
	if o.store, err = t.openStore(stamp); err != nil {
		return err
	}
	o.old = newOldBallots(ctx, o)
	o.totals, o.upkeep = newTotals(ctx, o), newOldUpkeep(o.old, nil)
	t.set(o, nil)
	t.endStart()
	t.log.Info(errLeft.Error())
	select {
	case <-t.listed:
	case <-ctx.Done():
	case <-o.store.Failed():
	}
	t.set(nil, errLeft)
	o.users.Wait()
	return errors.Join(o.store.Err(), o.closeStore())
}

func (o *opening) hasLeft() bool { return o.keeper == 0 }

// forerunners are the boxes of the era before a handover.
type forerunners struct {
	*boxclient.Client
	// from and to bound that era's leaves.
	from, to uint64
}

// dialForerunners returns nil unless the present era began with a handover.
func dialForerunners(chain *era.Chain, present *era.Era, dialer transport.Dialer) *forerunners {
	lineage, _ := chain.Lineage(present) // without it, those who stay have every ballot
	if len(lineage) < 2 || present.IsLoss() {
		return nil
	}
	last := lineage[1].Network
	boxes := boxclient.New(last, dialer, func(seat int) string { return last.Replicas[seat].Address })
	return &forerunners{boxes, lineage[1].FirstLeaf(), present.FirstLeaf()}
}

// recall takes the amendments that the box read before this opening.
func (f *forerunners) recall(from *store.Store) {
	for leaf, text := range from.Amendments {
		if settings, err := genesis.ParseSettings(text); err == nil { // as it was when it was read
			f.note(leaf, settings)
		}
	}
}

// note takes an amendment, which may have added or moved some of them.
func (f *forerunners) note(leaf uint64, settings genesis.Settings) {
	if f != nil && leaf >= f.from && leaf < f.to {
		f.SetSettings(settings)
	}
}
