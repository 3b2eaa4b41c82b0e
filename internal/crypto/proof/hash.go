package proof

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/batchhash"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// This file holds the loops that hash many short messages.

const (
	hashSize = sha256.Size

	leafTag = 0
	nodeTag = 1
)

type hash = [hashSize]byte

// A leafHasher hashes columns of one height. It keeps the last of them until it is wiped.
type leafHasher struct{ batchhash.Batch }

const leafHeader = 1 + saltSize

func newLeafHasher(rows int) leafHasher {
	return leafHasher{batchhash.New(leafHeader + field.ByteLen*rows)}
}

// hashColumns sets leaves[j] to the leaf for salt j and column j of m.
func (h *leafHasher) hashColumns(leaves []hash, salts []byte, m field.Matrix) {
	j := 0
	for leaves := range slices.Chunk(leaves, batchhash.Lanes) {
		for lane := range leaves {
			message := h.Message(lane)
			message[0] = leafTag
			copy(message[1:leafHeader], salts[j*saltSize:])
			field.PutColumn(message[leafHeader:], m, j)
			j++
		}
		h.Sum(leaves)
	}
}

// A nodeHasher hashes levels of a Merkle tree.
type nodeHasher struct{ batch batchhash.Batch }

func newNodeHasher() nodeHasher { return nodeHasher{batchhash.New(1 + 2*hashSize)} }

// hashLevel sets parents[i] to the node above children 2i and 2i+1.
func (h *nodeHasher) hashLevel(parents, children []hash) {
	for parents := range slices.Chunk(parents, batchhash.Lanes) {
		for lane := range parents {
			message := h.batch.Message(lane)
			message[0] = nodeTag
			*(*hash)(message[1:]), *(*hash)(message[1+hashSize:]) = children[0], children[1]
			children = children[2:]
		}
		h.batch.Sum(parents)
	}
}

// grind returns the least nonce, read as a little-endian number, whose
// absorption in the given state leaves zeroBits leading bits zero.
func grind(state hash, zeroBits int) [nonceSize]byte {
	const nonceAt = 1 + hashSize
	batch := batchhash.New(nonceAt + nonceSize)
	var digests [batchhash.Lanes]hash
	for lane := range digests {
		batch.Message(lane)[0] = transcript.AbsorbTag
		copy(batch.Message(lane)[1:], state[:])
	}
	// At 12 bits, the odds that all 2^32 nonces fail are e^-1048576.
	for first := uint32(0); ; first += batchhash.Lanes {
		for lane := range digests {
			binary.LittleEndian.PutUint32(batch.Message(lane)[nonceAt:], first+uint32(lane))
		}
		batch.Sum(digests[:])
		for lane := range digests {
			if hasZeroBits(digests[lane], zeroBits) {
				return [nonceSize]byte(batch.Message(lane)[nonceAt:])
			}
		}
	}
}
