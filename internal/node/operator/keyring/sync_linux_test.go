package keyring

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

func dirtyPages(t *testing.T, path string) uint64 {
	file := must(os.Open(path))
	defer file.Close()
	var stat unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), new(unix.CachestatRange), &stat, 0); err != nil {
		bugtest.Lack(t, "the call cachestat: "+err.Error())
	}
	return stat.Dirty
}

// writeUnsynced leaves a file that is only in memory. The kernel may write it out at any time, so that may take some tries.
func writeUnsynced(t *testing.T, path string, data []byte) {
	for range 100 {
		os.Remove(path)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		if dirtyPages(t, path) > 0 {
			return
		}
	}
	bugtest.Lack(t, "a file system that shows what has been synced")
}

// The last process wrote a key, and was killed before it synced that. The next one offers it to the ledger.
func TestBugAKeyFoundAtTheStartIsNotSynced(t *testing.T) {
	made, dir := must(open(t.TempDir()).Generate(1, time.Now())), t.TempDir()
	path := filepath.Join(dir, filepath.Base(made.path))
	writeUnsynced(t, path, must(os.ReadFile(made.path)))
	ring := open(dir)
	if err := ring.Secure(seatOf(ring.Key(1), 1)); err != nil {
		t.Fatal(err)
	}
	if dirty := dirtyPages(t, path); dirty > 0 {
		t.Errorf("the key is ready to be registered, and Secure passes, with %d of its pages only in memory", dirty)
	}
}
