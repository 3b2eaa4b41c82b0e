// Package batchhash computes SHA-256 of sixteen messages of one length at once.
// With AVX-512, each message takes one lane of the vector registers. Without it,
// they go two at a time through the SHA instructions, or else eight at a time
// through AVX2. GODEBUG=cpu.avx512f=off, cpu.sha=off and cpu.avx2=off each take one
// of those away. With none left, or -tags purego, they go through crypto/sha256.
package batchhash

import (
	"crypto/sha256"
	"encoding/binary"
)

// Lanes is the number of messages in a Batch.
const Lanes = 16

// A Digest is a SHA-256 hash.
type Digest = [sha256.Size]byte

// A Batch is room for Lanes messages. It can be refilled and summed again.
type Batch struct {
	size   int // of a message
	stride int // of a message with its padding
	buffer []byte
}

// SHA-256 pads with a marker byte, zeros, and the length in bits.
const padMarker, lengthSize = 0x80, 8

func paddedSize(size int) int {
	return (size + 1 + lengthSize + sha256.BlockSize - 1) / sha256.BlockSize * sha256.BlockSize
}

// New returns a Batch of messages of size bytes, all zero.
func New(size int) Batch {
	b := Batch{size: size, stride: paddedSize(size)}
	b.buffer = make([]byte, Lanes*b.stride)
	for lane := range Lanes {
		padded := b.buffer[lane*b.stride:][:b.stride]
		padded[size] = padMarker
		binary.BigEndian.PutUint64(padded[b.stride-lengthSize:], 8*uint64(size))
	}
	return b
}

// Message returns the message in a lane, to be written in place.
func (b *Batch) Message(lane int) []byte {
	start := lane * b.stride
	return b.buffer[start : start+b.size : start+b.size]
}

// Sum sets dst to the digests of the first len(dst) messages.
func (b *Batch) Sum(dst []Digest) {
	if !b.sumTogether(dst) {
		for lane := range dst {
			dst[lane] = sha256.Sum256(b.Message(lane))
		}
	}
}

// Wipe erases the messages. The Batch cannot be used afterward.
func (b *Batch) Wipe() {
	clear(b.buffer)
	b.buffer = nil
}
