package bfv

import (
	"fmt"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// A slice carries a Shamir share x, which may be any elements at all, to one
// member. C2 holds x and C3 holds shift·x, each with small noise; the member
// cancels x between the two, reads off the noise, and so gets x exactly.
type slice struct {
	c1, c2, c3 vector
}

const (
	shiftBits = 25
	shift     = 1 << shiftBits
)

func (p *Params) cutSlice(v vector) slice {
	return slice{c1: take(&v, p.Profile.Degree()), c2: take(&v, p.width()), c3: take(&v, p.width())}
}

func (p *Params) unpackSlice(r ring, data []byte) (slice, error) {
	v, err := r.unpack("a slice", p.sliceLen(), data)
	return p.cutSlice(v), err
}

// openSlice decrypts a member's slice, and writes the witness of its share.
func (p *Params) openSlice(secret *OperatorSecret, data []byte, witness []int8) (*keyShare, error) {
	if secret.profile != p.Profile {
		return nil, fmt.Errorf("%w: a %v secret for a %v job", ErrWrongKey, secret.profile, p.Profile)
	}
	r := newRing(p.Profile)
	defer r.Release()
	s, err := p.unpackSlice(r, data)
	if err != nil {
		return nil, err
	}
	secret.derive(witness[:6*r.degree])
	w := cutShareWitness(p, witness)
	y2, y3 := s.c2, s.c3
	r.addLoHi(y2, y3, r.nttTriple(r.fromTrits(w.z)), r.ntt(s.c1))

	noise := make([]int64, 2*p.width())
	defer clear(noise)
	v2, v3 := noise[:p.width()], noise[p.width():]
	x := make(vector, p.width())
	for i := range x {
		// x cancels, which leaves shift·v2 - v3. The right shift is a floor.
		delta := field.Centered(field.Sub(field.Mul(shift, y2[i]), y3[i]))
		v2[i] = (delta + shift/2) >> shiftBits
		v3[i] = shift*v2[i] - delta
		x[i] = field.Sub(y2[i], field.FromInt(v2[i]))
	}
	noiseDigits := p.sliceNoiseDigits()
	if !noiseDigits.covers(noise) {
		clear(x)
		return nil, fmt.Errorf("%w: the slice is not a sum of dealings to it", ErrWrongKey)
	}
	noiseDigits.split(w.v2, v2)
	noiseDigits.split(w.v3, v3)
	return &keyShare{params: p, x: x}, nil
}

// decrypt returns d_j = [c1·x_s] + x_E, the value of a share of c, with no
// proof. c must be of the key share's job. Two values from one key share
// cancel its smudging, so whoever publishes them gives the key share away.
func (s *keyShare) decrypt(pool *field.Pool, c *Ciphertext, withheld []uint32) []byte {
	r := ring{pool.Get(), s.params.Profile.Degree()}
	defer r.Release()
	xs, xE := s.x[:r.degree], s.x[r.degree:]
	d := r.product(r.ntt(c.c1()), r.ntt(xs))[:len(xE)]
	field.AddVec(d, d, xE)
	s.params.withhold(d, withheld)
	return field.AppendPacked(nil, d)
}

// A triple is an operator's key P, or its secret z.
type triple [3]nttPoly

// nttTriple transforms three polynomials that lie end to end.
func (r ring) nttTriple(v vector) (t triple) {
	for c := range t {
		t[c] = r.ntt(take(&v, r.degree))
	}
	return t
}

// addLoHi adds lo(p, v) and hi(p, v) to two vectors of N + k entries. The
// third product serves both, k coefficients each.
func (r ring) addLoHi(lo, hi vector, p triple, v nttPoly) {
	n, k := r.degree, len(lo)-r.degree
	field.AddVec(lo[:n], lo[:n], r.product(p[0], v))
	field.AddVec(hi[:n], hi[:n], r.product(p[1], v))
	tails := r.product(p[2], v)
	field.AddVec(lo[n:], lo[n:], tails[:k])
	field.AddVec(hi[n:], hi[n:], tails[k:2*k])
}

// splitLoHi is the transpose of the way addLoHi cuts up its three products:
// given weights on lo and hi, it returns the weights on each product.
func (r ring) splitLoHi(lo, hi vector) triple {
	n := r.degree
	return triple{r.ntt(lo[:n]), r.ntt(hi[:n]), r.ntt(lo[n:], hi[n:])}
}

// insertC2 turns C1‖C3, at the front of v, into C1‖C2‖C3 with a C2 of zero.
func (p *Params) insertC2(v vector) {
	s := p.cutSlice(v)
	copy(s.c3, s.c2)
	clear(s.c2)
}
