package signature

import (
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/quorumglass/quorumglass/internal/crypto/signature/lanes"
)

// honestClaims are by a few keys, so that most sign several.
func honestClaims(count int) []Claim {
	claims := make([]Claim, count)
	for i := range claims {
		claims[i] = honestClaim(i % 11)
	}
	return claims
}

func TestHonestBatchesNeedNoLibrary(t *testing.T) {
	if !lanes.Available {
		t.Skip("this processor lacks AVX-512 IFMA")
	}
	for count := 1; count <= mostTogether; count++ {
		if !surelyHold(honestClaims(count)) {
			t.Errorf("%d true claims are not confirmed", count)
		}
	}
}

func TestAFalseClaimIsFoundAnywhereInALongList(t *testing.T) {
	honest := honestClaims(2*mostTogether + 2)
	for at := range honest {
		claims, want := slices.Clone(honest), slices.Repeat([]bool{true}, len(honest))
		claims[at].Message, want[at] = nil, false
		if got := WhichHold(claims); !slices.Equal(got, want) {
			t.Errorf("with a false claim at %d: got %v", at, got)
		}
	}
}

func TestFalseClaimsDoNotCancelOut(t *testing.T) {
	claims, one := honestClaims(12), scalar.NewFromUint64(1)
	for at, change := range map[int]*scalar.Scalar{0: one, 11: scalar.New().Neg(one)} { // both are by one key
		response := must(scalar.NewFromCanonicalBytes(claims[at].Signature[32:]))
		claims[at].Signature = slices.Concat(claims[at].Signature[:32], must(response.Add(response, change).MarshalBinary()))
	}
	if got := WhichHold(claims); got[0] || got[11] || slices.Contains(got[1:11], false) {
		t.Errorf("got %v", got)
	}
}

// With a key and a commitment of small order, a zero meets the equation however they are encoded.
func TestOddEncodingsFareTheSameInALargeBatch(t *testing.T) {
	var encodings [][]byte
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, must(point.MarshalBinary()))
	}
	for _, low := range []byte{0xed, 0xee} { // p and p + 1
		encodings = append(encodings, slices.Concat([]byte{low}, slices.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	}
	for _, encoded := range encodings {
		encodings = append(encodings, slices.Concat(encoded[:31], []byte{encoded[31] ^ 0x80}))
	}
	company := honestClaims(leastTogether)
	for _, key := range encodings {
		for _, commitment := range encodings {
			if c := claim(key, nil, slices.Concat(commitment, make([]byte, 32))); WhichHold(append(company, c))[leastTogether] {
				t.Errorf("the key %x signs with %x", key, commitment)
			}
		}
	}
}
