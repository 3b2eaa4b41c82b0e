package ledger

import (
	"context"
	"sync"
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
	// failed gets the error of a write that only noted refusals.
	failed chan error

	mu sync.Mutex
	// wanted covers the refusals that wait for a write, and noted those that have had one.
	wanted, noted floor.Refusals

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
	return k.write()
}

// cover returns once a refusal is noted. It rests on entries that add no leaf, so the head
// alone would not show that old disks, or a reset, have lost them.
func (k *floorKeeper) cover(ctx context.Context, refusal floor.Refusals) error {
	if k.want(refusal) {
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
	if k.want(refusal) || k.err != nil {
		return k.err
	}
	err := k.write()
	if err != nil {
		k.failed <- err
	}
	return err
}

// want has the next write note a refusal, and reports whether an earlier one has.
func (k *floorKeeper) want(refusal floor.Refusals) (noted bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.wanted = k.wanted.Join(refusal)
	return k.noted.Covers(refusal)
}

// write never follows one that has failed, since nothing is then known of the file.
func (k *floorKeeper) write() error {
	if k.err != nil {
		return k.err
	}
	k.mu.Lock()
	refusals := k.wanted
	k.mu.Unlock()
	k.file.NoteRefusals(refusals)
	// What is committed is no earlier than the tick that gave the head.
	entry := k.replica.Status().Committed
	k.err = k.replica.SyncFloor(func() error { return k.file.WriteWithEntry(k.head, entry) })
	if k.err == nil {
		k.mu.Lock()
		k.noted = refusals
		k.mu.Unlock()
	}
	return k.err
}
