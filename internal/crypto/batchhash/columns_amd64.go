//go:build !purego

package batchhash

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"unsafe"
)

const (
	// An entry of a matrix is hashed as its low entrySize bytes, little-endian. So four rows make seven words.
	entrySize = 7
	wordSize  = 4
)

// laneWords has the same word of each message, as SHA-256 reads it.
type laneWords [Lanes]uint32

// Columns hashes sixteen adjacent columns of a matrix, each after a prefix. A row's
// entries lie side by side just as the lanes do, so no message is ever laid out by itself.
type Columns struct {
	prefixSize, rows int
	words            []laneWords
}

// NewColumns returns nil unless the processor has AVX-512, and a prefix is one byte over whole words.
func NewColumns(prefixSize, rows int) *Columns {
	if !slices.Contains(kernels, avx512) || prefixSize%wordSize != 1 {
		return nil
	}
	// The last four rows are written whole, and may reach beyond the padding.
	const spare = entrySize + 1
	return &Columns{prefixSize, rows, make([]laneWords, paddedSize(prefixSize+entrySize*rows)/wordSize+spare)}
}

// SetPrefix sets a lane's prefix to a byte and the rest. It lasts for one Sum.
func (c *Columns) SetPrefix(lane int, first byte, rest []byte) {
	left := uint32(first)
	for i := range c.prefixSize / wordSize {
		next := binary.BigEndian.Uint32(rest[wordSize*i:])
		c.words[i][lane], left = left<<24|next>>8, next&0xff
	}
	c.words[c.prefixSize/wordSize][lane] = left
}

// Sum hashes the columns whose first row begins entries. The rows are stride apart, and no entry may have an eighth byte.
func (c *Columns) Sum(dst *[Lanes]Digest, entries []uint64, stride int) {
	_ = entries[(c.rows-1)*stride+Lanes-1]
	at, fours := c.prefixSize/wordSize, c.rows/4
	if fours > 0 {
		putRowsAVX512(&c.words[at], &entries[0], stride, fours, &sha256Tables)
	}
	at += entrySize * fours

	// The padding's marker stands as one more row.
	var last [4][Lanes]uint64
	for i := range c.rows % 4 {
		last[i] = [Lanes]uint64(entries[(4*fours+i)*stride:])
	}
	for lane := range Lanes {
		last[c.rows%4][lane] = padMarker
	}
	putRowsAVX512(&c.words[at], &last[0][0], Lanes, 1, &sha256Tables)
	clear(last[:])

	size := c.prefixSize + entrySize*c.rows
	padded := paddedSize(size)
	for lane := range Lanes {
		c.words[padded/wordSize-1][lane] = uint32(8 * size)
	}
	sumAVX512(&dst[0], unsafe.Pointer(&c.words[0]), padded/sha256.BlockSize, &sha256Tables, true)
}

// Wipe erases the messages.
func (c *Columns) Wipe() { clear(c.words) }

// putRowsAVX512 writes seven words for each four rows. It begins with the one byte that the
// first of those has, as a number, and leaves the byte that remains likewise in the word after them.
//
//go:noescape
func putRowsAVX512(words *laneWords, rows *uint64, stride, fours int, t *tables)
