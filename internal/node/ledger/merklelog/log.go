// Package merklelog keeps the ledger's RFC 6962 log in Pebble, and proves what
// is in it.
//
// A leaf and its hashes never change once written. So a proof depends only on the
// leaves and the size that it is asked for, and is the same on every replica.
package merklelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
)

// The log owns the keys that start with these bytes. Each goes on with a leaf's
// index. Hashes are apart from leaves so that a proof reads no bulky blocks.
const (
	// LeafPrefix holds the leaf's data.
	LeafPrefix = 'L'
	// HashPrefix holds the roots of the full subtrees that the leaf completes,
	// from the leaf's own hash upward.
	HashPrefix = 'H'
)

func key(prefix byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, index)
}

// An Appender adds leaves. It remembers the tree's right edge, so it never reads.
type Appender struct {
	size uint64
	// edge has the root of one full subtree for each set bit of size, largest first.
	edge []tlog.Hash
	// Memo, if set, is given each new hash, since the next proofs will need it.
	Memo *Memo
}

// Open returns the appender that continues the log in db.
func Open(db pebble.Reader) (*Appender, error) {
	size, err := storedSize(db)
	if err != nil {
		return nil, err
	}
	a := &Appender{size: size}
	hashes := newHashReader(db)
	for level := bits.Len64(size) - 1; level >= 0; level-- {
		if size>>level&1 == 0 {
			continue
		}
		root, err := hashes.subtree(level, size>>level-1)
		if err != nil {
			return nil, err
		}
		a.edge = append(a.edge, root)
	}
	return a, nil
}

// CopyEdge gives an empty database all that Open needs to continue the log in another,
// and returns that log's size.
func CopyEdge(to *pebble.DB, from pebble.Reader) (uint64, error) {
	size, err := storedSize(from)
	if err != nil {
		return 0, err
	}
	batch := to.NewBatch()
	defer batch.Close()
	for end := size; end > 0; end &= end - 1 {
		roots, closer, err := from.Get(key(HashPrefix, end-1))
		if err != nil {
			return 0, fmt.Errorf("reading the hashes of leaf %d: %w", end-1, err)
		}
		if err := errors.Join(batch.Set(key(HashPrefix, end-1), roots, nil), closer.Close()); err != nil {
			return 0, err
		}
	}
	return size, batch.Commit(pebble.NoSync)
}

func storedSize(db pebble.Reader) (size uint64, err error) {
	iter, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{HashPrefix}, UpperBound: []byte{HashPrefix + 1}})
	if err != nil {
		return 0, err
	}
	if iter.Last() {
		size = binary.BigEndian.Uint64(iter.Key()[1:]) + 1
	}
	return size, iter.Close()
}

// Size is the number of leaves, and so the index of the next.
func (a *Appender) Size() uint64 { return a.size }

// Append writes the next leaf to w.
func (a *Appender) Append(w pebble.Writer, data []byte) error {
	if err := w.Set(key(LeafPrefix, a.size), data, nil); err != nil {
		return err
	}
	return a.AppendHash(w, tlog.RecordHash(data))
}

// AppendHash is Append for a leaf whose data has been dropped.
func (a *Appender) AppendHash(w pebble.Writer, root tlog.Hash) error {
	index := a.size
	completed := slices.Clone(root[:])
	for range bits.TrailingZeros64(index + 1) {
		last := len(a.edge) - 1
		root = tlog.NodeHash(a.edge[last], root)
		a.edge = a.edge[:last]
		completed = append(completed, root[:]...)
	}
	a.edge = append(a.edge, root)
	a.size++
	a.Memo.putCompleted(index, completed)
	return w.Set(key(HashPrefix, index), completed, nil)
}

// Head returns the log's present size and root hash.
func (a *Appender) Head() *api.LogHead {
	tree := a.Tree()
	return &api.LogHead{Size: a.size, Root: tree.Hash[:]}
}

// Tree is Head in package tlog's terms.
func (a *Appender) Tree() tlog.Tree {
	root := emptyRoot
	for i, subtree := range slices.Backward(a.edge) {
		if i == len(a.edge)-1 {
			root = subtree
		} else {
			root = tlog.NodeHash(subtree, root)
		}
	}
	return tlog.Tree{N: int64(a.size), Hash: root}
}

// Leaf returns the data of one leaf.
func Leaf(db pebble.Reader, index uint64) ([]byte, error) {
	data, closer, err := db.Get(key(LeafPrefix, index))
	if err != nil {
		return nil, fmt.Errorf("reading leaf %d: %w", index, err)
	}
	return slices.Clone(data), closer.Close()
}

// LeafHash returns the hash of one leaf, which outlasts its data.
func LeafHash(db pebble.Reader, index uint64) (tlog.Hash, error) {
	return (&hashReader{db: db}).subtree(0, index)
}
