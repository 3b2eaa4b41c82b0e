package bfv

import (
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
)

// A dealer is version 3's [dealingScheme].
type dealer struct {
	*sealer
	job    *Job
	number int
	keys   []nttPoly // each seat's P
}

func (j *Job) newDealer(r ring, number int, keys []*OperatorKey) (*dealer, error) {
	if err := j.checkDealer(number, keys); err != nil {
		return nil, err
	}
	d := &dealer{sealer: j.sealer(), job: j, number: number, keys: make([]nttPoly, len(keys))}
	for i, key := range keys {
		var err error
		if d.keys[i], err = key.first(r); err != nil {
			return nil, err
		}
	}
	return d, nil
}

// body shares x_0 = s‖E. A dealer may choose t - 1 shares freely, and takes for each the
// negative of its mask. That looks uniform to all but its member, and makes A2 zero, so
// it need not be sent. The lock's x is chosen likewise, and its x_E, the pad, is added to E.
func (d *dealer) body(r ring, witness []int8) []byte {
	p := d.job.params
	body, first := d.job.startDealing(r, witness), r.Matrix(p.Threshold, d.a2Len())
	copy(first.Row(0), p.dealtSecret(r, witness))

	takeDealerSecret(p, &witness)
	sealed, opening := r.Matrix(len(d.keys), d.sliceLen()), r.Vector(d.openingLen())
	for i, key := range d.keys {
		field.FromTrits(opening, take(&witness, len(opening)))
		d.seal(r, d.cutLines(sealed.Row(i)), key, d.cutOpening(opening))
	}
	a2 := func(seat int) vector { return d.cutLines(sealed.Row(seat - 1)).a2 }
	for member := 1; member < p.Threshold; member++ {
		field.NegVec(first.Row(member), a2(member))
	}
	if p.Locked() {
		smudging := first.Row(0)[d.degree:]
		field.SubVec(smudging, smudging, a2(p.Seats())[d.degree:])
	}

	shares := extendShares(r, first, p.Members)
	for seat := 1; seat <= p.Seats(); seat++ {
		if p.isSentShare(seat) {
			field.AddVec(a2(seat), a2(seat), shares.Row(seat-1))
		}
		body = field.AppendPacked(body, sealed.Row(seat - 1)[:p.dealtLen(seat)])
	}
	return body
}

// A dealingSystem is, in order,
//
//	e - a·s = b_i
//	A1, C, A4 and A3            for each seat
//	Σ_j λ_j·j^d·x_j = 0         for d = 0…n - t
//
// where x_0 = s‖E plus the pad, and a seat's x is its A2 less the mask. The
// shares are not small, so they cannot be part of the witness themselves.
type dealingSystem struct {
	*dealer // its keys transposed
	keyPart vector
	slices  field.Matrix
	parity  field.Matrix // see parityWeights
}

func (d *dealer) statement(r ring, body []byte) (proof.Statement, error) {
	p := d.job.params
	parts := p.cutDealing(body)
	keyPart, err := r.unpack("a key part", d.degree, parts.KeyPart)
	if err != nil {
		return proof.Statement{}, err
	}
	system := &dealingSystem{d, keyPart, r.Matrix(p.Seats(), d.sliceLen()), parityWeights(r, p.Members, p.Threshold)}
	for i, data := range parts.Slices {
		if err := p.unpackDealt(system.slices.Row(i), i+1, data); err != nil {
			return proof.Statement{}, err
		}
		transpose(d.keys[i])
	}
	return proof.Statement{
		WitnessLen: p.dealingWitnessLen(),
		Equations:  d.degree + p.Seats()*system.seatEquations() + system.parity.Cols*d.a2Len(),
		Chain:      d.job.dealingChain(d.number, body),
		Transpose:  system.transposeAll,
	}, nil
}

func (d *dealingSystem) seatEquations() int { return d.sliceLen() - d.a2Len() }

// transposeAll turns weights on the equations into weights on the witness, and
// returns the weighted sum of the right-hand sides.
func (d *dealingSystem) transposeAll(dst, weights vector) field.Element {
	p := d.job.params
	r := newRing(p.Profile)
	defer r.Release()
	onKeyPart, onSeats := take(&weights, d.degree), take(&weights, p.Seats()*d.seatEquations())
	onParity := field.AsMatrix(weights, d.a2Len())

	onSecret := r.Vector(d.a2Len())
	field.Combine(onSecret, d.parity.Row(0), onParity)
	d.job.transposeSecret(r, takeDealerSecret(p, &dst), onKeyPart, onSecret)
	sum := field.Dot(onKeyPart, d.keyPart)

	onMask := r.Vector(d.a2Len())
	for i, key := range d.keys {
		// A mask has the negative of its x's weight. Of the lock's x only the pad has any, which is E's.
		if i < p.Members {
			field.Combine(onMask, r.negated(d.parity.Row(i+1)), onParity)
		} else {
			field.NegVec(onMask, onSecret)
			clear(onMask[:d.degree])
		}
		on := d.cutLines(take(&onSeats, d.seatEquations()))
		on.a2 = onMask

		brief := r.another()
		terms := brief.appendTransposed([]term{{key, brief.ntt(on.c)}}, d.ofA2, onMask)
		w := d.cutOpening(take(&dst, d.openingLen()))
		sum = field.Add(sum, d.transpose(brief, w, on, d.cutLines(d.slices.Row(i)), terms))
		brief.Release()
	}
	return sum
}
