package restored

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAMarkOnKeysWithNoFloorCanBeWithdrawn(t *testing.T) {
	f := Folders{Keys: t.TempDir(), Data: t.TempDir()}
	err := errors.Join(os.WriteFile(string(f.data()), nil, 0o600), f.data().note("born elsewhere\n"), f.Check())
	if err != nil || !f.OnlyCopied() {
		t.Fatalf("the copy is not marked as one: %v", err)
	}
	if err := errors.Join(os.Remove(filepath.Join(f.Keys, MarkName)), f.Check()); err != nil || f.Marked() {
		t.Fatalf("the mark is back: %v", err)
	}
	f.Keys = t.TempDir()
	if err := f.Check(); err != nil || !f.Marked() {
		t.Fatalf("another offline copy is not marked: %v", err)
	}
}
