package proof

import (
	"fmt"
	"slices"
)

// A tree holds every level of a Merkle tree, the leaves first. A level below
// the root is padded to even length with a zero hash.
type tree struct {
	leafCount int
	levels    [][]hash
}

// newTree returns a tree whose leaves are still to be set.
func newTree(leafCount int) tree {
	t := tree{leafCount: leafCount}
	for width := leafCount; width > 1; width = (width + 1) / 2 {
		t.levels = append(t.levels, make([]hash, width+width%2))
	}
	t.levels = append(t.levels, make([]hash, 1))
	return t
}

func (t tree) leaves() []hash { return t.levels[0][:t.leafCount] }

func (t tree) root() hash { return t.levels[len(t.levels)-1][0] }

// build hashes from the leaves up to the root.
func (t tree) build() {
	hasher := newNodeHasher()
	for i, level := range t.levels[:len(t.levels)-1] {
		hasher.hashLevel(t.levels[i+1][:len(level)/2], level)
	}
}

// appendPath appends the hashes that lead from some leaves to the root and do
// not follow from those leaves: bottom up, and left to right. The leaves'
// indexes must increase.
func (t tree) appendPath(dst []byte, indexes []int) []byte {
	known := slices.Clone(indexes)
	for level, width := 0, t.leafCount; width > 1; level, width = level+1, (width+1)/2 {
		for _, index := range known {
			_, haveSibling := slices.BinarySearch(known, index^1)
			if !haveSibling && index^1 < width {
				dst = append(dst, t.levels[level][index^1][:]...)
			}
		}
		known = toParents(known)
	}
	return dst
}

// toParents replaces increasing indexes with those of their parents.
func toParents(indexes []int) []int {
	for i := range indexes {
		indexes[i] /= 2
	}
	return slices.Compact(indexes)
}

// rootFromPath returns the root implied by some leaves of a tree and by the
// path that appendPath writes for them. It overwrites leaves.
func rootFromPath(leafCount int, indexes []int, leaves []hash, path []byte) (hash, error) {
	known, nodes := slices.Clone(indexes), leaves
	hasher, children := newNodeHasher(), make([]hash, 0, 2*len(known))
	for width := leafCount; width > 1; width = (width + 1) / 2 {
		children = children[:0]
		for i := 0; i < len(known); i++ {
			index := known[i]
			var pair [2]hash
			pair[index&1] = nodes[i]
			switch {
			case i+1 < len(known) && known[i+1] == index^1:
				i++
				pair[1] = nodes[i]
			case index^1 >= width: // A missing right child is zero.
			case len(path) < hashSize:
				return hash{}, fmt.Errorf("%w: the Merkle path is cut short", ErrMalformed)
			default:
				pair[index&1^1], path = hash(path), path[hashSize:]
			}
			children = append(children, pair[:]...)
		}
		known = toParents(known)
		nodes = nodes[:len(known)]
		hasher.hashLevel(nodes, children)
	}
	if len(path) > 0 {
		return hash{}, fmt.Errorf("%w: %d bytes follow the Merkle path", ErrMalformed, len(path))
	}
	return nodes[0], nil
}
