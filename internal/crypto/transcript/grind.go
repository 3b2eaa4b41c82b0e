package transcript

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/quorumglass/quorumglass/internal/crypto/batchhash"
)

// NonceSize is the length of a proof of work.
const NonceSize = 4

// Grind returns the least nonce, read as a little-endian number, after whose
// absorption the chain would [Chain.HasZeroBits].
func (c Chain) Grind(zeroBits int) [NonceSize]byte {
	const nonceAt = 1 + sha256.Size
	batch := batchhash.New(nonceAt + NonceSize)
	var digests [batchhash.Lanes]batchhash.Digest
	for lane := range digests {
		batch.Message(lane)[0] = absorbTag
		copy(batch.Message(lane)[1:], c.h[:])
	}
	// At 12 bits, the odds that all 2^32 nonces fail are e^-1048576.
	for first := uint32(0); ; first += batchhash.Lanes {
		for lane := range digests {
			binary.LittleEndian.PutUint32(batch.Message(lane)[nonceAt:], first+uint32(lane))
		}
		batch.Sum(digests[:])
		for lane, h := range digests {
			if (Chain{h}).HasZeroBits(zeroBits) {
				return [NonceSize]byte(batch.Message(lane)[nonceAt:])
			}
		}
	}
}

// HasZeroBits reports whether the first n bits of the state are zero, for n up to 32.
func (c Chain) HasZeroBits(n int) bool { return binary.BigEndian.Uint32(c.h[:])>>(32-n) == 0 }
