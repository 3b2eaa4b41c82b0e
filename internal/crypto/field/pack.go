package field

import (
	"encoding/binary"
	"errors"
	"slices"
)

// The ways in which bytes can fail to be a packed vector.
var (
	ErrLength  = errors.New("field: packed vector has the wrong length")
	ErrRange   = errors.New("field: element is not below the modulus")
	ErrPadding = errors.New("field: padding bits are set")
)

// PackedLen returns how many bytes n elements take on the wire.
func PackedLen(n int) int { return (n*Bits + 7) / 8 }

// AppendPacked appends v to dst at 51 bits an element, least significant bit
// first, with zero bits up to the end of the last byte.
func AppendPacked(dst []byte, v []Element) []byte {
	start, size := len(dst), PackedLen(len(v))
	dst = slices.Grow(dst, size)[:start+size]
	kernels.pack(dst[start:], v)
	return dst
}

// Unpack fills dst from src. It accepts only the bytes that AppendPacked
// writes for a vector of that length.
func Unpack(dst []Element, src []byte) error {
	if len(src) != PackedLen(len(dst)) {
		return ErrLength
	}
	if used := len(dst) * Bits % 8; used != 0 && src[len(src)-1]>>used != 0 {
		return ErrPadding
	}
	if !kernels.unpack(dst, src) {
		return ErrRange
	}
	return nil
}

// ByteLen is the number of whole bytes that an element needs.
const ByteLen = (Bits + 7) / 8

// PutColumn fills dst with column j of m, at ByteLen little-endian bytes an
// element. That is looser than the wire form, and quicker to hash.
func PutColumn(dst []byte, m Matrix, j int) {
	checkLengths(ByteLen*m.Rows, len(dst))
	checkRange(j, j+1, m.Cols)
	data, stride := m.data, m.stride
	for ; len(dst) > ByteLen; dst = dst[ByteLen:] {
		// The next element overwrites the eighth byte.
		binary.LittleEndian.PutUint64(dst, data[j])
		j += stride
	}
	for i := range dst {
		dst[i] = byte(data[j] >> (8 * i))
	}
}

// Sample fills dst from random bytes: it takes 8 at a time, little-endian,
// keeps the low 51 bits, and skips a value that is not below Q. It returns how
// many elements it wrote. There must be 8 bytes for each entry of dst.
func Sample(dst []Element, random []byte) int {
	checkLengths(8*len(dst), len(random))
	return kernels.sample(dst, random)
}

// A group of elements packs into exactly 51 bytes. Within one, every shift is a constant.
const group = 8

func pack(dst []byte, v []Element) {
	for ; len(v) >= group; dst, v = dst[Bits:], v[group:] {
		out, x := (*[Bits]byte)(dst), (*[group]Element)(v)
		binary.LittleEndian.PutUint64(out[0:], x[0]|x[1]<<51)
		binary.LittleEndian.PutUint64(out[8:], x[1]>>13|x[2]<<38)
		binary.LittleEndian.PutUint64(out[16:], x[2]>>26|x[3]<<25)
		binary.LittleEndian.PutUint64(out[24:], x[3]>>39|x[4]<<12|x[5]<<63)
		binary.LittleEndian.PutUint64(out[32:], x[5]>>1|x[6]<<50)
		binary.LittleEndian.PutUint64(out[40:], x[6]>>14|x[7]<<37)
		binary.LittleEndian.PutUint32(out[47:], uint32(x[7]>>19))
	}
	var pending uint64 // bits not yet written
	var count uint     // how many: fewer than 64
	for _, x := range v {
		pending |= x << (count & 63)
		count += Bits
		if count >= 64 {
			binary.LittleEndian.PutUint64(dst, pending)
			dst = dst[8:]
			count -= 64
			pending = x >> ((Bits - count) & 63)
		}
	}
	for i := range dst {
		dst[i] = byte(pending >> (8 * i))
	}
}

// unpack reports whether all the elements are below Q.
func unpack(dst []Element, src []byte) bool {
	var excess uint64 // its top bit is set by any element that is too large
	for ; len(dst) >= group; dst, src = dst[group:], src[Bits:] {
		out, in := (*[group]Element)(dst), (*[Bits]byte)(src)
		take := func(i int) {
			at := min(i*Bits/8, Bits-8)
			x := binary.LittleEndian.Uint64(in[at:]) >> (i*Bits - 8*at) & elementMask
			excess |= Q - 1 - x
			out[i] = x
		}
		take(0)
		take(1)
		take(2)
		take(3)
		take(4)
		take(5)
		take(6)
		take(7)
	}
	var bit uint
	for i := range dst {
		var word uint64
		if at := bit / 8; at+8 <= uint(len(src)) {
			word = binary.LittleEndian.Uint64(src[at : at+8])
		} else {
			word = shortWord(src[at:])
		}
		x := word >> (bit % 8) & elementMask
		excess |= Q - 1 - x
		dst[i] = x
		bit += Bits
	}
	return excess>>63 == 0
}

// shortWord reads a little-endian number of fewer than 8 bytes.
func shortWord(src []byte) (word uint64) {
	for i, b := range src {
		word |= uint64(b) << (8 * i)
	}
	return word
}

func sample(dst []Element, random []byte) int {
	n := 0
	for ; len(random) >= 8; random = random[8:] {
		// The branch shows only that a value was thrown away.
		if x := binary.LittleEndian.Uint64(random) & elementMask; x < Q {
			dst[n] = x
			n++
		}
	}
	return n
}
