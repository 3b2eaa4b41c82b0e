package ledger

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
)

// withStore stops a replica, and opens its data folder.
func (c *cluster) withStore(i int, use func(*store.Store, core.State)) {
	c.replicas[i].stop()
	stamp := store.Stamp{Network: c.network.ID, Identity: [32]byte(c.genesis.Replicas[i].Key)}
	s, state, err := store.Open(store.Config{Disk: store.NewDisk(vfs.Default), Dir: c.path(i, "data"), Stamp: stamp, Logger: slog.New(slog.DiscardHandler)})
	must(0, err)
	use(s, state)
	must(0, s.Close())
}

// registerUntilCompacted adds operators until a replica has dropped the start of its log. Only its stopped store
// shows that, and the others need not wait for it. So it is let catch up each time, or it might never get past the gate.
func (c *cluster) registerUntilCompacted(i int) {
	c.t.Helper()
	const mostRounds = 20
	for range mostRounds {
		c.settle()
		c.register(12)
		eventually(c.t, "the replica keeps a snapshot", func() bool { return c.metric(i, "snapshot_index") > 0 })
		c.pay(1)
		c.wantBalance(c.balance(c.treasury), i)
		compacted := false
		c.withStore(i, func(_ *store.Store, state core.State) { compacted = state.Base.Index > 0 })
		if c.start(i); compacted {
			return
		}
	}
	c.t.Fatalf("replica %d has its whole log after %d rounds", i+1, mostRounds)
}
