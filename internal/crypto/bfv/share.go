package bfv

import (
	"errors"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// A Share is one member's part of the decryption of a job's total.
type Share struct {
	Value []byte // d_j, with zero in the slots of withheld groups
	Proof []byte
}

// A ShareVerifier checks one member's shares. It holds either references to the
// member's key and slice, or the body of its anchor.
type ShareVerifier struct {
	job    *Job
	key    *OperatorKey
	slice  []byte
	anchor []byte
	state  transcript.Chain // has absorbed all that comes before the total
}

// NewShareVerifier does the part of checking a share that does not need the total.
func (j *Job) NewShareVerifier(keyDigest Digest, member int, key *OperatorKey, slice []byte) (*ShareVerifier, error) {
	if err := j.checkOperatorKey(member, key); err != nil {
		return nil, err
	}
	r := newRing(j.params.Profile)
	defer r.Release()
	if _, err := j.params.unpackSlice(r, slice); err != nil {
		return nil, err
	}
	j.g() // so that it is not drawn after the close

	state := chainOf(labelShareProof, j.digest[:], keyDigest[:])
	state.AbsorbUint(uint64(member))
	state.Absorb(slice)
	return &ShareVerifier{job: j, key: key, slice: slice, state: state}, nil
}

// Verify checks a share of total, less the withheld groups.
func (v *ShareVerifier) Verify(total *Ciphertext, withheld []uint32, share Share) error {
	profile := v.job.params.Profile
	r := newRing(profile)
	defer r.Release()
	statement, err := v.statement(r, total, withheld, share.Value)
	if err != nil {
		return err
	}
	return profile.verify("share", statement, share.Proof)
}

// A ShareProver holds the work on a share that can be done before the close,
// which is most of it: the witness does not depend on the total. It holds
// secrets, and makes one share.
type ShareProver struct {
	verifier   *ShareVerifier
	keyShare   *keyShare
	commitment *proof.Commitment
	spent      atomic.Bool
	rings      *field.Pool
	letGo      func() // of the memory that Warm keeps
}

// PrepareShare opens the member's slice, which must be the ledger's sum of
// verified dealings, and commits to the witness of its share.
func (j *Job) PrepareShare(keyDigest Digest, member int, secret *OperatorSecret, slice []byte) (*ShareProver, error) {
	verifier, err := j.NewShareVerifier(keyDigest, member, secret.Public(), slice)
	if err != nil {
		return nil, err
	}
	witness := make([]int8, j.params.shareWitnessLen())
	defer clear(witness)
	keyShare, err := j.params.openSlice(secret, slice, witness)
	if err != nil {
		return nil, err
	}
	return newShareProver(verifier, keyShare, witness)
}

func newShareProver(verifier *ShareVerifier, keyShare *keyShare, witness []int8) (*ShareProver, error) {
	commitment, err := proof.Commit(keyShare.params.Profile.proofs(), witness)
	if err != nil {
		return nil, err
	}
	return &ShareProver{verifier: verifier, keyShare: keyShare, commitment: commitment, rings: &rings, letGo: func() {}}, nil
}

func (p *ShareProver) newRing() ring { return ring{p.rings.Get(), p.keyShare.params.Profile.Degree()} }

// Warm readies the process's memory and tables for Finish, and keeps them ready
// until the prover is spent. It decrypts nothing. Call it at most once, and not
// at the same time as another method.
func (p *ShareProver) Warm() error {
	freeRings, _ := warmRings.Keep()
	p.rings, p.letGo = &warmRings, freeRings
	params := p.verifier.job.params
	zero, err := NewCiphertext(params.Profile, params.Slots)
	if err != nil {
		return err
	}
	r := p.newRing()
	defer r.Release()
	statement, err := p.verifier.statement(r, zero, nil, make([]byte, field.PackedLen(params.Slots)))
	if err != nil {
		return err
	}
	freeProver, err := p.commitment.Rehearse(statement)
	if err != nil {
		return err
	}
	p.letGo = func() { freeProver(); freeRings() }
	return nil
}

// Finish makes the share and erases the prover's secrets. A second call fails
// with [ErrShareSpent].
//
// Call it only with the total, and the groups to withhold, that the ledger has
// committed. Shares of two different ciphertexts under one key, even from two
// provers, cancel the smudging and expose ballots.
func (p *ShareProver) Finish(total *Ciphertext, withheld []uint32) (Share, error) {
	params := p.verifier.job.params
	if err := errors.Join(params.checkCiphertext(total), params.checkWithheld(withheld)); err != nil {
		return Share{}, err
	}
	if p.spent.Swap(true) {
		return Share{}, ErrShareSpent
	}
	defer p.erase()
	r := p.newRing()
	defer r.Release()

	value := p.keyShare.decrypt(p.rings, total, withheld)
	statement, err := p.verifier.statement(r, total, withheld, value)
	if err != nil {
		return Share{}, err
	}
	proved, err := p.commitment.Prove(statement)
	if err != nil {
		return Share{}, err
	}
	return Share{Value: value, Proof: proved}, nil
}

// Discard erases the secrets of a prover whose share is not needed. After
// Finish, or during it, it does nothing.
func (p *ShareProver) Discard() {
	if !p.spent.Swap(true) {
		p.erase()
	}
}

func (p *ShareProver) erase() {
	clear(p.keyShare.x)
	p.commitment.Discard()
	p.letGo()
}
