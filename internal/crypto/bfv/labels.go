package bfv

import "github.com/quorumglass/quorumglass/internal/crypto/transcript"

// version is absorbed into the job digest, and so into every proof.
const version = 1

// Every chain starts with its own label, so that no hash can stand in for another.
const (
	labelJob            = "quorumglass/v1/job"
	labelA              = "quorumglass/v1/polynomial-a"
	labelG              = "quorumglass/v1/polynomial-g"
	labelOperatorSecret = "quorumglass/v1/operator-secret"
	labelOperatorKey    = "quorumglass/v1/operator-key"
	labelKey            = "quorumglass/v1/job-key"
	labelEncryption     = "quorumglass/v1/encryption"
	labelCiphertext     = "quorumglass/v1/ciphertext"
	labelDealingProof   = "quorumglass/v1/dealing-proof"
	labelVoteProof      = "quorumglass/v1/ballot-proof"
	labelShareProof     = "quorumglass/v1/share-proof"

	labelH                  = "quorumglass/v1/polynomial-h"
	labelAnchorProof        = "quorumglass/v1/anchor-proof"
	labelAnchoredShareProof = "quorumglass/v1/anchored-share-proof"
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

// CiphertextDigest is the digest of an encoded ciphertext.
func CiphertextDigest(data []byte) Digest { return chainOf(labelCiphertext, data).Digest() }
