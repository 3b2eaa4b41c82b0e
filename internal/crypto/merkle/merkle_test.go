package merkle

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	mathrand "math/rand/v2"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

func TestLeavesFollowTheSpecification(t *testing.T) {
	// 1 to 80 rows end a message at every offset within a block of SHA-256.
	for rows := 1; rows <= 80; rows++ {
		for cols, saltSize := range map[int]int{1: 16, 16: 0, 19: 16, 20: 0, 61: 16} {
			entries, salts := make([]field.Element, rows*cols), make([]byte, cols*saltSize)
			transcript.Secret().Elements(entries)
			rand.Read(salts)
			leaves := make([]Hash, cols)
			hasher := NewLeafHasher(rows, saltSize)
			hasher.HashColumns(leaves, salts, field.AsMatrix(entries, cols))
			for j, leaf := range leaves {
				message := append([]byte{0}, salts[saltSize*j:][:saltSize]...)
				for i := range rows {
					message = append(message, binary.LittleEndian.AppendUint64(nil, entries[i*cols+j])[:7]...)
				}
				if leaf != sha256.Sum256(message) {
					t.Fatalf("%d by %d: leaf %d is wrong", rows, cols, j)
				}
			}
		}
	}
}

func plainRoot(level []Hash) Hash {
	if len(level) == 1 {
		return level[0]
	}
	var parents []Hash
	for children := range slices.Chunk(level, 2) {
		var pair [2]Hash
		copy(pair[:], children)
		parents = append(parents, sha256.Sum256(slices.Concat([]byte{1}, pair[0][:], pair[1][:])))
	}
	return plainRoot(parents)
}

func TestPathsLeadToTheRoot(t *testing.T) {
	for _, n := range []int{2, 3, 5, 6, 7, 33, 100, 512, 3072} {
		tr := NewTree(n)
		for i := range tr.Leaves() {
			rand.Read(tr.Leaves()[i][:])
		}
		tr.Build()
		if tr.Root() != plainRoot(tr.Leaves()) {
			t.Fatalf("%d leaves: wrong root", n)
		}
		for range 50 {
			indexes := mathrand.Perm(n)[:1+mathrand.IntN(min(n, 61))]
			slices.Sort(indexes)
			var leaves []Hash
			for _, i := range indexes {
				leaves = append(leaves, tr.Leaves()[i])
			}
			path := tr.AppendPath(nil, indexes)
			if len(path) > MaxPathSize(n, len(indexes)) {
				t.Fatalf("%d leaves, opening %v: the path is beyond its bound", n, indexes)
			}
			if root, err := RootFromPath(n, indexes, leaves, path); err != nil || root != tr.Root() {
				t.Fatalf("%d leaves, opening %v: wrong root (%v)", n, indexes, err)
			}
		}
	}
}
