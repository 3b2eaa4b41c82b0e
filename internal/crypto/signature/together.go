package signature

// A batch of true claims is the usual case, and some processors can confirm one in about half of the library's time.
// That way only ever says yes. Every no is the library's, so replicas on unlike processors give the same verdicts.

import (
	"crypto/rand"
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/quorumglass/quorumglass/internal/crypto/signature/lanes"
)

// With fewer than leastTogether the library is as quick. mostTogether keeps
// a batch's tables in the processor's cache, and bounds what one false claim wastes.
const leastTogether, mostTogether = 4, 63

// weakKeys has the canonical encodings of the points of small order. Package lanes reads no others.
var weakKeys = sync.OnceValue(func() map[[32]byte]bool {
	keys := map[[32]byte]bool{}
	for _, point := range curve.EIGHT_TORSION {
		keys[*curve.NewCompressedEdwardsY().SetEdwardsPoint(point)] = true
	}
	return keys
})

// surelyHold reports whether all the claims do. It may say no to true ones that no honest signer would make.
//
// A signature (R, s) by the key A holds if 8·(R + h·A - s·B) is neutral, where h is the hash of R, A and the message.
// Each is weighed with 128 random bits, so that false ones cannot cancel out, and a key that signs several is one term.
func surelyHold(claims []Claim) bool {
	const weightBytes = 16
	random := make([]byte, weightBytes*len(claims))
	rand.Read(random)
	var ofBase, weight, product scalar.Scalar
	commitments := make([]lanes.Term, len(claims))
	ofKeys, places := make([]scalar.Scalar, len(claims)), make(map[[32]byte]int, len(claims))
	hash, digest := sha512.New(), make([]byte, 0, sha512.Size)
	for i, c := range claims {
		if len(c.Key) != ed25519.PublicKeySize || len(c.Signature) != ed25519.SignatureSize || weakKeys()[[32]byte(c.Key)] {
			return false
		}
		var bits [scalar.ScalarSize]byte
		copy(bits[:weightBytes], random[i*weightBytes:])
		weight.SetBits(bits[:])
		commitments[i] = lanes.Term{Point: [32]byte(c.Signature), Digits: weight.ToRadix16()}

		if _, err := product.SetCanonicalBytes(c.Signature[32:]); err != nil {
			return false
		}
		ofBase.Sub(&ofBase, product.Mul(&product, &weight))

		hash.Reset()
		hash.Write(c.Signature[:32])
		hash.Write(c.Key)
		hash.Write(c.Message)
		product.SetBytesModOrderWide(hash.Sum(digest))
		place, known := places[[32]byte(c.Key)]
		if !known {
			place = len(places)
			places[[32]byte(c.Key)] = place
		}
		ofKeys[place].Add(&ofKeys[place], product.Mul(&product, &weight))
	}
	terms := make([]lanes.Term, len(places), len(places)+1+len(claims))
	for key, place := range places {
		terms[place] = lanes.Term{Point: key, Digits: ofKeys[place].ToRadix16()}
	}
	terms = append(terms, lanes.Term{Point: *curve.ED25519_BASEPOINT_COMPRESSED, Digits: ofBase.ToRadix16()})
	return lanes.SumIsOfSmallOrder(append(terms, commitments...))
}
