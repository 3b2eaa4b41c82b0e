package replica

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The log has room set aside, so writes are still confirmed while a flush or a snapshot waits. Then the power fails.
func TestWhatIsConfirmedWhileOnlyOtherFilesWaitForRoomIsKept(t *testing.T) {
	t.Parallel()
	for name, isBlocked := range map[string]func(path string) bool{
		"tables":    func(path string) bool { return strings.HasSuffix(path, ".sst") },
		"snapshots": func(path string) bool { return strings.HasSuffix(path, "/snapshot.draft") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var full atomic.Bool
			disk := vfs.NewCrashableMem()
			c := newCluster(t, 1, smallLog, func(cfg *Config) {
				cfg.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if full.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) && isBlocked(op.Path) {
						return syscall.ENOSPC
					}
					return nil
				}))
			})
			full.Store(true)
			for left := 500; !c.processes[0].Status().Full; left-- {
				if c.write(0, 1, 200_000); left == 0 {
					t.Fatal("no write waits for room")
				}
			}
			c.write(0, 3, 50_000)
			c.configs[0].FS = disk.CrashClone(vfs.CrashCloneCfg{})
			full.Store(false) // or it could not stop
			c.stop(0)
			c.start(0)
			c.check()
		})
	}
}
