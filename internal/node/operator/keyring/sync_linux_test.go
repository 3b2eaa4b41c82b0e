package keyring

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func dirtyPages(t *testing.T, path string) uint64 {
	file := must(os.Open(path))
	defer file.Close()
	var stat unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), new(unix.CachestatRange), &stat, 0); err != nil {
		t.Skip("cannot see the page cache:", err)
	}
	return stat.Dirty
}

// The last process wrote a key, and was killed before it synced that. The next one offers it to the ledger.
func TestBugAKeyFoundAtTheStartIsNotSynced(t *testing.T) {
	made, dir := must(open(t.TempDir()).Generate(1, time.Now())), t.TempDir()
	path := filepath.Join(dir, filepath.Base(made.path))
	if err := os.WriteFile(path, must(os.ReadFile(made.path)), 0o600); err != nil {
		t.Fatal(err)
	}
	if dirtyPages(t, made.path) > 0 || dirtyPages(t, path) == 0 {
		t.Skip("this file system does not show what has been synced")
	}
	ring := open(dir)
	if err := ring.Secure(seatOf(ring.Key(1), 1)); err != nil {
		t.Fatal(err)
	}
	if dirty := dirtyPages(t, path); dirty > 0 {
		t.Errorf("the key is ready to be registered, and Secure passes, with %d of its pages only in memory", dirty)
	}
}
