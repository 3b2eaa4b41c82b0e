// Package transcript gives the two kinds of randomness that the cryptography uses:
// public challenges, drawn from a hash chain over everything said so far, and
// secrets, drawn from the operating system.
package transcript

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// The first byte of every hash says what it is for. Merkle leaves and nodes
// take 0 and 1.
const (
	absorbTag = 2
	drawTag   = 3
	expandTag = 4
)

// A Chain is a running hash of a sequence of fields. It is a plain value:
// copying one forks it.
type Chain struct {
	h [sha256.Size]byte
}

// New returns a chain whose first field is label.
func New(label string) Chain {
	var c Chain
	c.AbsorbString(label)
	return c
}

// Absorb adds one field. Fields are hashed one by one, so they need no framing.
func (c *Chain) Absorb(x []byte) {
	hash := sha256.New()
	hash.Write([]byte{absorbTag})
	hash.Write(c.h[:])
	hash.Write(x)
	hash.Sum(c.h[:0])
}

// AbsorbString adds the bytes of s as one field.
func (c *Chain) AbsorbString(s string) { c.Absorb([]byte(s)) }

// AbsorbUint adds x as one field of 8 bytes, little-endian.
func (c *Chain) AbsorbUint(x uint64) {
	var b [8]byte
	binary.LittleEndian.PutUint64(b[:], x)
	c.Absorb(b[:])
}

// AbsorbVector adds v, in its wire form, as one field.
func (c *Chain) AbsorbVector(v []field.Element) { c.Absorb(field.AppendPacked(nil, v)) }

// Digest returns the chain's state.
func (c Chain) Digest() [sha256.Size]byte { return c.h }

// Draw advances the chain and returns the stream that the new state keys.
func (c *Chain) Draw() *Stream { return &Stream{fill: c.keystream()} }

var streams = sync.Pool{New: func() any { return new(Stream) }}

// DrawElements is [Chain.Draw] and then [Stream.Elements]. It reuses the stream's buffer, since a proof has many small draws.
func (c *Chain) DrawElements(dst []field.Element) {
	s := streams.Get().(*Stream)
	defer streams.Put(s)
	s.fill, s.unread = c.keystream(), nil
	s.Elements(dst)
}

func (c *Chain) keystream() (fill func([]byte)) {
	var input [1 + sha256.Size]byte
	input[0] = drawTag
	copy(input[1:], c.h[:])
	c.h = sha256.Sum256(input[:])

	block, err := aes.NewCipher(c.h[:])
	if err != nil {
		panic("chain: AES refused a 32-byte key")
	}
	var iv [aes.BlockSize]byte
	counter := cipher.NewCTR(block, iv[:])
	return func(p []byte) {
		clear(p)
		counter.XORKeyStream(p, p)
	}
}
