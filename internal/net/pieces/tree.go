package pieces

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/internal/crypto/batchhash"
)

type digest = [sha256.Size]byte

// segment is the size in which pieces are hashed. Sixteen hashes of one size can
// be done at once, at nearly three times the speed of one long hash.
const segment = 2 << 10

// These keep a leaf from passing for a node of the tree.
const (
	leafPrefix = 0
	nodePrefix = 1
)

var batches = sync.Pool{New: func() any { return new(batchhash.New(segment)) }}

// A hasher makes the leaves of several pieces of one length. A leaf is the hash
// of the prefix, the hashes of the piece's segments, and its length.
type hasher struct {
	batch *batchhash.Batch
	// owners has the piece of each segment that waits in batch.
	owners   []int
	contents [][]byte
	length   int
}

func newHasher(pieces int) *hasher {
	h := &hasher{batch: batches.Get().(*batchhash.Batch), contents: make([][]byte, pieces)}
	for i := range h.contents {
		h.contents[i] = append(make([]byte, 0, 8*sha256.Size), leafPrefix)
	}
	return h
}

// add takes more of every piece: whole segments, unless it is the end. Zeros fill the last segment.
func (h *hasher) add(shards [][]byte) {
	h.length += len(shards[0])
	for owner, shard := range shards {
		for data := range slices.Chunk(shard, segment) {
			message := h.batch.Message(len(h.owners))
			clear(message[copy(message, data):])
			h.owners = append(h.owners, owner)
			if len(h.owners) == batchhash.Lanes {
				h.flush()
			}
		}
	}
}

func (h *hasher) flush() {
	var sums [batchhash.Lanes]digest
	h.batch.Sum(sums[:len(h.owners)])
	for i, owner := range h.owners {
		h.contents[owner] = append(h.contents[owner], sums[i][:]...)
	}
	h.owners = h.owners[:0]
}

// leaves ends the hasher's use.
func (h *hasher) leaves() []digest {
	h.flush()
	batches.Put(h.batch)
	leaves := make([]digest, len(h.contents))
	for i, content := range h.contents {
		leaves[i] = sha256.Sum256(binary.LittleEndian.AppendUint32(content, uint32(h.length)))
	}
	return leaves
}

func depth(members int) int { return bits.Len(uint(members - 1)) }

func pathSize(members int) int { return depth(members) * sha256.Size }

func parent(left, right digest) digest {
	data := [1 + 2*sha256.Size]byte{nodePrefix}
	copy(data[1:], left[:])
	copy(data[1+sha256.Size:], right[:])
	return sha256.Sum256(data[:])
}

// climb returns the root that a seat's leaf and path lead to.
func climb(node digest, seat int, path []byte) digest {
	place := seat - 1
	for sibling := range slices.Chunk(path, sha256.Size) {
		if place%2 == 0 {
			node = parent(node, digest(sibling))
		} else {
			node = parent(digest(sibling), node)
		}
		place /= 2
	}
	return node
}
