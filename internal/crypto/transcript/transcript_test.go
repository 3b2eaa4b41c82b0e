package transcript

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// The expected values were worked out with Python's hashlib and the openssl command.
func TestKnownAnswers(t *testing.T) {
	c := New("label")
	c.Absorb([]byte{0xaa, 0xbb})
	c.AbsorbUint(258)
	c.AbsorbVector([]field.Element{1, 3})
	check := func(what string, got []byte, want string) {
		if hex.EncodeToString(got) != want {
			t.Errorf("%s is %x, want %s", what, got, want)
		}
	}
	check("the digest", c.h[:], "a1fa9f8ba1231c4816aa948c30416bcfd1e86b55cc9e125dd14af986758dac88")
	stream := make([]byte, 10000)
	c.Draw().Bytes(stream)
	check("the digest after a draw", c.h[:], "c5ea66d27005134121d7402caef1a9b9c9695206ffb41ac3fd3ff6a21b58b34d")
	check("the stream's start", stream[:16], "ce570b085c4d49b4000228b4ae186b9b")
	check("the stream's end", stream[len(stream)-16:], "2ae0c61741a8d4c5fadbdf44afb1ae8e")
}

func TestFieldsDoNotRunTogether(t *testing.T) {
	a, b := New("ab"), New("a")
	a.AbsorbString("c")
	b.AbsorbString("bc")
	if a.Digest() == b.Digest() {
		t.Error("moving a byte between fields leaves the digest unchanged")
	}
}

func testStream() *Stream {
	c := New("test")
	return c.Draw()
}

func TestBelowMasksAndRetries(t *testing.T) {
	for bound, mask := range map[uint64]uint64{1: 0, 2: 1, 3: 3, 3072: 4095, 8192: 8191, 1<<63 + 1: 1<<64 - 1} {
		stream, raw := testStream(), testStream()
		for range 2000 {
			want := bound
			for want >= bound {
				var word [8]byte
				raw.Bytes(word[:])
				want = binary.LittleEndian.Uint64(word[:]) & mask
			}
			if got := stream.Below(bound); got != want {
				t.Fatalf("Below(%d) = %d, want %d", bound, got, want)
			}
		}
	}
}

func TestElementsIsRepeatedBelow(t *testing.T) {
	bulk, single := testStream(), testStream()
	for _, n := range []int{0, 1, 3, 127, 128, 129, 5000, 7, 2048} {
		got := make([]field.Element, n)
		bulk.Elements(got)
		for i := range got {
			if want := single.Below(field.Q); got[i] != want {
				t.Fatalf("element %d of %d is %d, want %d", i, n, got[i], want)
			}
		}
		// An odd byte leaves later words out of step with the buffer.
		bulk.Bytes(make([]byte, n%2))
		single.Bytes(make([]byte, n%2))
	}
}

// checkUniform applies a chi-squared test. With nine outcomes, uniform counts
// score above 60 less than once in a billion tries.
func checkUniform(t *testing.T, what string, counts [9]float64) {
	t.Helper()
	var total, score float64
	for _, count := range counts {
		total += count
	}
	for _, count := range counts {
		score += (count - total/9) * (count - total/9) / (total / 9)
	}
	if score > 60 {
		t.Errorf("%s are not uniform: %v", what, counts)
	}
}

func TestSecretsAreUniform(t *testing.T) {
	stream := Secret()
	const period = 40 // a multiple of the trits taken from one word
	trits := make([]int8, 20000*period+1)
	stream.Trits(trits)
	for position := range period {
		var pairs [9]float64
		for i := position; i+1 < len(trits); i += period {
			pairs[3*(trits[i]+1)+trits[i+1]+1]++
		}
		checkUniform(t, "pairs of trits", pairs)
	}
	var integers [9]float64
	for range 90000 {
		integers[stream.Within(4)+4]++
	}
	checkUniform(t, "integers within ±4", integers)
}

func TestSecretStreamsDifferAndAreWiped(t *testing.T) {
	a, b := Secret(), Secret()
	if a.Below(1<<63) == b.Below(1<<63) {
		t.Error("two secret streams start alike")
	}
	buffer := a.buffer[:]
	if a.Wipe(); slices.Max(buffer) != 0 {
		t.Error("Wipe left output behind")
	}
}

func TestGrindFindsTheLeastNonce(t *testing.T) {
	for round := range 40 {
		c, zeroBits := New("grind"), []int{1, 4, 8, 12}[round%4]
		c.AbsorbUint(uint64(round))
		found := c.Grind(zeroBits)
		last := binary.LittleEndian.Uint32(found[:])
		for n := range last + 1 {
			trial := c
			trial.Absorb(binary.LittleEndian.AppendUint32(nil, n))
			h := trial.Digest()
			if good := int(h[0])<<8|int(h[1]) < 1<<(16-zeroBits); good != (n == last) {
				t.Fatalf("%d bits: grind found %d, but nonce %d gives %x", zeroBits, last, n, h)
			}
		}
	}
}

func TestASeedExpandsAsSpecified(t *testing.T) {
	seed := sha256.Sum256([]byte("seed"))
	var want []byte
	for block := range uint64(100) {
		h := sha256.Sum256(binary.LittleEndian.AppendUint64(append([]byte{4}, seed[:]...), block))
		want = append(want, h[:]...)
	}
	got := make([]byte, len(want))
	Expand(seed).Bytes(got)
	if !slices.Equal(got, want) {
		t.Error("the stream is not SHA-256 of the seed and a counter")
	}
}
