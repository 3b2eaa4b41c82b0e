package bfv

import (
	"errors"

	"github.com/quorumglass/quorumglass/internal/crypto/proof"
)

// A totalV2 is one ciphertext, less the slots of some groups.
type totalV2 struct {
	sum      *Ciphertext
	withheld []uint32
}

// TotalV2 gives the total of a version 2 job the form of a [Total], and refers to its
// arguments. Its Bytes, C0 and Digest are the ciphertext's, and say nothing of withheld.
func (p *Params) TotalV2(sum *Ciphertext, withheld []uint32) (*Total, error) {
	total := &Total{v2: &totalV2{sum, withheld}, profile: p.Profile, ranges: []SlotRange{{0, p.Slots}}, slots: p.Slots}
	if err := p.checkTotal(total); err != nil {
		return nil, err
	}
	total.data, total.c0 = sum.Bytes(), sum.C0()
	total.digest = CiphertextDigest(total.data)
	return total, nil
}

func (t *totalV2) check(p *Params) error {
	return errors.Join(p.requireV2("totals of version 2"), p.checkCiphertext(t.sum), p.checkWithheld(t.withheld))
}

func (j *Job) newShareVerifierV2(r ring, keyDigest Digest, member int, key *OperatorKey, slice []byte) (*ShareVerifier, error) {
	if err := j.checkOperatorKey(member, key); err != nil {
		return nil, err
	}
	if _, err := j.params.unpackSlice(r, slice); err != nil {
		return nil, err
	}
	j.g() // so that it is not drawn after the close
	return &ShareVerifier{job: j, key: key, slice: slice, state: j.shareChain(keyDigest, member, slice)}, nil
}

// Verify is [ShareVerifier.VerifyAnswer] for a version 2 job's total, less the withheld groups.
func (v *ShareVerifier) Verify(total *Ciphertext, withheld []uint32, share Share) error {
	p := v.job.params
	if err := p.requireV2("totals of version 2"); err != nil {
		return err
	}
	r := newRing(p.Profile)
	defer r.Release()
	statement, err := v.statement(r, total, withheld, share.Value)
	if err != nil {
		return err
	}
	return verify("share", p.Profile.proofs(), statement, share.Proof)
}

// prepareV2 prepares a plain share.
func (j *Job) prepareV2(keyDigest Digest, member int, secret *OperatorSecret, slice []byte) (*ShareProver, error) {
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
	return commitV2(verifier, keyShare, witness)
}

func commitV2(verifier *ShareVerifier, keyShare *keyShare, witness []int8) (*ShareProver, error) {
	commitment, err := proof.Commit(keyShare.params.Profile.proofs(), witness)
	if err != nil {
		return nil, err
	}
	return newShareProver(verifier, keyShare, commitment), nil
}

// Finish is [ShareProver.Answer] for a version 2 job's total, less the withheld groups.
func (p *ShareProver) Finish(total *Ciphertext, withheld []uint32) (Share, error) {
	return p.Answer(&Total{v2: &totalV2{total, withheld}})
}
