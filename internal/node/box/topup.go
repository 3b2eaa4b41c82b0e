package box

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/follow"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

var errReread = errors.New("the earlier leaves have been read again")

// topUp has the store owe the earlier ballots and work that fall to this box because Q has risen. The index
// forgets the rows of a final poll that it does not owe, so this reads the log again, once in each era.
func (o *opening) topUp(ctx context.Context) error {
	lower := func(e *era.Era) bool { return e.Network.Signers < o.era.Network.Signers }
	if !slices.ContainsFunc(o.network.Eras().All(), lower) || o.store.ToppedUp() == o.era.TimeMs() {
		return nil
	}
	if err := o.readAgain(ctx, 0, min(o.store.Progress().N, int64(o.era.FirstLeaf())), o.bundleOf); err != nil {
		return err
	}
	return o.store.NoteToppedUp(o.era.TimeMs())
}

// findPassedOver gives the store the work in the leaves that this box read while it ran version 3.1.
func (o *opening) findPassedOver(ctx context.Context) error {
	to := o.store.PassedOver()
	if to == 0 {
		return nil
	}
	first, err := o.firstWorkLeaf(ctx, to)
	if err == nil {
		err = o.readAgain(ctx, first, to, o.workOf)
	}
	if err != nil {
		return err
	}
	return o.store.NoteReadAgain()
}

// firstWorkLeaf returns a place with no work before it among so many leaves, on the word of Q replicas that have them all.
func (o *opening) firstWorkLeaf(ctx context.Context, leaves int64) (int64, error) {
	ask := func(ctx context.Context) (int64, error) {
		switch status, err := o.ledger.Status(ctx); {
		case err != nil:
			return 0, err
		case int64(status.GetHead().GetSize()) < leaves:
			return 0, api.Refuse(api.Reason_REASON_UNAVAILABLE, "the replica is behind the box")
		case status.Edition < genesis.FifthEdition:
			return leaves, nil
		default:
			return int64(min(status.FifthEditionLeaf, uint64(leaves))), nil
		}
	}
	for {
		if first, err := ledgerclient.Agreed(ctx, o.ledger, ask, func(first int64) int64 { return first }); err == nil {
			return first, nil
		}
		if err := sleep.For(ctx, o.tunables.Retry); err != nil {
			return 0, err
		}
	}
}

// workOf returns the rows of a leaf of this shard's work, and its holders. It has no rows for any other leaf.
func (o *opening) workOf(leaf *evidence.Leaf) (rows []*api.Row, holders uint32) {
	if worked := leaf.GetWorked(); worked != nil && worked.Shard == o.shard {
		for _, piece := range worked.Pieces {
			rows = append(rows, intake.RowOfPiece(piece))
		}
	}
	return rows, leaf.GetWorked().GetHolders()
}

// bundleOf is workOf for ballots too.
func (o *opening) bundleOf(leaf *evidence.Leaf) (rows []*api.Row, holders uint32) {
	if bundled := leaf.GetBundled(); bundled != nil && bundled.Shard == o.shard {
		return leaf.Rows, bundled.Holders
	}
	return o.workOf(leaf)
}

// readAgain tops the store up with some rows of a range of leaves.
func (o *opening) readAgain(ctx context.Context, from, end int64, rowsOf func(*evidence.Leaf) ([]*api.Row, uint32)) error {
	reread := func(run *evidence.Run) error {
		var bundles []store.Bundle
		for _, leaf := range run.Leaves {
			if rows, holders := rowsOf(leaf); len(rows) > 0 && int64(leaf.Index) < end {
				bundles = append(bundles, store.Bundle{Leaf: leaf.Index, Holders: o.holdersNow(leaf.Index, holders), Rows: rows})
			}
		}
		err := o.store.TopUp(bundles)
		o.fetcher.pieces.wake()
		if o.polls.readLate(run.Leaves); err != nil || run.After.N < end {
			return err
		}
		return errReread
	}
	for from < end {
		err := follow.New(follow.Config{Ledger: o.ledger, Network: o.network, Log: o.log}).Run(ctx, tlog.Tree{N: from}, reread)
		if dropped, ok := errors.AsType[*follow.DroppedError](err); ok {
			from = int64(dropped.Horizon.Leaf)
		} else if errors.Is(err, errReread) {
			break
		} else {
			return err
		}
	}
	return nil
}
