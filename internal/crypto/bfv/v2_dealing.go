package bfv

import (
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
)

// A dealerV2 is version 2's [dealingScheme].
type dealerV2 struct {
	job        *Job
	number     int
	recipients []triple
}

func (d dealerV2) body(r ring, witness []int8) []byte {
	p := d.job.params
	return d.job.dealingBody(r, d.recipients, witness, extendShares(r, p.firstShares(r, d.recipients, witness), p.Members))
}

func (d dealerV2) statement(r ring, body []byte) (proof.Statement, error) {
	return d.job.dealingStatement(r, d.number, d.recipients, body)
}

// recipients checks the arguments of a dealing and transforms the committee's keys.
func (j *Job) recipients(r ring, dealer int, keys []*OperatorKey) ([]triple, error) {
	if err := j.checkDealer(dealer, keys); err != nil {
		return nil, err
	}
	recipients := make([]triple, len(keys))
	for i, key := range keys {
		coefficients, err := key.unpack(r)
		if err != nil {
			return nil, err
		}
		recipients[i] = r.nttTriple(coefficients)
	}
	return recipients, nil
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
	body := j.startDealing(r, witness)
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
	if !j.params.isSentShare(member) {
		copy(s.c2, s.c3)
	}
	return field.AppendPacked(body, elements[:j.params.dealtLen(member)])
}
