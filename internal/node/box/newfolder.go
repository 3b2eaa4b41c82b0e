package box

// A box may start on an empty folder, an old copy of its own, or a copy of another keeper's.

import (
	"context"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/node/box/store"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// isAnotherKeepers reports whether the folder, which is about to get some stamp, was last another keeper's. Its ballots
// are of use. But its index lists only what that keeper owed, and by that the box would be level without its own.
func (t *term) isAnotherKeepers(next store.Stamp) bool {
	last, stamped := store.ReadStamp(t.cfg.Disk, t.cfg.Dir, next.Network)
	if !stamped || last.EraMs >= next.EraMs {
		return false
	}
	own := t.era.Network.Replicas[next.Keeper-1].Key
	return !slices.ContainsFunc(t.era.Evidence.Eras().All(), func(e *era.Era) bool {
		return e.TimeMs() == last.EraMs && e.Network.Roster().Seat(own)+1 == int(last.Keeper)
	})
}

// Copied returns nil unless the box began on an empty or old folder, and has yet to fetch the ballots that it should hold.
// Unlike [Box.Ready], it does not wait after every start until the whole disk has been read.
func (b *Box) Copied() error {
	if !b.copying.Load() {
		return nil
	}
	if err := b.Ready(); err != nil {
		return fmt.Errorf("its ballot box has yet to copy its ballots: %w", err)
	}
	return nil
}

// awaitCopy ends the copying once the box has all that it can get of what the log now has.
func (o *opening) awaitCopy(ctx context.Context) {
	if !o.copying.Load() || !await(ctx, o.timed) {
		return
	}
	workLog{o}.CatchUp(ctx)
	for ctx.Err() == nil {
		// Under load some new ballot may always be missing, and then only being level tells.
		if progress := o.store.Progress(); progress.Missing == 0 || progress.Level || o.onlyLost() != nil {
			o.store.NoteCopied()
			o.copying.Store(false)
			return
		}
		sleep.For(ctx, o.tunables.Retry)
	}
}
