package proof

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/quorumglass/quorumglass/internal/chain"
	"github.com/quorumglass/quorumglass/internal/field"
)

// This file holds the loops that hash many short messages.

const (
	hashSize = sha256.Size

	leafTag = 0
	nodeTag = 1

	// entrySize is the number of bytes, little-endian, of an element in a leaf.
	entrySize = 7
)

type hash = [hashSize]byte

// hashColumns sets leaves[j] to the leaf for salt j and column j of m.
func hashColumns(leaves []hash, salts []byte, m field.Matrix) {
	const header = 1 + saltSize
	rows := make([][]field.Element, m.Rows)
	for i := range rows {
		rows[i] = m.Row(i)
	}
	size := header + entrySize*m.Rows
	message := make([]byte, size+1) // Entries are written as whole words.
	defer clear(message)
	message[0] = leafTag
	for j := range leaves {
		copy(message[1:header], salts[j*saltSize:])
		for i, row := range rows {
			binary.LittleEndian.PutUint64(message[header+entrySize*i:], row[j])
		}
		leaves[j] = sha256.Sum256(message[:size])
	}
}

// hashNodes sets parents[i] to the node above children 2i and 2i+1.
func hashNodes(parents, children []hash) {
	message := [1 + 2*hashSize]byte{nodeTag}
	for i := range parents {
		copy(message[1:], children[2*i][:])
		copy(message[1+hashSize:], children[2*i+1][:])
		parents[i] = sha256.Sum256(message[:])
	}
}

// grind returns the least nonce, read as a little-endian number, whose
// absorption in the given state leaves zeroBits leading bits zero.
func grind(state hash, zeroBits int) [nonceSize]byte {
	message := [1 + hashSize + nonceSize]byte{chain.AbsorbTag}
	copy(message[1:], state[:])
	nonce := message[1+hashSize:]
	// At 12 bits, the odds that all 2^32 nonces fail are e^-1048576.
	for n := uint32(0); ; n++ {
		binary.LittleEndian.PutUint32(nonce, n)
		if hasZeroBits(sha256.Sum256(message[:]), zeroBits) {
			return [nonceSize]byte(nonce)
		}
	}
}
