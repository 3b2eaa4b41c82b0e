package bfv

import (
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
)

// A voteWitness names the parts of a vote's witness, or of a vector of weights on it.
type voteWitness[T any] struct {
	u, e1 []T
	e0    []T // its digits
	vote  bits[T]
	slack bits[T] // Max - Min for each question
}

// bits are trits x that are held to 0 or 1 by twins x′ = x - 1, which must be trits too.
type bits[T any] struct {
	x, xPrime []T
}

func (p *Params) slackBits() (count int) {
	for _, q := range p.Questions {
		count += q.Max - q.Min
	}
	return count
}

func (p *Params) voteWitnessLen() int {
	return 2*p.Profile.Degree() + voteNoiseDigits.count*p.Counters + 2*(p.Counters+p.slackBits())
}

func cutVoteWitness[T any](p *Params, v []T) voteWitness[T] {
	n, k, slack := p.Profile.Degree(), p.Counters, p.slackBits()
	return voteWitness[T]{
		u:     take(&v, n),
		e1:    take(&v, n),
		e0:    take(&v, voteNoiseDigits.count*k),
		vote:  bits[T]{x: take(&v, k), xPrime: take(&v, k)},
		slack: bits[T]{x: take(&v, slack), xPrime: take(&v, slack)},
	}
}

// voteEquations are, in order,
//
//	a·u + e1 = c1
//	[b·u] + e0 + Δ·m = c0
//	x - x′ = 1                          for each bit of m, then of the slack
//	Σ vote bits + Σ slack bits = Max    for each question
type voteEquations struct {
	job        *Job
	key        *Key
	ciphertext *Ciphertext
}

// voteStatement takes the ciphertext in both its forms, since each caller has both.
func (j *Job) voteStatement(key *Key, credential []byte, c *Ciphertext, encoded []byte) proof.Statement {
	p := j.params
	return proof.Statement{
		WitnessLen: p.voteWitnessLen(),
		Equations:  p.width() + p.Counters + p.slackBits() + len(p.Questions),
		Chain:      chainOf(labelVoteProof, j.digest[:], key.digest[:], credential, encoded),
		Transpose:  voteEquations{job: j, key: key, ciphertext: c}.transpose,
	}
}

// transpose turns weights on the equations into weights on the witness, and
// returns the weighted sum of the right-hand sides.
func (eq voteEquations) transpose(dst, weights vector) field.Element {
	p := eq.job.params
	r := newRing(p.Profile)
	defer r.Release()
	w := cutVoteWitness(p, dst)
	sum := field.Dot(weights[:p.width()], eq.ciphertext.elements)
	onC1, onC0 := take(&weights, r.degree), take(&weights, p.Counters)

	sumProducts(w.u, term{eq.job.a().transposed, r.ntt(onC1)}, term{eq.key.b().transposed, r.ntt(onC0)})
	copy(w.e1, onC1)
	voteNoiseDigits.spread(w.e0, onC0)

	for _, b := range []bits[field.Element]{w.vote, w.slack} {
		for i, weight := range take(&weights, len(b.x)) {
			b.x[i], b.xPrime[i] = weight, field.Neg(weight)
			sum = field.Add(sum, weight)
		}
	}
	field.ScaleAddVec(w.vote.x, onC0, p.Delta)

	for i, q := range p.Questions {
		addToEach(take(&w.vote.x, q.Options), weights[i])
		addToEach(take(&w.slack.x, q.Max-q.Min), weights[i])
		sum = field.Add(sum, field.Mul(weights[i], field.Element(q.Max)))
	}
	return sum
}

func addToEach(v vector, x field.Element) {
	for i := range v {
		v[i] = field.Add(v[i], x)
	}
}
