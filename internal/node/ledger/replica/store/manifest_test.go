package store

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// slowFolders takes a second to open a folder.
type slowFolders struct {
	vfs.FS
	opened atomic.Bool
}

func (s *slowFolders) OpenDir(name string) (vfs.File, error) {
	time.Sleep(time.Second)
	defer s.opened.Store(true)
	return s.FS.OpenDir(name)
}

func TestAClosedManifestLeavesItsFolderFreeToDelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &slowFolders{FS: vfs.NewMem()}
		manifest, _ := (&tableSyncer{Disk: NewDisk(disk)}).Create("MANIFEST-000001", vfs.WriteCategoryUnspecified)
		if err := manifest.Close(); err != nil || !disk.opened.Load() {
			t.Errorf("the folder is still to be synced, or closing gave %v", err)
		}
		time.Sleep(time.Minute)
	})
}
