package bfv

import (
	"fmt"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// DealingParts are the parts of a dealing, which is their concatenation.
type DealingParts struct {
	KeyPart []byte   // b_i, for [SumKey]
	Slices  [][]byte // for each member in order, for [Params.AddSlices]
	Proof   []byte
}

// SplitDealing cuts a dealing into its parts. It checks only the length and copies nothing.
func (p *Params) SplitDealing(dealing []byte) (DealingParts, error) {
	if len(dealing) <= p.dealingBodySize() || len(dealing) > p.MaxDealingSize() {
		return DealingParts{}, fmt.Errorf("%w: a dealing of this job cannot have %d bytes", ErrMalformed, len(dealing))
	}
	return p.cutDealing(dealing), nil
}

func (p *Params) cutDealing(dealing []byte) DealingParts {
	parts := DealingParts{KeyPart: take(&dealing, p.Profile.KeySize()), Slices: make([][]byte, p.Members)}
	for i := range parts.Slices {
		parts.Slices[i] = take(&dealing, field.PackedLen(p.dealtLen(i+1)))
	}
	parts.Proof = dealing
	return parts
}

// Deal makes a dealer's contribution to the job key, and erases its secrets.
// keys[0] is the operator key of member 1.
func (j *Job) Deal(dealer int, keys []*OperatorKey) ([]byte, error) {
	p := j.params
	r := newRing(p.Profile)
	defer r.Release()
	recipients, err := j.recipients(r, dealer, keys)
	if err != nil {
		return nil, err
	}
	random := transcript.Secret()
	defer random.Wipe()
	witness := p.drawDealingWitness(random)
	defer clear(witness)

	shares := extendShares(r, p.firstShares(r, recipients, witness), p.Members)
	body := j.dealingBody(r, recipients, witness, shares)
	statement, err := j.dealingStatement(r, dealer, recipients, body)
	if err != nil {
		return nil, err
	}
	proved, err := proof.Prove(p.Profile.proofs(), statement, witness)
	if err != nil {
		return nil, err
	}
	return append(body, proved...), nil
}

// VerifyDealing checks a dealer's contribution. keys[0] is the operator key of member 1.
func (j *Job) VerifyDealing(dealer int, keys []*OperatorKey, dealing []byte) error {
	p := j.params
	parts, err := p.SplitDealing(dealing)
	if err != nil {
		return err
	}
	r := newRing(p.Profile)
	defer r.Release()
	recipients, err := j.recipients(r, dealer, keys)
	if err != nil {
		return err
	}
	statement, err := j.dealingStatement(r, dealer, recipients, dealing[:p.dealingBodySize()])
	if err != nil {
		return err
	}
	return p.Profile.verify("dealing", statement, parts.Proof)
}

// recipients checks the arguments of a dealing and transforms the committee's keys.
func (j *Job) recipients(r ring, dealer int, keys []*OperatorKey) ([]triple, error) {
	if err := j.params.checkMember(dealer); err != nil {
		return nil, err
	}
	if len(keys) != len(j.members) {
		return nil, fmt.Errorf("%w: %d keys for %d members", ErrWrongKey, len(keys), len(j.members))
	}
	recipients := make([]triple, len(keys))
	for i, key := range keys {
		if err := j.checkOperatorKey(i+1, key); err != nil {
			return nil, err
		}
		coefficients, err := key.unpack(r)
		if err != nil {
			return nil, err
		}
		recipients[i] = r.nttTriple(coefficients)
	}
	return recipients, nil
}

func (p *Params) drawDealingWitness(random *transcript.Stream) []int8 {
	witness := make([]int8, p.dealingWitnessLen())
	random.Trits(witness)

	// The smudging is the one part that is not uniform trits.
	smudging := make([]int64, p.Slots)
	defer clear(smudging)
	for i := range smudging {
		for range smudgingTerms {
			smudging[i] += random.Within(int64(p.Beta / smudgingTerms))
		}
	}
	p.smudgingDigits().split(cutDealingWitness(p, witness).smudging, smudging)
	return witness
}

// dealtSecret returns x_0 = s‖E.
func (p *Params) dealtSecret(r ring, witness []int8) vector {
	w := cutDealingWitness(p, witness)
	secret := r.Vector(p.width())
	field.FromTrits(secret[:r.degree], w.s)
	copy(secret[r.degree:], p.smudgingDigits().join(r, w.smudging))
	return secret
}

// firstShares returns x_0…x_(t-1), which fix the sharing. A dealer may choose all
// but x_0 freely, and takes for each the negative of its mask, lo(P, r) + e2. That
// looks uniform to all but its member, and makes C2 zero, so it need not be sent.
func (p *Params) firstShares(r ring, recipients []triple, witness []int8) field.Matrix {
	first, unused := r.Matrix(p.Threshold, p.width()), r.Vector(p.width())
	copy(first.Row(0), p.dealtSecret(r, witness))
	for i, w := range cutDealingWitness(p, witness).slices[:p.Threshold-1] {
		x, brief := first.Row(i+1), r.another()
		field.FromTrits(x, w.e2)
		brief.addLoHi(x, unused, recipients[i], brief.ntt(brief.fromTrits(w.r)))
		field.NegVec(x, x)
		brief.Release()
	}
	return first
}

// dealingBody encodes b_i and encrypts row j - 1 of shares to member j. It
// leaves room behind its result for the proof.
func (j *Job) dealingBody(r ring, recipients []triple, witness []int8, shares field.Matrix) []byte {
	p := j.params
	w := cutDealingWitness(p, witness)
	keyPart := r.fromTrits(w.e)
	field.SubVec(keyPart, keyPart, r.product(j.a().forward, r.ntt(r.fromTrits(w.s))))
	body := field.AppendPacked(make([]byte, 0, p.MaxDealingSize()), keyPart)
	for i, key := range recipients {
		body = j.appendSlice(body, i+1, key, w.slices[i], shares.Row(i))
	}
	return body
}

func (j *Job) appendSlice(body []byte, member int, key triple, w sliceWitness[int8], x vector) []byte {
	r := newRing(j.params.Profile)
	defer r.Release()
	elements := r.Vector(j.params.sliceLen())
	s := j.params.cutSlice(elements)
	field.FromTrits(s.c1, w.e1)
	field.FromTrits(s.c2, w.e2)
	field.FromTrits(s.c3, w.e3)

	mask := r.ntt(r.fromTrits(w.r))
	field.AddVec(s.c1, s.c1, r.product(j.g().forward, mask))
	r.addLoHi(s.c2, s.c3, key, mask)
	field.AddVec(s.c2, s.c2, x)
	field.ScaleAddVec(s.c3, x, shift)
	if !j.params.isSentC2(member) {
		copy(s.c2, s.c3)
	}
	return field.AppendPacked(body, elements[:j.params.dealtLen(member)])
}
