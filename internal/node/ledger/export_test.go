package ledger

import (
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
)

// UseDisk puts a replica's data folder on a test's own disk.
func (c *Config) UseDisk(disk vfs.FS) {
	c.testingOnlyAdjust = func(settings *replica.Config) { settings.FS = disk }
}

// CopyDurably copies a folder to the same path on a test's disk.
func CopyDurably(disk vfs.FS, dir string) {
	must(0, disk.MkdirAll(dir, 0o700))
	must(vfs.Clone(vfs.Default, disk, dir, dir, vfs.CloneSync))
	for dir != filepath.Dir(dir) {
		dir = filepath.Dir(dir)
		must(0, must(disk.OpenDir(dir)).Sync())
	}
}
