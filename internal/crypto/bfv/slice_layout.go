package bfv

import "slices"

// A slice carries a Shamir share x, which may be any elements at all, to the seat
// whose key is P. It is also a commitment to x, which the seat's share opens:
//
//	A1 = g·r + e1
//	C  = [P·r] + e4 + σ·fold(r)
//	A4 = [h′·r] + e5 + φ·fold(e2_s)
//	A3 = [h″·r] + e3 + Σ φ^i·(plane i of e2_E)     for each run of ℓ planes
//	A2 = [h_0·r‖h_1·r‖…] + e2 + x
//
// C gives r to the owner of P, and A1 leaves r one value. With r, A4 and A3 give
// e2 and leave it one value too. So A2 gives x.
type sliceLines struct {
	a1, c, a4, a3, a2 vector
}

// A sliceOpening is the randomness of a slice, or a vector of weights on it. It is
// trits in a dealing, and within ±t in a sum of t dealings.
type sliceOpening struct {
	r, e2, e3, e5, e1, e4 vector
}

// A sliceLayout has the lengths of version 3's slices, which follow from N, t and K′.
type sliceLayout struct {
	degree, threshold, smudged int
	// ofMask packs r into C, above the noise of a decryption. ofNoise packs e2 into A4 and A3.
	ofMask, ofNoise radix
}

func (p *Params) layout() sliceLayout {
	return newSliceLayout(p.Profile.Degree(), p.Threshold, p.Smudged)
}

func newSliceLayout(degree, t, smudged int) sliceLayout {
	return sliceLayout{degree, t, smudged, newRadix(t, t*(2*degree+1)), newRadix(t, t)}
}

// planeLen is the length of each plane of e2_E, and of each run's part of A3.
func (l sliceLayout) planeLen() int { return min(l.smudged, l.degree) }

func (l sliceLayout) planes() int { return l.smudged / l.planeLen() }
func (l sliceLayout) runs() int   { return l.ofNoise.foldedLen(l.planes()) }

func (l sliceLayout) cLen() int  { return l.ofMask.foldedLen(l.degree) }
func (l sliceLayout) a4Len() int { return l.ofNoise.foldedLen(l.degree) }
func (l sliceLayout) a3Len() int { return l.runs() * l.planeLen() }
func (l sliceLayout) a2Len() int { return l.degree + l.smudged }

// headLen is how many of A1's coefficients a share proves. They are enough to fix r.
func (l sliceLayout) headLen() int { return 11 * l.degree / 64 }

func (l sliceLayout) sliceLen() int { return l.degree + l.cLen() + l.a4Len() + l.a3Len() + l.a2Len() }

// openingLen counts r, and one noise value for each element of the slice.
func (l sliceLayout) openingLen() int { return l.degree + l.sliceLen() }

// provedLen counts the front of an opening that a share proves, which ends with the head of e1.
func (l sliceLayout) provedLen() int { return l.openingLen() - l.cLen() - l.degree + l.headLen() }

func (l sliceLayout) cutLines(v vector) sliceLines {
	return sliceLines{a1: take(&v, l.degree), c: take(&v, l.cLen()), a4: take(&v, l.a4Len()), a3: take(&v, l.a3Len()), a2: v}
}

// cutOpening takes a whole opening, or the front that a share proves.
func (l sliceLayout) cutOpening(v vector) (o sliceOpening) {
	o.r, o.e2, o.e3, o.e5 = take(&v, l.degree), take(&v, l.a2Len()), take(&v, l.a3Len()), take(&v, l.a4Len())
	o.e1 = take(&v, min(l.degree, len(v)))
	o.e4 = v
	return o
}

// eachRun pairs each run's part of A3 with its planes of e2_E.
func (l sliceLayout) eachRun(a3, e2 vector, visit func(packed, planes vector)) {
	for planes := range slices.Chunk(e2[l.degree:], l.ofNoise.count*l.planeLen()) {
		visit(take(&a3, l.planeLen()), planes)
	}
}

// packNoise maps e2 to its digits' terms in A4 and A3.
func (l sliceLayout) packNoise(apply direction, lines sliceLines, e2 vector) {
	l.ofNoise.fold(apply, lines.a4, e2[:l.degree])
	l.eachRun(lines.a3, e2, func(packed, planes vector) { l.ofNoise.stack(apply, packed, planes) })
}
