package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The disk fills at each write of the index in turn, as the store opens, works and closes.
func TestAStoreOpensAgainOnceAFullDiskHasRoom(t *testing.T) {
	for room, filled := int64(0), true; filled; room++ {
		r, first, second := newRig(t), sample(1, 1), sample(1, 2)
		r.keep(10, first)
		must(0, r.flush())
		disk := r.disk.AfterCrash(vfs.CrashCloneCfg{})
		var writes atomic.Int64
		full := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			needsRoom := op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
			if needsRoom && strings.Contains(op.Path, indexDir) && writes.Add(1) > room {
				return syscall.ENOSPC
			}
			return nil
		}))
		kept, done := []Ballot{first}, make(chan error, 1)
		go func() {
			s, err := Open(configOf(full, "box"))
			if err == nil {
				if s.Keep(t.Context(), []Ballot{second}, gateway, 10) == nil {
					kept = append(kept, second)
				}
				err = errors.Join(s.flush(), s.Close())
			}
			done <- err
		}()
		select {
		case err := <-done:
			if filled = writes.Load() > room; err != nil && !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("with room for %d writes: %v", room, err)
			}
		case <-time.After(time.Minute):
			t.Fatalf("with room for %d writes, the store hangs", room)
		}
		r.openOn(disk)
		r.want(true, "once there is room", kept...)
		if r.warnings.Len() > 0 {
			t.Fatalf("after room for %d writes: %s", room, &r.warnings)
		}
	}
}
