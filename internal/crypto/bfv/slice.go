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

// isSentC2 reports whether a dealing has the member's C2. That of the first t - 1 is zero.
func (p *Params) isSentC2(member int) bool { return member >= p.Threshold }

// dealtLen is the number of elements in the member's slice of one dealing.
func (p *Params) dealtLen(member int) int {
	if p.isSentC2(member) {
		return p.sliceLen()
	}
	return p.sliceLen() - p.width()
}

// unpackDealt decodes the member's slice of one dealing into C1‖C2‖C3.
func (p *Params) unpackDealt(dst vector, member int, data []byte) error {
	err := unpack("a slice", dst[:p.dealtLen(member)], data)
	if s := p.cutSlice(dst); !p.isSentC2(member) {
		copy(s.c3, s.c2)
		clear(s.c2)
	}
	return err
}

// SumSlices adds t verified dealings into one slice for each member. Entry 0
// of the result is for member 1.
func (p *Params) SumSlices(dealings [][]byte) ([][]byte, error) {
	sums := make([][]byte, p.Members)
	for i := range sums {
		var err error
		if sums[i], err = p.SumSlice(dealings, i+1); err != nil {
			return nil, err
		}
	}
	return sums, nil
}

// SumSlice is [Params.SumSlices] for one member.
func (p *Params) SumSlice(dealings [][]byte, member int) ([]byte, error) {
	if err := p.checkMember(member); err != nil {
		return nil, err
	}
	if len(dealings) != p.Threshold {
		return nil, fmt.Errorf("%w: %d dealings, and a key takes %d", ErrThreshold, len(dealings), p.Threshold)
	}
	terms := make([][]byte, len(dealings))
	for i, dealing := range dealings {
		parts, err := p.SplitDealing(dealing)
		if err != nil {
			return nil, err
		}
		terms[i] = parts.Slices[member-1]
	}
	return p.AddSlices(member, terms)
}

// AddSlices adds up one member's slices of the dealings. The sum always has its C2.
func (p *Params) AddSlices(member int, dealt [][]byte) ([]byte, error) {
	r := newRing(p.Profile)
	defer r.Release()
	sum, next := r.Vector(p.sliceLen()), r.Vector(p.sliceLen())
	for _, data := range dealt {
		if err := p.unpackDealt(next, member, data); err != nil {
			return nil, err
		}
		field.AddVec(sum, sum, next)
	}
	return field.AppendPacked(nil, sum), nil
}

// A keyShare is a member's Shamir share of a job's secret key and smudging noise.
type keyShare struct {
	params *Params
	x      vector // x_s‖x_E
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

// String leaves out the secret, so that it cannot leak through a log line.
func (s *keyShare) String() string { return "key share" }
