package intake

import "golang.org/x/mod/sumdb/tlog"

// A tree is an RFC 6962 Merkle tree of at least one leaf, by levels from the leaves up.
type tree [][]tlog.Hash

func newTree(leaves []tlog.Hash) tree {
	levels := tree{leaves}
	for below := leaves; len(below) > 1; below = levels[len(levels)-1] {
		level := make([]tlog.Hash, (len(below)+1)/2)
		for i := range level {
			level[i] = below[2*i] // one with no sibling goes up as it is
			if 2*i+1 < len(below) {
				level[i] = tlog.NodeHash(below[2*i], below[2*i+1])
			}
		}
		levels = append(levels, level)
	}
	return levels
}

func (t tree) root() []byte {
	root := t[len(t)-1][0]
	return root[:]
}

func (t tree) path(place int) (path [][]byte) {
	for _, level := range t {
		if sibling := place ^ 1; sibling < len(level) {
			path = append(path, level[sibling][:])
		}
		place /= 2
	}
	return path
}

// under reports whether a path leads from a leaf, at some place among so many, to a root.
func under(root []byte, leaf tlog.Hash, place, leaves uint32, path [][]byte) bool {
	proof := make(tlog.RecordProof, len(path))
	for i, hash := range path {
		if len(hash) != tlog.HashSize {
			return false
		}
		proof[i] = tlog.Hash(hash)
	}
	return len(root) == tlog.HashSize && tlog.CheckRecord(proof, int64(leaves), tlog.Hash(root), int64(place), leaf) == nil
}
