package ledger

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/cosign"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// floorPatience is how long a refusal waits for a write of the floor that is coming anyway.
// It also bounds how many more of those a stranger can cause.
const floorPatience = 25 * time.Millisecond

// A floorKeeper writes the floor before each thing that this replica signs of its log. With
// the head goes the last committed entry, and the gate opens on no log that ends before that.
type floorKeeper struct {
	replica *replica.Replica
	// noted is the entry that this process has last made durable.
	noted atomic.Uint64
	// failed gets the error of a write that only noted an entry.
	failed chan error

	// turn is a lock on the rest, which a caller can give up waiting for.
	turn chan struct{}
	file *floor.File
	head cosign.Head
	err  error
}

func newFloorKeeper(r *replica.Replica, file *floor.File, head cosign.Head) *floorKeeper {
	return &floorKeeper{replica: r, failed: make(chan error, 1), turn: make(chan struct{}, 1), file: file, head: head}
}

// raise makes a head durable.
func (k *floorKeeper) raise(head cosign.Head) error {
	k.turn <- struct{}{}
	defer func() { <-k.turn }()
	k.head = head
	return k.write(0)
}

// cover returns once an entry that has been applied is noted. A refusal rests on entries
// that add no leaf, so the head alone would not show that old disks have lost them.
func (k *floorKeeper) cover(ctx context.Context, entry uint64) error {
	if k.noted.Load() >= entry {
		return nil
	}
	if err := sleep.For(ctx, floorPatience); err != nil {
		return err
	}
	select {
	case k.turn <- struct{}{}:
		defer func() { <-k.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if k.noted.Load() >= entry || k.err != nil {
		return k.err
	}
	err := k.write(entry)
	if err != nil {
		k.failed <- err
	}
	return err
}

// write never follows one that has failed, since nothing is then known of the file.
func (k *floorKeeper) write(atLeast uint64) error {
	if k.err != nil {
		return k.err
	}
	// What is committed is no earlier than the tick that gave the head.
	entry := max(atLeast, k.noted.Load(), k.replica.Status().Committed)
	k.err = k.replica.SyncFloor(func() error { return k.file.WriteWithEntry(k.head, entry) })
	if k.err == nil {
		k.noted.Store(entry)
	}
	return k.err
}
