package ballot

import "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

// A claim is that the holder of a key signed a message.
type claim struct{ key, message, signature []byte }

// signatureRule says which signatures count, for members, the ledger and
// auditors alike: a ballot that one took and another refused would be called
// fraud. It is RFC 8032's equation with the cofactor, and canonical encodings
// only. Without the cofactor, as in the standard library, a signer can make a
// signature that passes in company and fails alone.
var signatureRule = &ed25519.Options{Verify: ed25519.VerifyOptionsFIPS_186_5}

func (c claim) holds() bool {
	// The library would panic on a key of the wrong length.
	return len(c.key) == ed25519.PublicKeySize && ed25519.VerifyWithOptions(c.key, c.message, c.signature, signatureRule)
}

// whichHold is [claim.holds] for each claim. A dozen true claims take half as
// long together as apart.
func whichHold(claims []claim) []bool {
	if len(claims) == 1 {
		return []bool{claims[0].holds()}
	}
	verifier := ed25519.NewBatchVerifierWithCapacity(len(claims))
	verifier.ForceNoPublicKeyExpansion() // it pays only for keys that are kept
	for _, c := range claims {
		verifier.AddWithOptions(c.key, c.message, c.signature, signatureRule)
	}
	_, each := verifier.Verify(nil)
	return each
}
