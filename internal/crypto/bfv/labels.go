package bfv

import "github.com/quorumglass/quorumglass/internal/crypto/transcript"

// version is absorbed into the job digest, and so into every proof.
const version = 2

// Every chain starts with its own label, so that no hash can stand in for another.
const (
	labelJob            = "quorumglass/v2/job"
	labelA              = "quorumglass/v2/polynomial-a"
	labelG              = "quorumglass/v2/polynomial-g"
	labelOperatorSecret = "quorumglass/v2/operator-secret"
	labelOperatorKey    = "quorumglass/v2/operator-key"
	labelKey            = "quorumglass/v2/job-key"
	labelEncryption     = "quorumglass/v2/encryption"
	labelCiphertext     = "quorumglass/v2/ciphertext"
	labelDealingProof   = "quorumglass/v2/dealing-proof"
	labelVoteProof      = "quorumglass/v2/ballot-proof"
	labelVoteMasks      = "quorumglass/v2/ballot-masks"
	labelShareProof     = "quorumglass/v2/share-proof"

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

// CiphertextDigest is the digest of an encoded ciphertext.
func CiphertextDigest(data []byte) Digest { return chainOf(labelCiphertext, data).Digest() }
