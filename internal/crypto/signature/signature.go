// Package signature says which Ed25519 signatures count, for members, replicas
// and auditors alike. If two of them could differ, replicas would fork, and a
// ballot that one took and another refused would be called fraud.
//
// The rule is RFC 8032's equation with the cofactor, canonical encodings only,
// and no key of small order. Without the cofactor, as in the standard library,
// a signer can make a signature that passes in company and fails alone. And
// anybody can sign for a key of small order.
package signature

import (
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

var rule = &ed25519.Options{Verify: &ed25519.VerifyOptions{AllowSmallOrderR: true}}

// A Claim is that the holder of a key signed a message.
type Claim struct{ Key, Message, Signature []byte }

// Holds reports whether the claim is true.
func (c Claim) Holds() bool {
	// The library would panic on a key of the wrong length.
	return len(c.Key) == ed25519.PublicKeySize && ed25519.VerifyWithOptions(c.Key, c.Message, c.Signature, rule)
}

// WhichHold is [Claim.Holds] for each claim. A dozen true claims take half as
// long together as apart.
func WhichHold(claims []Claim) []bool {
	if len(claims) == 1 {
		return []bool{claims[0].Holds()}
	}
	verifier := ed25519.NewBatchVerifierWithCapacity(len(claims))
	verifier.ForceNoPublicKeyExpansion() // it pays only for keys that are kept
	for _, c := range claims {
		verifier.AddWithOptions(c.Key, c.Message, c.Signature, rule)
	}
	_, each := verifier.Verify(nil)
	return each
}

// SmallOrder reports whether key is a point of small order, for which no
// signature counts. Whatever is given to such a key is lost.
func SmallOrder(key []byte) bool {
	encoded, err := curve.NewCompressedEdwardsYFromBytes(key)
	if err != nil {
		return false
	}
	point, err := curve.NewEdwardsPoint().SetCompressedY(encoded)
	return err == nil && point.IsSmallOrder()
}
