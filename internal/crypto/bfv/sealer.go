package bfv

import (
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// A sealer makes and opens one job's slices.
type sealer struct {
	sliceLayout
	g, ofA4    publicPoly
	ofA3, ofA2 []publicPoly
}

// sealer draws the polynomials that the network's jobs have not needed before.
func (j *Job) sealer() *sealer { return j.polys.sealer(j.params.layout()) }

func (n *networkPolys) sealer(l sliceLayout) *sealer {
	return &sealer{l, n.g(), n.ofLine("A4", 1)[0], n.ofLine("A3", l.runs()), n.ofLine("A2", 1+l.planes())}
}

// multiply sets each line to the terms that r makes in it. With no key it leaves out C.
func (s *sealer) multiply(r ring, lines sliceLines, key nttPoly, mask vector) {
	r = r.another()
	defer r.Release()
	transformed, product := r.ntt(mask), r.Vector(s.degree)
	fill := func(line vector, polys ...publicPoly) {
		for _, poly := range polys {
			sumProducts(product, term{poly.forward, transformed})
			line = line[copy(line, product):]
		}
	}
	fill(lines.a1, s.g)
	fill(lines.a4, s.ofA4)
	fill(lines.a3, s.ofA3...)
	fill(lines.a2, s.ofA2...)
	if key != nil {
		fill(lines.c, publicPoly{forward: key})
		s.ofMask.fold(adding, lines.c, mask)
	}
}

// seal sets lines to the slice of an x of zero. So A2 is the mask alone.
func (s *sealer) seal(r ring, lines sliceLines, key nttPoly, o sliceOpening) {
	s.multiply(r, lines, key, o.r)
	s.packNoise(adding, lines, o.e2)
	field.AddVec(lines.a1, lines.a1, o.e1)
	field.AddVec(lines.c, lines.c, o.e4)
	field.AddVec(lines.a4, lines.a4, o.e5)
	field.AddVec(lines.a3, lines.a3, o.e3)
	field.AddVec(lines.a2, lines.a2, o.e2)
}

// setNoise copies each line but A2 to the noise that stands in it.
func (o sliceOpening) setNoise(lines sliceLines) {
	copy(o.e1, lines.a1)
	copy(o.e4, lines.c)
	copy(o.e5, lines.a4)
	copy(o.e3, lines.a3)
}

// transpose is that of seal: it turns weights on the lines into weights w on the opening,
// and returns the weighted sum of the lines. A1's weights may stop short, and C may have none.
//
// The caller gives the terms of the products in C and A2, since it may have their weights' NTTs already.
func (s *sealer) transpose(r ring, w sliceOpening, on, lines sliceLines, terms []term) field.Element {
	terms = append(terms, term{s.ofA4.transposed, r.ntt(on.a4)})
	sumProducts(w.r, term{s.g.transposed, r.ntt(on.a1)}, r.appendTransposed(terms, s.ofA3, on.a3)...)
	w.setNoise(on)
	copy(w.e2, on.a2)
	s.packNoise(transposing, on, w.e2)

	sum := field.Dot(on.a1, lines.a1[:len(on.a1)])
	if len(on.c) > 0 {
		s.ofMask.fold(transposing, on.c, w.r)
		sum = field.Add(sum, field.Dot(on.c, lines.c))
	}
	sum = field.Add(sum, field.Dot(on.a4, lines.a4))
	sum = field.Add(sum, field.Dot(on.a3, lines.a3))
	return field.Add(sum, field.Dot(on.a2, lines.a2))
}

// appendTransposed takes weights on the front of polys[0]·r‖polys[1]·r‖…, and appends their terms in the weights on r.
func (r ring) appendTransposed(terms []term, polys []publicPoly, weights vector) []term {
	for part := range slices.Chunk(weights, r.degree) {
		terms = append(terms, term{take(&polys, 1)[0].transposed, r.ntt(part)})
	}
	return terms
}

// unwrap is step 1 of opening a summed slice, and the only one that uses the operator's
// secret: it reads r off C + [z·A1]. That sum would give z away, and is wiped. So would an
// r from a chosen slice, which must therefore go nowhere unless open accepts it.
func (s *sealer) unwrap(r ring, lines sliceLines, z []int8) (mask vector) {
	mask = r.Vector(s.degree)
	r = r.another()
	defer r.Release()
	carrier := r.product(r.ntt(r.fromTrits(z)), r.ntt(lines.a1))[:len(lines.c)]
	field.AddVec(carrier, carrier, lines.c)
	s.ofMask.unstack(mask, carrier)
	return mask
}

// errNoOpening is the one way in which a well-formed slice fails to open.
var errNoOpening = fmt.Errorf("%w: the slice is not a sum of dealings to it", ErrWrongKey)

// open is steps 2 and 3. Given r, it returns the whole opening and x, which live as long
// as the ring. It refuses, in constant time, unless all six parts are within ±t. So whether
// a slice opens is a fact about the slice, and tells nothing of z.
//
// With no key it cannot check e4. That is safe only for an r that has passed with one.
func (s *sealer) open(r ring, slice vector, key nttPoly, mask vector) (opening, x vector, err error) {
	opening, rest := r.Vector(s.openingLen()), r.Vector(s.sliceLen())
	o, lines := s.cutOpening(opening), s.cutLines(rest)
	s.multiply(r, lines, key, mask)
	field.SubVec(rest, slice, rest)
	if key == nil {
		clear(lines.c)
	}

	copy(o.r, mask)
	s.ofNoise.unstack(o.e2[:s.degree], lines.a4)
	s.eachRun(lines.a3, o.e2, func(packed, planes vector) { s.ofNoise.unstack(planes, packed) })
	s.packNoise(subtracting, lines, o.e2)
	o.setNoise(lines)
	field.SubVec(lines.a2, lines.a2, o.e2)

	values := centered(opening)
	defer clear(values)
	if !s.openingDigits().covers(values) {
		return nil, nil, errNoOpening
	}
	return opening, lines.a2, nil
}

// openWith takes all three steps. The secret must be that of the seat's pinned key.
func (s *sealer) openWith(r ring, secret *OperatorSecret, pinned Digest, slice vector) (opening, x vector, err error) {
	z := make([]int8, s.degree)
	defer clear(z)
	key, err := secret.firstKey(r, pinned, z)
	if err != nil {
		return nil, nil, err
	}
	return s.open(r, slice, key, s.unwrap(r, s.cutLines(slice), z))
}

// openingDigits are the digits of a summed slice's opening.
func (l sliceLayout) openingDigits() digits { return digitsWithin(int64(l.threshold)) }

// centered returns the integers within ±q/2 that v stands for.
func centered(v vector) []int64 {
	values := make([]int64, len(v))
	for i, element := range v {
		values[i] = field.Centered(element)
	}
	return values
}

// encodeMask writes each coefficient of a summed r, plus t, as a byte.
func (l sliceLayout) encodeMask(mask vector) []byte {
	data := make([]byte, len(mask))
	for i, element := range mask {
		data[i] = byte(field.Add(element, uint64(l.threshold)))
	}
	return data
}

// decodeMask leaves it to open to refuse a byte above 2t.
func (l sliceLayout) decodeMask(r ring, data []byte) vector {
	mask := r.Vector(len(data))
	for i, b := range data {
		mask[i] = field.Sub(uint64(b), uint64(l.threshold))
	}
	return mask
}
