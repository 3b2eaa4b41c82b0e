package doctor

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/host"
)

// minFree is about what a member keeps of one full poll.
const minFree = 1 << 30

// stuckAfter is how long a disk may take over the check before it is said to hang.
const stuckAfter = 20 * time.Second

// unlessStuck gives up on a check of a folder, since a call to a disk that hangs cannot be interrupted.
func unlessStuck(dir string, check func(dir string) Finding) Finding {
	found := make(chan Finding, 1)
	go func() { found <- check(dir) }()
	select {
	case finding := <-found:
		return finding
	case <-time.After(stuckAfter):
		return ill("disk "+dir, "look at the kernel's log, and mend or replace the disk", "stuck disk: a small write has not ended in %v", stuckAfter)
	}
}

// disk checks that a folder has room, and takes a write that is synced.
func disk(dir string) Finding {
	check := "disk " + dir
	free, err := host.FreeBytes(dir)
	if err != nil {
		return ill(check, "check the folder's name", "%v", err)
	}
	if free < minFree {
		return ill(check, "make room, or move the folder to a larger disk", "full disk: %d MB free", free>>20)
	}
	path := filepath.Join(dir, ".doctor-"+rand.Text())
	defer os.Remove(path)
	start := time.Now()
	if err := durable.CreateFile(path, make([]byte, 4096), 0o600); err != nil {
		return ill(check, "run as the node's user, and check the disk and its quota", "cannot write: %v", err)
	}
	return well(check, "%d GB free; a synced write took %v", free>>30, time.Since(start).Round(100*time.Microsecond))
}
