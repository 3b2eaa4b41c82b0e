package bfv

import (
	"fmt"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// Seats is the number of slices in a dealing: one for each member, and then one for the lock, if there is one.
func (p *Params) Seats() int { return p.Members + flag(p.Locked()) }

func (p *Params) checkSeat(seat int) error {
	if seat == p.Seats() {
		return nil
	}
	return p.checkMember(seat)
}

// sliceLen is the number of elements in a summed slice.
func (p *Params) sliceLen() int {
	if p.Version == V2 {
		return p.Profile.Degree() + 2*p.width()
	}
	return p.layout().sliceLen()
}

// sharedLen is N + K′, the length of a key share.
func (p *Params) sharedLen() int { return p.Profile.Degree() + p.Smudged }

// isSentShare reports whether a dealing has the seat's masked share: A2, or in
// version 2 C2. That of the first t - 1 members is zero, and so is the lock's.
func (p *Params) isSentShare(seat int) bool { return p.Threshold <= seat && seat <= p.Members }

// dealtLen is the number of elements in the seat's slice of one dealing.
func (p *Params) dealtLen(seat int) int {
	if p.isSentShare(seat) {
		return p.sliceLen()
	}
	return p.sliceLen() - p.sharedLen()
}

// unpackDealt decodes the seat's slice of one dealing, with zeros for what is not sent.
func (p *Params) unpackDealt(dst vector, seat int, data []byte) error {
	sent := p.dealtLen(seat)
	clear(dst[sent:])
	err := unpack("a slice", dst[:sent], data)
	if p.Version == V2 && !p.isSentShare(seat) {
		p.insertC2(dst)
	}
	return err
}

// SumSlices adds t verified dealings into one slice for each of the [Params.Seats].
// Entry 0 of the result is for member 1.
func (p *Params) SumSlices(dealings [][]byte) ([][]byte, error) {
	sums := make([][]byte, p.Seats())
	for i := range sums {
		var err error
		if sums[i], err = p.SumSlice(dealings, i+1); err != nil {
			return nil, err
		}
	}
	return sums, nil
}

// SumSlice is [Params.SumSlices] for one seat.
func (p *Params) SumSlice(dealings [][]byte, seat int) ([]byte, error) {
	if err := p.checkSum(seat, len(dealings)); err != nil {
		return nil, err
	}
	terms := make([][]byte, len(dealings))
	for i, dealing := range dealings {
		parts, err := p.SplitDealing(dealing)
		if err != nil {
			return nil, err
		}
		terms[i] = parts.Slices[seat-1]
	}
	return p.AddSlices(seat, terms)
}

func (p *Params) checkSum(seat, dealings int) error {
	if err := p.checkSeat(seat); err != nil {
		return err
	}
	if dealings != p.Threshold {
		return fmt.Errorf("%w: %d dealings, and a key takes %d", ErrThreshold, dealings, p.Threshold)
	}
	return nil
}

// AddSlices adds up one seat's slices of the dealings, of which version 3 takes
// exactly t. The sum has every line, even one that the dealings leave out.
func (p *Params) AddSlices(seat int, dealt [][]byte) ([]byte, error) {
	if err := p.checkSum(seat, len(dealt)); err != nil && p.Version != V2 {
		return nil, err
	}
	r := newRing(p.Profile)
	defer r.Release()
	sum, next := r.Vector(p.sliceLen()), r.Vector(p.sliceLen())
	for _, data := range dealt {
		if err := p.unpackDealt(next, seat, data); err != nil {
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

// String leaves out the secret, so that it cannot leak through a log line.
func (s *keyShare) String() string { return "key share" }
