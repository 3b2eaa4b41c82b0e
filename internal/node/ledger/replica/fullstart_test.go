package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// fullWhile refuses every write while full is set.
func fullWhile(full *atomic.Bool) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))
}

// stoppedOnAFullDisk returns a lone replica that has written, and whose disk is full until that is unset.
func stoppedOnAFullDisk(t *testing.T) (*cluster, *atomic.Bool) {
	c, full := newCluster(t, 1), new(atomic.Bool)
	c.write(0, 3, 100)
	c.stop(0)
	full.Store(true)
	c.configs[0].FS = fullWhile(full)
	return c, full
}

func TestAStartOnAFullDiskWaitsForRoom(t *testing.T) {
	t.Parallel()
	c, full := stoppedOnAFullDisk(t)
	c.configs[0].LacksRoom = func() { full.Store(false) }
	c.start(0)
	if full.Load() {
		t.Fatal("it did not say that it lacks room")
	}
	c.write(0, 1, 100)
	c.check()
}

func TestAStartThatWaitsForRoomCanBeStopped(t *testing.T) {
	t.Parallel()
	c, _ := stoppedOnAFullDisk(t)
	ctx, stop := context.WithCancel(t.Context())
	cfg := c.configs[0]
	cfg.LacksRoom, cfg.Application = sync.OnceFunc(stop), new(notebook)
	if _, err := Open(ctx, cfg); !IsFull(err) || ctx.Err() == nil {
		t.Errorf("Open returned %v, and was stopped by %v", err, ctx.Err())
	}
}

func TestAReplicaThatWaitsForRoomStopsWithoutIt(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	c := newCluster(t, 1, func(cfg *Config) { cfg.FS = fullWhile(&full) })
	p := c.processes[0]
	full.Store(true)
	go p.PutBlob(t.Context(), []byte("blob"))
	c.eventually("a write waits for room", func() error { return unless(p.Status().Full, "none does") })
	if err := p.halt(); !IsFull(err) {
		t.Errorf("it stopped with %v", err)
	}
}

func TestBugAReplicaThatStartsOnAFullDiskGivesNoResults(t *testing.T) {
	if bugtest.Open(t, `it waits for room before it can read`) {
		return
	}
	c, full := stoppedOnAFullDisk(t)
	c.configs[0].LacksRoom = func() {
		t.Error("it waits for room before it can read")
		full.Store(false)
	}
	c.start(0)
}
