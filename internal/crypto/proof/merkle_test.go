package proof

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
		for _, cols := range []int{1, 16, 19, 61} {
			entries, salts := make([]field.Element, rows*cols), make([]byte, cols*saltSize)
			transcript.Secret().Elements(entries)
			rand.Read(salts)
			leaves := make([]hash, cols)
			hasher := newLeafHasher(rows)
			hasher.hashColumns(leaves, salts, field.AsMatrix(entries, cols))
			for j, leaf := range leaves {
				message := append([]byte{0}, salts[16*j:16*j+16]...)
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

func plainRoot(level []hash) hash {
	if len(level) == 1 {
		return level[0]
	}
	var parents []hash
	for children := range slices.Chunk(level, 2) {
		var pair [2]hash
		copy(pair[:], children)
		parents = append(parents, sha256.Sum256(slices.Concat([]byte{1}, pair[0][:], pair[1][:])))
	}
	return plainRoot(parents)
}

func TestPathsLeadToTheRoot(t *testing.T) {
	for _, n := range []int{2, 3, 5, 6, 7, 33, 100, 512, 3072} {
		tr := newTree(n)
		for i := range tr.leaves() {
			rand.Read(tr.leaves()[i][:])
		}
		if tr.build(); tr.root() != plainRoot(tr.leaves()) {
			t.Fatalf("%d leaves: wrong root", n)
		}
		for range 50 {
			indexes := mathrand.Perm(n)[:1+mathrand.IntN(min(n, 61))]
			slices.Sort(indexes)
			var leaves []hash
			for _, i := range indexes {
				leaves = append(leaves, tr.leaves()[i])
			}
			path := tr.appendPath(nil, indexes)
			if root, err := rootFromPath(n, indexes, leaves, path); err != nil || root != tr.root() {
				t.Fatalf("%d leaves, opening %v: wrong root (%v)", n, indexes, err)
			}
		}
	}
}

func TestGrindFindsTheLeastNonce(t *testing.T) {
	for round := range 40 {
		c, zeroBits := transcript.New("grind"), []int{1, 4, 8, 12}[round%4]
		c.AbsorbUint(uint64(round))
		found := grind(c.Digest(), zeroBits)
		last := binary.LittleEndian.Uint32(found[:])
		for n := range last + 1 {
			trial := c
			trial.Absorb(binary.LittleEndian.AppendUint32(nil, n))
			h := trial.Digest()
			if good := int(h[0])<<8|int(h[1]) < 1<<(16-zeroBits); good != (n == last) {
				t.Fatalf("%d bits: grind found %d, but nonce %d gives %x", zeroBits, last, n, h)
			}
		}
	}
}
