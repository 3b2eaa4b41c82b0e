package operator

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
)

func TestTheHeadFile(t *testing.T) {
	path, tree := filepath.Join(t.TempDir(), headFile), tlog.Tree{N: 7, Hash: tlog.Hash{1}}
	sound := formatHead(tree)
	for text, want := range map[string]tlog.Tree{sound: tree, sound[:len(sound)-3]: {}, "": {}} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := readHead(path); got != want || err != nil {
			t.Errorf("%q was read as %v, %v", text, got, err)
		}
	}
	if err := os.WriteFile(path, []byte("v2 whatever that version keeps"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := readHead(path); err == nil {
		t.Error("a later version was taken for no head at all")
	}
}

func TestAFlippedBitInTheHeadFileStopsTheOperator(t *testing.T) {
	path, tree := filepath.Join(t.TempDir(), headFile), tlog.Tree{N: 7, Hash: tlog.Hash{1}}
	for bit := range 8 * len(formatHead(tree)) {
		text := []byte(formatHead(tree))
		text[bit/8] ^= 1 << (bit % 8)
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := readHead(path); got != (tlog.Tree{}) || err != nil {
			t.Errorf("%q was read as %v, %v", text, got, err)
		}
	}
}

func TestAnUnreadableHeadIsAMissingOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), headFile)
	sure(0, os.WriteFile(path, []byte(formatHead(tlog.Tree{N: 7})), 0o600))
	tree, err := readHeadWith(func(string) ([]byte, error) { return nil, syscall.EIO }, path)
	if _, gone := os.Stat(path); err != nil || tree.N != 0 || gone == nil {
		t.Errorf("it has %v, with %v, or has left the file", tree, err)
	}
}
