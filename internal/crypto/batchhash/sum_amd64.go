//go:build !purego

package batchhash

import (
	"crypto/sha256"
	"os"
	"slices"
	"strings"
	"unsafe"

	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

// A kernel is named by the number of messages that it hashes at once.
type kernel int

const (
	shaNI  kernel = 2
	avx2   kernel = 8
	avx512 kernel = Lanes
)

// kernels lists those that this processor can run, the fastest first.
var kernels = availableKernels()

func availableKernels() (list []kernel) {
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW {
		list = append(list, avx512)
	}
	if cpu.X86.HasAVX && hasSHA() {
		list = append(list, shaNI)
	}
	if cpu.X86.HasAVX2 {
		list = append(list, avx2)
	}
	return list
}

// hasSHA obeys GODEBUG as crypto/sha256 does. x/sys/cpu does not know this feature.
func hasSHA() bool {
	settings := strings.Split(os.Getenv("GODEBUG"), ",")
	return cpuid.CPU.Has(cpuid.SHA) && !slices.Contains(settings, "cpu.sha=off")
}

// fewestLanes is where one pass over all sixteen lanes starts to beat the SHA instructions.
const fewestLanes = 9

// sumTogether does the work of Sum, or reports that it cannot or should not.
func (b *Batch) sumTogether(dst []Digest) bool {
	if len(kernels) == 0 || len(dst) < 2 {
		return false
	}
	k := kernels[0]
	if len(dst) < fewestLanes && slices.Contains(kernels, shaNI) {
		k = shaNI
	}
	b.sumWith(k, dst)
	return true
}

func (b *Batch) sumWith(k kernel, dst []Digest) {
	var all [Lanes]Digest
	blocks := b.stride / sha256.BlockSize
	for lane := 0; lane < len(dst); lane += int(k) {
		digests, messages := &all[lane], &b.buffer[lane*b.stride]
		// Through a function value, all would escape to the heap.
		switch k {
		case shaNI:
			sumSHANI(digests, messages, blocks, &sha256Tables)
		case avx2:
			sumAVX2(digests, messages, blocks, &sha256Tables)
		case avx512:
			sumAVX512(digests, unsafe.Pointer(messages), blocks, &sha256Tables, false)
		}
	}
	copy(dst, all[:len(dst)])
}

// Each of these hashes its number of padded messages, which lie end to end.

//go:noescape
func sumSHANI(digests *Digest, messages *byte, blocks int, t *tables)

//go:noescape
func sumAVX2(digests *Digest, messages *byte, blocks int, t *tables)

// With asWords, they are [laneWords] instead.
//
//go:noescape
func sumAVX512(digests *Digest, messages unsafe.Pointer, blocks int, t *tables, asWords bool)

type tables struct {
	// From FIPS 180-4, sections 5.3.3 and 4.2.2.
	initialState   [8]uint32
	roundConstants [64]uint32
	// Indexes that interleave the lower halves of two registers, or the upper.
	zipLower, zipUpper [Lanes]uint32
	// Indexes that pick every other word of two registers.
	even, odd [Lanes]uint32
	// Indexes that reverse the bytes of each word.
	byteSwap [16]byte
}

var sha256Tables = tables{
	initialState: [...]uint32{
		0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
	},
	roundConstants: [...]uint32{
		0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
		0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
		0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
		0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
		0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
		0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
		0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
		0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
	},
	zipLower: [...]uint32{0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23},
	zipUpper: [...]uint32{8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31},
	even:     [...]uint32{0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30},
	odd:      [...]uint32{1, 3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23, 25, 27, 29, 31},
	byteSwap: [...]byte{3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12},
}
