package box

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/internal/net/follow"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

var errReread = errors.New("the earlier eras have been read again")

// topUp has the store owe the earlier ballots that fall to this box because Q has risen. The index
// forgets the rows of a final poll that it does not owe, so this reads the log again, once in each era.
func (o *opening) topUp(ctx context.Context) error {
	lower := func(e *era.Era) bool { return e.Network.Signers < o.era.Network.Signers }
	if !slices.ContainsFunc(o.network.Eras().All(), lower) || o.store.ToppedUp() == o.era.TimeMs() {
		return nil
	}
	end := min(o.store.Progress().N, int64(o.era.FirstLeaf()))
	reread := func(run *evidence.Run) error {
		var bundles []store.Bundle
		for _, leaf := range run.Leaves {
			if bundled := leaf.GetBundled(); bundled != nil && bundled.Shard == o.shard && int64(leaf.Index) < end {
				bundles = append(bundles, store.Bundle{Leaf: leaf.Index, Holders: o.holdersNow(leaf.Index, bundled.Holders), Rows: leaf.Rows})
			}
		}
		if err := o.store.TopUp(bundles); err != nil || run.After.N < end {
			return err
		}
		return errReread
	}
	for from := int64(0); from < end; {
		err := follow.New(follow.Config{Ledger: o.ledger, Network: o.network, Log: o.log}).Run(ctx, tlog.Tree{N: from}, reread)
		if dropped, ok := errors.AsType[*follow.DroppedError](err); ok {
			from = int64(dropped.Horizon.Leaf)
		} else if errors.Is(err, errReread) {
			break
		} else {
			return err
		}
	}
	return o.store.NoteToppedUp(o.era.TimeMs())
}
