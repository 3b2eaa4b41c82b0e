package bfv

import "github.com/quorumglass/quorumglass/internal/crypto/transcript"

// Every chain starts with its own label, so that no hash can stand in for another.
const (
	labelG              = "quorumglass/v2/polynomial-g"
	labelOperatorSecret = "quorumglass/v2/operator-secret"
	labelOperatorKey    = "quorumglass/v2/operator-key"
	labelKey            = "quorumglass/v2/job-key"

	labelH                  = "quorumglass/v2/polynomial-h"
	labelAnchorProof        = "quorumglass/v2/anchor-proof"
	labelAnchoredShareProof = "quorumglass/v2/anchored-share-proof"
	labelOpeningSeed        = "quorumglass/v2/opening-seed"
	labelOpening            = "quorumglass/v2/opening"
)

// chainOf returns a chain that has absorbed a label and some fields.
func chainOf(label string, fields ...[]byte) transcript.Chain {
	state := transcript.New(label)
	for _, f := range fields {
		state.Absorb(f)
	}
	return state
}

// OperatorKeyDigest is the digest of an encoded operator key.
func OperatorKeyDigest(data []byte) Digest { return chainOf(labelOperatorKey, data).Digest() }

// KeyDigest is the digest of an encoded job key.
func KeyDigest(data []byte) Digest { return chainOf(labelKey, data).Digest() }

// CiphertextDigest is the digest of an encoded ciphertext, in version 2.
func CiphertextDigest(data []byte) Digest { return V2.HashCiphertext(data).Digest() }
