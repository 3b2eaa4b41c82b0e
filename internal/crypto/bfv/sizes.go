package bfv

import (
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
	"github.com/quorumglass/quorumglass/internal/crypto/shortproof"
)

// SeedSize is the length of the secret from which a key, or an encryption's randomness, is derived.
const SeedSize = 32

// KeySize is the exact size of a job key, and of a dealing's part of it.
// A version 3 operator key has that size too, and a version 2 one three times as much.
func (p Profile) KeySize() int { return field.PackedLen(p.Degree()) }

// CiphertextSize is the exact size of a ciphertext.
func (p *Params) CiphertextSize() int { return field.PackedLen(p.width()) }

// SliceSize is the exact size of one member's summed slice.
func (p *Params) SliceSize() int { return field.PackedLen(p.sliceLen()) }

// ShareValueSize is the exact size of a share's value, and of a total's C0, in version 2.
// In version 3 it is their bound, and [Total.ValueSize] is exact.
func (p *Params) ShareValueSize() int { return field.PackedLen(p.Decrypted) }

// ReleaseSize is the exact size of the release of a lock.
func (p Profile) ReleaseSize() int { return p.Degree() }

// PadSize is the exact size of the pad that a release gives.
func (p *Params) PadSize() int { return field.PackedLen(p.Decrypted) }

// MaxDealingSize bounds a dealing with its proof. Proofs vary a little in length.
func (p *Params) MaxDealingSize() int {
	return p.dealingBodySize() + proof.MaxSize(p.dealingProofs(), p.dealingWitnessLen())
}

// MaxVoteProofSize bounds the proof that [Job.EncryptVote] makes.
func (p *Params) MaxVoteProofSize() int {
	return shortproof.MaxSize(p.voteProofs(), p.committedLen(), p.checkedLen())
}

// MaxShareProofSize bounds a share's proof. An anchored share's is the smaller.
func (p *Params) MaxShareProofSize() int {
	if p.Version == V2 {
		return proof.MaxSize(p.Profile.proofs(), p.shareWitnessLen())
	}
	return p.layout().shareWitness().MaxProofSize(p.Profile.shareProofs())
}

// dealingBodySize is the size of a dealing without its proof.
func (p *Params) dealingBodySize() int {
	whole := p.Members - p.Threshold + 1
	return p.Profile.KeySize() + whole*p.SliceSize() + (p.Seats()-whole)*field.PackedLen(p.dealtLen(1))
}

// width is N + k, the length of a polynomial followed by one entry for each slot.
func (p *Params) width() int { return p.Profile.Degree() + p.Slots }
