package merklelog

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/mod/sumdb/tlog"
)

// rfcRoot is the definition in section 2.1 of RFC 6962.
func rfcRoot(leaves [][]byte) tlog.Hash {
	switch len(leaves) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		return sha256.Sum256(slices.Concat([]byte{0}, leaves[0]))
	}
	split := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	left, right := rfcRoot(leaves[:split]), rfcRoot(leaves[split:])
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}

func hashes(path [][]byte) (list []tlog.Hash) {
	for _, hash := range path {
		list = append(list, tlog.Hash(hash))
	}
	return list
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestEveryTreeAgainstTheRFC(t *testing.T) {
	db := must(pebble.Open("", &pebble.Options{FS: vfs.NewMem()}))
	defer db.Close()

	var leaves [][]byte
	log := must(Open(db))
	for i := range 70 {
		if i%3 == 0 {
			log = must(Open(db))
		}
		if head, want := log.Head(), rfcRoot(leaves); head.Size != uint64(i) || !bytes.Equal(head.Root, want[:]) {
			t.Fatalf("head after %d leaves is %v, want root %x", i, head, want)
		}
		leaves = append(leaves, fmt.Appendf(nil, "leaf %d", i))
		if err := log.Append(db, leaves[i]); err != nil {
			t.Fatal(err)
		}
	}

	for size := range len(leaves) + 1 {
		tree, root := At(db, uint64(size)), rfcRoot(leaves[:size])
		if got := must(tree.RootAt(uint64(size))); got != root {
			t.Fatalf("the root of %d leaves is %v, want %v", size, got, root)
		}
		for i := range size {
			leaf := must(tree.ProveLeaf(uint64(i)))
			if err := tlog.CheckRecord(hashes(leaf.Path), int64(size), root, int64(i), tlog.RecordHash(leaves[i])); err != nil {
				t.Errorf("leaf %d of %d: %v", i, size, err)
			}
			if !bytes.Equal(leaf.Data, leaves[i]) {
				t.Errorf("leaf %d is %q", i, leaf.Data)
			}
			consistency := must(tree.Extends(uint64(i + 1)))
			if err := tlog.CheckTree(hashes(consistency), int64(size), root, int64(i+1), rfcRoot(leaves[:i+1])); err != nil {
				t.Errorf("tree %d in %d: %v", i+1, size, err)
			}
			later, prefix, other := tlog.Tree{N: int64(size), Hash: root}, rfcRoot(leaves[:i+1]), rfcRoot(leaves[:i])
			if !must(Joins(db, tlog.Tree{N: int64(i + 1), Hash: prefix}, later)) || must(Joins(db, tlog.Tree{N: int64(i + 1), Hash: other}, later)) {
				t.Errorf("tree %d is wrongly joined to %d", i+1, size)
			}
		}
		if _, err := tree.Prove(uint64(size)); err == nil {
			t.Errorf("a tree of %d leaves proved leaf %d", size, size)
		}
	}
}

func TestNewLeavesHaveTheirPathsInTheMemo(t *testing.T) {
	const size = 70
	db, empty := must(pebble.Open("", &pebble.Options{FS: vfs.NewMem()})), must(pebble.Open("", &pebble.Options{FS: vfs.NewMem()}))
	defer db.Close()
	defer empty.Close()
	log := must(Open(db))
	log.Memo = new(Memo)
	for i := range size {
		must(0, log.Append(db, fmt.Append(nil, i)))
	}
	for i := range uint64(size) {
		if got, err := log.Memo.At(empty, size).Path(i); err != nil || !slices.EqualFunc(got, must(At(db, size).Path(i)), bytes.Equal) {
			t.Errorf("leaf %d has the path %x: %v", i, got, err)
		}
	}
}
