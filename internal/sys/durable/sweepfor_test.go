package durable

import (
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
)

func TestSweepingForOneFileLeavesAnothers(t *testing.T) {
	dir := t.TempDir()
	var crashes sync.WaitGroup
	for _, name := range []string{"mine", "mine", "other"} {
		crashes.Go(func() {
			CreateFileWith(filepath.Join(dir, name), func(io.Writer) error { runtime.Goexit(); return nil }, 0o600)
		})
	}
	crashes.Wait()
	err := SweepFor(filepath.Join(dir, "mine"))
	if left, _ := os.ReadDir(dir); err != nil || len(left) != 1 {
		t.Errorf("%v are left: %v", left, err)
	}
}
