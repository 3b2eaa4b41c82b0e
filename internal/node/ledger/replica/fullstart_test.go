package replica

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

func TestBugAReplicaCannotStartOnAFullDisk(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	c := newCluster(t, 1)
	c.write(0, 3, 100)
	c.stop(0)
	cfg := c.configs[0]
	cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	}))
	if err := openAndClose(cfg); err != nil {
		t.Errorf("it does not start, and so gives no result or receipt: %v", err)
	}
}
