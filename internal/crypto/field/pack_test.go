package field

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/big"
	"slices"
	"testing"
)

// bigPack writes v as one little-endian number with 51-bit digits.
func bigPack(v []uint64) []byte {
	sum := new(big.Int)
	for _, x := range slices.Backward(v) {
		sum.Lsh(sum, Bits).Add(sum, toBig(x))
	}
	packed := sum.FillBytes(make([]byte, PackedLen(len(v))))
	slices.Reverse(packed)
	return packed
}

func TestPacking(t *testing.T) {
	for _, n := range append(testLengths(), 0) {
		for _, v := range testVectors(n) {
			room := bytes.Repeat([]byte{0xff}, 1+PackedLen(n)+64)
			packed := AppendPacked(room[:1], v)[1:]
			if !bytes.Equal(packed, bigPack(v)) || slices.Min(room[1+len(packed):]) != 0xff {
				t.Fatalf("length %d: wrong bytes, or bytes written past the end", n)
			}
			got := make([]Element, n)
			if err := Unpack(got, packed); err != nil || !slices.Equal(got, v) {
				t.Fatalf("length %d does not unpack: %v", n, err)
			}
		}
	}
}

func TestUnpackRefusesOtherEncodings(t *testing.T) {
	for n := 1; n <= 40; n++ {
		v := randomVector(n)
		check := func(src []byte, want error) {
			t.Helper()
			if err := Unpack(make([]Element, n), src); !errors.Is(err, want) {
				t.Fatalf("length %d: got %v, want %v", n, err, want)
			}
		}
		check(bigPack(v)[1:], ErrLength)
		check(append(bigPack(v), 0), ErrLength)
		for bit := n * Bits; bit%8 != 0; bit++ {
			src := bigPack(v)
			src[bit/8] |= 1 << (bit % 8)
			check(src, ErrPadding)
		}
		for i := range n {
			for _, x := range []uint64{Q, elementMask} {
				check(bigPack(slices.Concat(v[:i], []uint64{x}, v[i+1:])), ErrRange)
			}
		}
	}
}

// A real stream has a value to skip once in 2^34, so only a made-up one shows this.
func TestSampleSkipsValuesFromTheModulusUp(t *testing.T) {
	const n = 21
	for skipped := range n + 1 {
		var random []byte
		var want []Element
		for i, x := range append(randomVector(n-1), Q-1) {
			if i == skipped {
				x = Q
			} else {
				want = append(want, x)
			}
			random = binary.LittleEndian.AppendUint64(random, x|uint64(i)<<Bits)
		}
		got := make([]Element, n)
		if kept := Sample(got, random); !slices.Equal(got[:kept], want) {
			t.Fatalf("with Q at %d: got %d, want %d", skipped, got[:kept], want)
		}
	}
}

func TestPutColumn(t *testing.T) {
	for rows := 1; rows <= 40; rows++ {
		for _, m := range testMatrices(rows, 3) {
			var want []byte
			for _, x := range column(m, 2) {
				want = append(want, binary.LittleEndian.AppendUint64(nil, x)[:7]...)
			}
			got := make([]byte, len(want))
			if PutColumn(got, m, 2); !bytes.Equal(got, want) {
				t.Fatalf("%d rows: got %x, want %x", rows, got, want)
			}
		}
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(AppendPacked(nil, edges))
	f.Add(bytes.Repeat([]byte{0xff}, 51))
	f.Fuzz(func(t *testing.T, src []byte) {
		v := make([]Element, len(src)*8/Bits)
		if Unpack(v, src) != nil {
			return
		}
		if slices.ContainsFunc(v, func(x Element) bool { return x >= Q }) || !bytes.Equal(AppendPacked(nil, v), src) {
			t.Errorf("%x is accepted, but is not the encoding of a vector", src)
		}
	})
}
