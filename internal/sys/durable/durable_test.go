package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestADiskWithNoHardLinksTakesANewFileAndKeepsAnOldOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "me.key")
	create := func(text string) error {
		return place(path, all([]byte(text)), 0o600, func(from, to string) error {
			return moveToNew(from, to, func(string, string) error { return syscall.EPERM }) // as FAT answers
		})
	}
	if err := create("first"); err != nil {
		t.Fatal(err)
	}
	if err := create("second"); !errors.Is(err, fs.ErrExist) {
		t.Errorf("got %v", err)
	}
	text, _ := os.ReadFile(path)
	if files, _ := os.ReadDir(filepath.Dir(path)); string(text) != "first" || len(files) != 1 {
		t.Errorf("got %q among %v", text, files)
	}
}
