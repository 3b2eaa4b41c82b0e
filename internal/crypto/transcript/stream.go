package transcript

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	mathrand "math/rand/v2"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// A Stream turns an endless run of random bytes into uniform values. Each
// method takes up where the last one stopped. Retries show in the time taken,
// but say nothing of the values that are kept. A Stream is for one goroutine
// at a time.
type Stream struct {
	fill   func([]byte)
	wipe   func()
	buffer [1024]byte
	unread []byte // the tail of buffer
}

// Secret returns a stream freshly seeded by the operating system. It runs on
// ChaCha8, which unlike AES takes constant time on every platform. The caller should Wipe it.
func Secret() *Stream {
	var seed [32]byte
	rand.Read(seed[:])
	source := mathrand.NewChaCha8(seed)
	clear(seed[:])
	return &Stream{
		fill: func(p []byte) { source.Read(p) },
		wipe: func() { *source = mathrand.ChaCha8{} },
	}
}

// Expand returns the stream of a secret seed, for secrets that must be derived
// again, perhaps in another language. Block i is SHA-256(4 ‖ seed ‖ i), so it
// takes nothing that a prover does not have already. The caller should Wipe it.
func Expand(seed [32]byte) *Stream {
	const counterAt = 1 + len(seed)
	input := make([]byte, counterAt+8)
	input[0] = expandTag
	copy(input[1:], seed[:])
	clear(seed[:])
	fill := func(p []byte) {
		for block := range slices.Chunk(p, sha256.Size) {
			*(*[sha256.Size]byte)(block) = sha256.Sum256(input)
			binary.LittleEndian.PutUint64(input[counterAt:], binary.LittleEndian.Uint64(input[counterAt:])+1)
		}
	}
	return &Stream{fill: fill, wipe: func() { clear(input) }}
}

// Wipe erases what the stream's past output could be recovered from. Using
// the stream afterward panics.
func (s *Stream) Wipe() {
	if s.wipe != nil {
		s.wipe()
	}
	*s = Stream{}
}

// Bytes fills p.
func (s *Stream) Bytes(p []byte) {
	for len(p) > 0 {
		s.refill()
		n := copy(p, s.unread)
		p, s.unread = p[n:], s.unread[n:]
	}
}

func (s *Stream) refill() {
	if len(s.unread) == 0 {
		s.unread = s.buffer[:]
		s.fill(s.unread)
	}
}

// Below returns a value in [0, bound): 8 little-endian bytes, masked to the
// bit length of bound - 1 and retried if too large. The bound must not be 0.
func (s *Stream) Below(bound uint64) uint64 {
	if bound == 0 {
		panic("chain: no value is below 0")
	}
	mask := uint64(1)<<bits.Len64(bound-1) - 1
	for {
		var word [8]byte
		s.Bytes(word[:])
		if x := binary.LittleEndian.Uint64(word[:]) & mask; x < bound {
			return x
		}
	}
}

// Distinct draws values below bound until it has n different ones, and returns those in increasing order.
func (s *Stream) Distinct(n, bound int) []int {
	values := make([]int, 0, n)
	for len(values) < n {
		x := int(s.Below(uint64(bound)))
		at, taken := slices.BinarySearch(values, x)
		if !taken {
			values = slices.Insert(values, at, x)
		}
	}
	return values
}

// Within returns an integer in [-bound, bound].
func (s *Stream) Within(bound int64) int64 {
	return int64(s.Below(uint64(2*bound+1))) - bound
}

// Elements fills dst as if by calling Below(field.Q) for each entry.
func (s *Stream) Elements(dst []field.Element) {
	for len(dst) > 0 {
		s.refill()
		words := min(len(dst), len(s.unread)/8)
		if words == 0 { // The next word straddles the end of the buffer.
			dst[0] = s.Below(field.Q)
			dst = dst[1:]
			continue
		}
		kept := field.Sample(dst[:words], s.unread[:8*words])
		dst, s.unread = dst[kept:], s.unread[8*words:]
	}
}

// Trits fills dst with values among -1, 0 and 1.
func (s *Stream) Trits(dst []int8) {
	const perWord, bound = 20, 3486784401 // 3^20
	for len(dst) > 0 {
		// The compiler divides by a constant by multiplying, in constant time.
		x := uint32(s.Below(bound))
		n := min(len(dst), perWord)
		for i := range n {
			dst[i] = int8(x%3) - 1
			x /= 3
		}
		dst = dst[n:]
	}
}
