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
	Value []byte // d_j; in version 2, with zero in the slots of withheld groups
	Proof []byte
}

// A ShareVerifier checks one member's shares. It refers to the member's slice.
type ShareVerifier struct {
	job    *Job
	slice  []byte
	state  transcript.Chain // has absorbed all that comes before the total
	sealer *sealer          // in version 3

	// In version 2 it has either the member's key and slice, or the body of its anchor.
	key    *OperatorKey
	anchor []byte
}

// NewShareVerifier does the part of checking a share that does not need the total.
// Version 3 does not look at the operator key, which may be nil.
func (j *Job) NewShareVerifier(keyDigest Digest, member int, key *OperatorKey, slice []byte) (*ShareVerifier, error) {
	r := newRing(j.params.Profile)
	defer r.Release()
	if j.params.Version == V2 {
		return j.newShareVerifierV2(r, keyDigest, member, key, slice)
	}
	verifier, _, err := j.newShareVerifier(r, keyDigest, member, slice)
	return verifier, err
}

// newShareVerifier also returns the slice, decoded.
func (j *Job) newShareVerifier(r ring, keyDigest Digest, member int, data []byte) (*ShareVerifier, vector, error) {
	slice, err := r.unpack("a slice", j.params.sliceLen(), data)
	if err := errors.Join(j.params.checkMember(member), err); err != nil {
		return nil, nil, err
	}
	digest := chainOf(V3.label("slice"), data).Digest()
	return &ShareVerifier{job: j, slice: data, state: j.shareChain(keyDigest, member, digest[:]), sealer: j.sealer()}, slice, nil
}

// WithSlice returns a verifier that refers to another copy of the same slice, which it does not check. One that is given nil
// is small enough to keep while the slice is on a disk, and cannot verify.
func (v *ShareVerifier) WithSlice(slice []byte) *ShareVerifier {
	moved := *v
	moved.slice = slice
	return &moved
}

// shareChain takes the slice's digest, or in version 2 the whole slice.
func (j *Job) shareChain(keyDigest Digest, member int, slice []byte) transcript.Chain {
	state := chainOf(j.params.Version.label("share-proof"), j.digest[:], keyDigest[:])
	state.AbsorbUint(uint64(member))
	state.Absorb(slice)
	return state
}

// VerifyAnswer checks the member's share of a total.
func (v *ShareVerifier) VerifyAnswer(total *Total, share Share) error {
	p := v.job.params
	if err := p.checkTotal(total); err != nil {
		return err
	}
	if p.Version == V2 {
		return v.Verify(total.v2.sum, total.v2.withheld, share)
	}
	r := newRing(p.Profile)
	defer r.Release()
	statement, err := v.statementOf(r, total, share.Value)
	if err != nil {
		return err
	}
	return verify("share", p.Profile.shareProofs(), statement, share.Proof)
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

// PrepareShare opens the member's slice, which must be its own sum of the dealings
// that the log names, and commits to the witness of its share. In version 3 the
// prover holds 1.6 MB or more, so it should be made shortly before the close.
func (j *Job) PrepareShare(keyDigest Digest, member int, secret *OperatorSecret, slice []byte) (*ShareProver, error) {
	if j.params.Version == V2 {
		return j.prepareV2(keyDigest, member, secret, slice)
	}
	r := newRing(j.params.Profile)
	defer r.Release()
	opened, err := j.openSeat(r, keyDigest, member, secret, slice)
	if err != nil {
		return nil, err
	}
	return opened.prepare()
}

func newShareProver(verifier *ShareVerifier, keyShare *keyShare, commitment *proof.Commitment) *ShareProver {
	return &ShareProver{verifier: verifier, keyShare: keyShare, commitment: commitment, rings: &rings, letGo: func() {}}
}

func (p *ShareProver) newRing() ring { return ring{p.rings.Get(), p.keyShare.params.Profile.Degree()} }

// Warm readies the process's memory and tables for Answer, and keeps them ready
// until the prover is spent. It decrypts nothing. Call it at most once, and not
// at the same time as another method.
func (p *ShareProver) Warm() error {
	freeRings, _ := warmRings.Keep()
	p.rings, p.letGo = &warmRings, freeRings
	zero, err := p.verifier.job.params.zeroTotal()
	if err != nil {
		return err
	}
	r := p.newRing()
	defer r.Release()
	statement, err := p.verifier.statementOf(r, zero, make([]byte, zero.ValueSize()))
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

// Answer makes the share and erases the prover's secrets. A second call fails
// with [ErrShareSpent].
//
// Call it only with the total that the cosigned log names, and record [Total.Digest]
// before the share leaves. Shares of two totals under one key, even from two provers,
// cancel the smudging: they expose ballots, and above 256 slots the key.
func (p *ShareProver) Answer(total *Total) (Share, error) {
	if err := p.verifier.job.params.checkTotal(total); err != nil {
		return Share{}, err
	}
	if p.spent.Swap(true) {
		return Share{}, ErrShareSpent
	}
	defer p.erase()
	r := p.newRing()
	defer r.Release()

	value := p.keyShare.valueOf(p.rings, total)
	statement, err := p.verifier.statementOf(r, total, value)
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
// Answer, or during it, it does nothing.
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
