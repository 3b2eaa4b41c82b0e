package bfv

import (
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
	"github.com/quorumglass/quorumglass/internal/crypto/shortproof"
)

// SeedSize is the length of the secret from which a key, or an encryption's randomness, is derived.
const SeedSize = 32

// KeySize is the exact size of a job key, and of a dealing's part of it.
func (p Profile) KeySize() int { return field.PackedLen(p.Degree()) }

// CiphertextSize is the exact size of a ciphertext.
func (p *Params) CiphertextSize() int { return field.PackedLen(p.width()) }

// SliceSize is the exact size of one member's summed slice.
func (p *Params) SliceSize() int { return field.PackedLen(p.sliceLen()) }

// ShareValueSize is the exact size of a share's value, and of a ciphertext's C0.
func (p *Params) ShareValueSize() int { return field.PackedLen(p.Slots) }

// MaxDealingSize bounds a dealing with its proof. Proofs vary a little in length.
func (p *Params) MaxDealingSize() int {
	return p.dealingBodySize() + proof.MaxSize(p.Profile.proofs(), p.dealingWitnessLen())
}

// MaxVoteProofSize bounds the proof that [Job.EncryptVote] makes.
func (p *Params) MaxVoteProofSize() int {
	return shortproof.MaxSize(p.voteProofs(), p.committedLen(), p.checkedLen())
}

// AnchorBodySize is the exact size of an anchor without its proof.
func (p *Params) AnchorBodySize() int { return field.PackedLen(p.anchorBodyLen()) }

// MaxAnchorSize bounds an anchor with its proof.
func (p *Params) MaxAnchorSize() int {
	return p.AnchorBodySize() + proof.MaxSize(p.Profile.proofs(), p.anchorWitnessLen())
}

// MaxShareProofSize bounds a share's proof. An anchored share's is the smaller.
func (p *Params) MaxShareProofSize() int {
	return proof.MaxSize(p.Profile.proofs(), p.shareWitnessLen())
}

// dealingBodySize is the size of a dealing without its proof.
func (p *Params) dealingBodySize() int {
	size := p.Profile.KeySize()
	for member := 1; member <= p.Members; member++ {
		size += field.PackedLen(p.dealtLen(member))
	}
	return size
}

// width is N + k, the length of a polynomial followed by one entry for each slot.
func (p *Params) width() int { return p.Profile.Degree() + p.Slots }

// sliceLen is the number of elements in C1‖C2‖C3.
func (p *Params) sliceLen() int { return p.Profile.Degree() + 2*p.width() }
