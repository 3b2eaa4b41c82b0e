package checkpoint

import (
	"math"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
)

// Includes reports whether a leaf's path shows it to be in a log.
func Includes(tree Head, leaf *api.LogProof_Leaf) bool {
	path, ok := hashes(leaf.GetPath())
	return ok && leaf.GetIndex() <= math.MaxInt64 &&
		tlog.CheckRecord(path, tree.N, tree.Hash, int64(leaf.GetIndex()), tlog.RecordHash(leaf.GetData())) == nil
}

// Begins reports whether a proof shows that tree begins with old.
func Begins(tree, old Head, consistency [][]byte) bool {
	path, ok := hashes(consistency)
	return old.N == 0 || (ok && tlog.CheckTree(path, tree.N, tree.Hash, old.N, old.Hash) == nil)
}

func hashes(encoded [][]byte) (path []tlog.Hash, ok bool) {
	path = make([]tlog.Hash, len(encoded))
	for i, hash := range encoded {
		if len(hash) != tlog.HashSize {
			return nil, false
		}
		path[i] = tlog.Hash(hash)
	}
	return path, true
}
