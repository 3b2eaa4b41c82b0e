package store

import (
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A disk on a network may take a write, drop it, and report that once, as a want of room at a later write.
// The next sync then succeeds. So after a wait for room, all that was not yet synced is read back.

// unsynced is what has been written to one file since its last sync.
type unsynced struct {
	// mu is held throughout a write, so that no sync confirms anything while a refusal is being looked into.
	mu     sync.Mutex
	writes []writtenSpan
	// synced counts the writes that have been dropped from the front.
	synced int
	// end is where the next Write goes.
	end int64
}

type writtenSpan struct {
	offset int64
	size   int
	sum    uint32
}

func spanOf(p []byte, offset int64) writtenSpan {
	return writtenSpan{offset, len(p), crc32.ChecksumIEEE(p)}
}

// sync runs one, and forgets the writes that it has covered.
func (u *unsynced) sync(sync func() error) error {
	u.mu.Lock()
	covered := u.synced + len(u.writes)
	u.mu.Unlock()
	err := sync()
	u.mu.Lock()
	defer u.mu.Unlock()
	if err == nil && covered > u.synced {
		u.writes, u.synced = slices.Delete(u.writes, 0, covered-u.synced), covered
	}
	return err
}

// readBack fails unless a file has all that was written to it. It opens the file anew, since the writer's may be for direct writes.
func (u *unsynced) readBack(disk vfs.FS, name string) error {
	file, err := disk.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, want := range u.writes {
		found := make([]byte, want.size)
		if n, _ := file.ReadAt(found, want.offset); spanOf(found[:n], want.offset) != want {
			return fmt.Errorf("the disk was full, and has lost an earlier write of %d bytes at %d", want.size, want.offset)
		}
	}
	return nil
}
