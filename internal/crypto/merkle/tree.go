// Package merkle commits to the columns of a matrix, and opens a few of them.
// Both proof engines use it.
package merkle

import (
	"errors"
	"slices"
)

// The ways in which a path can have the wrong length.
var (
	errShort = errors.New("the Merkle path is cut short")
	errLong  = errors.New("bytes follow the Merkle path")
)

// A Tree holds every level of a Merkle tree, the leaves first. A level below
// the root is padded to even length with a zero hash.
type Tree struct {
	leafCount int
	levels    [][]Hash
}

// NewTree returns a tree whose leaves are still to be set.
func NewTree(leafCount int) Tree {
	t := Tree{leafCount: leafCount}
	for width := leafCount; width > 1; width = (width + 1) / 2 {
		t.levels = append(t.levels, make([]Hash, width+width%2))
	}
	t.levels = append(t.levels, make([]Hash, 1))
	return t
}

// Leaves is where the leaves go before Build.
func (t Tree) Leaves() []Hash { return t.levels[0][:t.leafCount] }

// Root is the commitment, after Build.
func (t Tree) Root() Hash { return t.levels[len(t.levels)-1][0] }

// Build hashes from the leaves up to the root.
func (t Tree) Build() {
	hasher := newNodeHasher()
	for i, level := range t.levels[:len(t.levels)-1] {
		hasher.hashLevel(t.levels[i+1][:len(level)/2], level)
	}
}

// AppendPath appends the hashes that lead from some leaves to the root and do
// not follow from those leaves: bottom up, and left to right. The leaves'
// indexes must increase.
func (t Tree) AppendPath(dst []byte, indexes []int) []byte {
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

// RootFromPath returns the root implied by some leaves of a tree and by the
// path that AppendPath writes for them. It overwrites leaves.
func RootFromPath(leafCount int, indexes []int, leaves []Hash, path []byte) (Hash, error) {
	known, nodes := slices.Clone(indexes), leaves
	hasher, children := newNodeHasher(), make([]Hash, 0, 2*len(known))
	for width := leafCount; width > 1; width = (width + 1) / 2 {
		children = children[:0]
		for i := 0; i < len(known); i++ {
			index := known[i]
			var pair [2]Hash
			pair[index&1] = nodes[i]
			switch {
			case i+1 < len(known) && known[i+1] == index^1:
				i++
				pair[1] = nodes[i]
			case index^1 >= width: // A missing right child is zero.
			case len(path) < Size:
				return Hash{}, errShort
			default:
				pair[index&1^1], path = Hash(path), path[Size:]
			}
			children = append(children, pair[:]...)
		}
		known = toParents(known)
		nodes = nodes[:len(known)]
		hasher.hashLevel(nodes, children)
	}
	if len(path) > 0 {
		return Hash{}, errLong
	}
	return nodes[0], nil
}

// MaxPathSize bounds the bytes of a path for so many opened leaves. The inner nodes
// that a verifier computes have two children each, and every child is one of
// those nodes (any but the root), an opened leaf, or a sibling.
func MaxPathSize(leafCount, opened int) int {
	computed := 0
	for width := leafCount; width > 1; width = (width + 1) / 2 {
		computed += min(opened, (width+1)/2)
	}
	return Size * (2*computed - (computed - 1) - opened)
}
