package signature

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func flipped(data []byte, at int) []byte {
	data = slices.Clone(data)
	data[at] ^= 1
	return data
}

func claim(key, message, signature []byte) Claim {
	return Claim{Key: key, Message: message, Signature: signature}
}

func recurring(claims ...Claim) []Claim {
	for i := range claims {
		claims[i].Recurs = true
	}
	return claims
}

func honestClaim(name int) Claim {
	key, message := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(name)}, ed25519.SeedSize)), []byte("a message")
	return Claim{Key: key.Public().(ed25519.PublicKey), Message: message, Signature: ed25519.Sign(key, message)}
}

// twistedClaim is signed with points of small order added to the key and the
// commitment, which is where rules for Ed25519 part ways.
func twistedClaim(inKey, inCommitment *curve.EdwardsPoint) Claim {
	secret, nonce, message := scalar.NewFromUint64(12345), scalar.NewFromUint64(67890), []byte("a message")
	encode := func(s *scalar.Scalar, twist *curve.EdwardsPoint) []byte {
		point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s)
		return must(point.Add(point, twist).MarshalBinary())
	}
	key, commitment := encode(secret, inKey), encode(nonce, inCommitment)
	hash := sha512.Sum512(slices.Concat(commitment, key, message))
	response := must(scalar.NewFromBytesModOrderWide(hash[:]))
	response.Mul(response, secret).Add(response, nonce)
	return Claim{Key: key, Message: message, Signature: slices.Concat(commitment, must(response.MarshalBinary()))}
}

func TestASignatureFaresTheSameAloneAndInCompany(t *testing.T) {
	check := func(name string, c Claim, want bool) {
		t.Helper()
		if c.Holds() != want {
			t.Errorf("%s, alone: got %v", name, !want)
		}
		if got := WhichHold([]Claim{honestClaim(1), c, honestClaim(2)}); !slices.Equal(got, []bool{true, want, true}) {
			t.Errorf("%s, between two true claims: got %v, want %v in the middle", name, got, want)
		}
		if got := WhichHold(append(recurring(c), honestClaim(2))); !slices.Equal(got, []bool{want, true}) {
			t.Errorf("%s, kept, beside a key that is not: got %v, want %v first", name, got, want)
		}
		if got := WhichHold(recurring(honestClaim(1), c, honestClaim(2))); !slices.Equal(got, []bool{true, want, true}) {
			t.Errorf("%s, with keys that are kept: got %v, want %v in the middle", name, got, want)
		}
	}
	for _, inKey := range curve.EIGHT_TORSION {
		for _, inCommitment := range curve.EIGHT_TORSION {
			check("twisted", twistedClaim(inKey, inCommitment), true)
		}
	}
	c := honestClaim(0)
	check("honest", c, true)
	check("short key", claim(c.Key[1:], c.Message, c.Signature), false)
	check("short signature", claim(c.Key, c.Message, c.Signature[1:]), false)
	check("other message", claim(c.Key, nil, c.Signature), false)
	for at := range c.Signature {
		check("altered signature", claim(c.Key, c.Message, flipped(c.Signature, at)), false)
		check("altered key", claim(flipped(c.Key, at/2), c.Message, c.Signature), false)
	}

	// Adding the group's order to the response must not give a ballot a second digest.
	order := [32]byte{}
	scalar.BASEPOINT_ORDER.ToBytes(order[:])
	unreduced, carry := slices.Clone(c.Signature), 0
	for i, b := range order {
		carry += int(unreduced[32+i]) + int(b)
		unreduced[32+i], carry = byte(carry), carry>>8
	}
	check("unreduced response", claim(c.Key, c.Message, unreduced), false)
}

// With a key of small order, the neutral point and a zero sign every message.
func TestNobodySignsForAKeyOfSmallOrder(t *testing.T) {
	forged := slices.Concat(must(curve.NewEdwardsPoint().Identity().MarshalBinary()), make([]byte, 32))
	if neutral := forged[:32]; !ed25519.Verify(neutral, nil, forged) {
		t.Fatal("the forgery does not fool even the standard library")
	}
	for _, point := range curve.EIGHT_TORSION {
		c := Claim{Key: must(point.MarshalBinary()), Signature: forged}
		if !SmallOrder(c.Key) || c.Holds() || WhichHold([]Claim{c, honestClaim(1)})[0] || WhichHold(recurring(c, honestClaim(1)))[0] {
			t.Errorf("key %x is taken", c.Key)
		}
	}
	if SmallOrder(honestClaim(1).Key) || SmallOrder(nil) {
		t.Error("a sound key, or none, is said to be of small order")
	}
}

func BenchmarkWhichHold(b *testing.B) {
	for _, count := range []int{6, 48, 384} {
		for _, recurs := range []bool{false, true} {
			claims := make([]Claim, count)
			for i := range claims {
				claims[i] = honestClaim(i)
				claims[i].Recurs = recurs
			}
			b.Run(fmt.Sprintf("%d/recurs=%v", count, recurs), func(b *testing.B) {
				for b.Loop() {
					WhichHold(claims)
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/1000/float64(b.N*count), "us/signature")
			})
		}
	}
}
