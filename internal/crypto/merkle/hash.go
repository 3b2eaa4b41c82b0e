package merkle

import (
	"crypto/sha256"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/batchhash"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// Size is the length of a Hash.
const Size = sha256.Size

// A Hash is a leaf or a node.
type Hash = [Size]byte

// The first byte of what is hashed.
const (
	leafTag = 0
	nodeTag = 1
)

// A LeafHasher hashes columns of one height. It keeps the last of them until it is wiped.
type LeafHasher struct {
	batch batchhash.Batch
	// columns, unless it is nil, is quicker for a whole batch.
	columns  *batchhash.Columns
	saltSize int
}

// NewLeafHasher is for leaves SHA-256(0 ‖ salt ‖ column). saltSize may be 0.
func NewLeafHasher(rows, saltSize int) LeafHasher {
	return LeafHasher{batchhash.New(1 + saltSize + field.ByteLen*rows), batchhash.NewColumns(1+saltSize, rows), saltSize}
}

// HashColumns sets leaves[j] to the leaf for salt j and column j of m.
func (h *LeafHasher) HashColumns(leaves []Hash, salts []byte, m field.Matrix) {
	j := 0
	for ; h.columns != nil && j+batchhash.Lanes <= len(leaves); j += batchhash.Lanes {
		for lane := range batchhash.Lanes {
			h.columns.SetPrefix(lane, leafTag, salts[(j+lane)*h.saltSize:])
		}
		entries, stride := m.ColRange(j, j+batchhash.Lanes).Layout()
		h.columns.Sum((*[batchhash.Lanes]Hash)(leaves[j:]), entries, stride)
	}
	for leaves := range slices.Chunk(leaves[j:], batchhash.Lanes) {
		for lane := range leaves {
			message := h.batch.Message(lane)
			message[0] = leafTag
			copy(message[1:1+h.saltSize], salts[j*h.saltSize:])
			field.PutColumn(message[1+h.saltSize:], m, j)
			j++
		}
		h.batch.Sum(leaves)
	}
}

// Wipe erases the columns. The hasher cannot be used afterward.
func (h *LeafHasher) Wipe() {
	if h.batch.Wipe(); h.columns != nil {
		h.columns.Wipe()
	}
}

// A nodeHasher hashes levels of a tree.
type nodeHasher struct{ batch batchhash.Batch }

func newNodeHasher() nodeHasher { return nodeHasher{batchhash.New(1 + 2*Size)} }

// hashLevel sets parents[i] to the node above children 2i and 2i+1.
func (h *nodeHasher) hashLevel(parents, children []Hash) {
	for parents := range slices.Chunk(parents, batchhash.Lanes) {
		for lane := range parents {
			message := h.batch.Message(lane)
			message[0] = nodeTag
			*(*Hash)(message[1:]), *(*Hash)(message[1+Size:]) = children[0], children[1]
			children = children[2:]
		}
		h.batch.Sum(parents)
	}
}
