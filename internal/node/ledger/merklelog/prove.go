package merklelog

import (
	"crypto/sha256"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
)

// emptyRoot is RFC 6962's hash of a tree with no leaves.
var emptyRoot = tlog.Hash(sha256.Sum256(nil))

// A Tree is the log's first leaves, all of which must be in the database. It
// remembers the hashes that it reads, so it suits one request and one goroutine.
type Tree struct {
	db     pebble.Reader
	size   int64
	hashes *hashReader
}

// At returns the tree of the given size.
func At(db pebble.Reader, size uint64) *Tree {
	return &Tree{db: db, size: int64(size), hashes: newHashReader(db)}
}

// RootAt returns the root that the tree had at a size no larger than its own.
func (t *Tree) RootAt(size uint64) (tlog.Hash, error) {
	if size == 0 {
		return emptyRoot, nil
	}
	return tlog.TreeHash(int64(size), t.hashes)
}

// Prove returns the given leaves with their paths.
func (t *Tree) Prove(indexes ...uint64) (leaves []*api.LogProof_Leaf, err error) {
	for _, index := range indexes {
		leaf, err := t.ProveLeaf(index)
		if err != nil {
			return nil, err
		}
		leaves = append(leaves, leaf)
	}
	return leaves, nil
}

// ProveLeaf returns one leaf with its path.
func (t *Tree) ProveLeaf(index uint64) (*api.LogProof_Leaf, error) {
	path, err := t.Path(index)
	if err != nil {
		return nil, err
	}
	data, err := Leaf(t.db, index)
	if err != nil {
		return nil, err
	}
	return &api.LogProof_Leaf{Index: index, Data: data, Path: path}, nil
}

// Path returns the inclusion proof of one leaf.
func (t *Tree) Path(index uint64) ([][]byte, error) {
	path, err := tlog.ProveRecord(t.size, int64(index), t.hashes)
	return byteSlices(path), err
}

// Extends proves that the tree of an earlier size is a prefix of this one. The
// proof is empty if that size is zero or no smaller than this tree's.
func (t *Tree) Extends(earlier uint64) ([][]byte, error) {
	if earlier == 0 || earlier >= uint64(t.size) {
		return nil, nil
	}
	proof, err := tlog.ProveTree(t.size, int64(earlier), t.hashes)
	return byteSlices(proof), err
}

// Joins reports whether the log in db proves that later begins with earlier. It
// checks the proof, and so rests on no stored hash being right.
func Joins(db pebble.Reader, earlier, later tlog.Tree) (bool, error) {
	proof, err := tlog.ProveTree(later.N, earlier.N, newHashReader(db))
	if err != nil {
		return false, err
	}
	return tlog.CheckTree(proof, later.N, later.Hash, earlier.N, earlier.Hash) == nil, nil
}

func byteSlices(hashes []tlog.Hash) [][]byte {
	slices := make([][]byte, len(hashes))
	for i := range hashes {
		slices[i] = hashes[i][:]
	}
	return slices
}

// hashReader reads stored hashes for package tlog, each at most once.
type hashReader struct {
	db   pebble.Reader
	read map[int64]tlog.Hash
	memo *Memo // or nil
}

func newHashReader(db pebble.Reader) *hashReader {
	return &hashReader{db: db, read: make(map[int64]tlog.Hash)}
}

func (r *hashReader) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		hash, ok := r.read[index]
		if !ok {
			hash, ok = r.memo.get(index)
		}
		if !ok {
			level, n := tlog.SplitStoredHashIndex(index)
			var err error
			if hash, err = r.subtree(level, uint64(n)); err != nil {
				return nil, err
			}
			r.read[index] = hash
			r.memo.put(index, hash)
		}
		hashes[i] = hash
	}
	return hashes, nil
}

// subtree returns the root of the n-th full subtree of 2^level leaves.
func (r *hashReader) subtree(level int, n uint64) (tlog.Hash, error) {
	lastLeaf := (n+1)<<level - 1
	roots, closer, err := r.db.Get(key(HashPrefix, lastLeaf))
	if err != nil {
		return tlog.Hash{}, fmt.Errorf("reading the hashes of leaf %d: %w", lastLeaf, err)
	}
	defer closer.Close()
	if len(roots) < (level+1)*tlog.HashSize {
		return tlog.Hash{}, fmt.Errorf("the hashes of leaf %d are damaged", lastLeaf)
	}
	return tlog.Hash(roots[level*tlog.HashSize:]), nil
}

// Begins reports whether the whole of a stored log begins with a tree.
func Begins(db pebble.Reader, earlier tlog.Tree) (bool, error) {
	log, err := Open(db)
	if err != nil || log.Size() < uint64(earlier.N) {
		return false, err
	}
	if earlier.N == 0 {
		return true, nil
	}
	return Joins(db, earlier, log.Tree())
}
