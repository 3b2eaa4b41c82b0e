package bfv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// A SlotRange is the slots From…To - 1 of a ciphertext.
type SlotRange struct{ From, To int }

// Len is the number of slots.
func (s SlotRange) Len() int { return s.To - s.From }

func (s SlotRange) of(v vector) vector { return v[s.From:s.To] }

// A Sum is the sum of some ballots, and the slots of it that are to be decrypted.
type Sum struct {
	SlotRange
	Ciphertext *Ciphertext
}

// A Total is all that a committee decrypts, once: a list of sums. It is hashed and
// transformed once, however many shares are made or checked against it. Its encoding is
//
//	context (32) ‖ the number of sums (4) ‖ each From, To (2 each) ‖ each c1 ‖ C0
type Total struct {
	profile Profile
	ranges  []SlotRange
	slots   int // in all the ranges

	data, c0                  []byte
	context, c1Digest, digest Digest
	c1                        func() []publicPoly // transformed on first use

	v2 *totalV2 // set only by version 2, which has no context
}

const (
	totalHeaderSize = len(Digest{}) + 4
	slotRangeSize   = 2 + 2
)

// TotalSize is the exact size of a total of so many sums, whose ranges have so many slots in all.
func (p Profile) TotalSize(sums, slots int) int {
	return totalHeaderSize + sums*(slotRangeSize+p.KeySize()) + field.PackedLen(slots)
}

// NewTotal makes the total of a version 3 job. context should be a digest of the job,
// the sealed rows and the plan. It keeps no reference to the sums.
func (p *Params) NewTotal(context Digest, sums []Sum) (*Total, error) {
	data := append(make([]byte, 0, p.Profile.TotalSize(len(sums), p.Decrypted)), context[:]...)
	data = binary.LittleEndian.AppendUint32(data, uint32(len(sums)))
	var c0 vector
	for _, sum := range sums {
		if err := errors.Join(p.checkCiphertext(sum.Ciphertext), p.checkRange(sum.SlotRange)); err != nil {
			return nil, err
		}
		data = binary.LittleEndian.AppendUint16(data, uint16(sum.From))
		data = binary.LittleEndian.AppendUint16(data, uint16(sum.To))
		c0 = append(c0, sum.of(sum.Ciphertext.c0())...)
	}
	for _, sum := range sums {
		data = field.AppendPacked(data, sum.Ciphertext.c1())
	}
	return p.ParseTotal(field.AppendPacked(data, c0))
}

// ParseTotal decodes the total of a version 3 job. That it is the right one is
// for the caller to check, by its digest.
func (p *Params) ParseTotal(data []byte) (*Total, error) {
	t := &Total{profile: p.Profile, data: data}
	rest, err := t.parseHeader(data)
	if err != nil {
		return nil, err
	}
	if err := p.checkTotal(t); err != nil {
		return nil, err
	}
	n := p.Profile.Degree()
	c1, c0 := make(vector, len(t.ranges)*n), make(vector, t.slots)
	packedC1 := take(&rest, field.PackedLen(len(c1)))
	if err := errors.Join(unpack("a total's c1", c1, packedC1), unpack("a total's c0", c0, rest)); err != nil {
		return nil, err
	}
	t.c0 = rest
	t.c1Digest = chainOf(V3.label("total-c1"), data[len(t.context):len(data)-len(t.c0)]).Digest()
	t.digest = TotalDigest(t.context, t.c1Digest, t.c0)
	t.c1 = sync.OnceValue(func() (polys []publicPoly) {
		for coefficients := range slices.Chunk(c1, n) {
			polys = append(polys, newPublicPoly(coefficients))
		}
		return polys
	})
	return t, nil
}

// parseHeader reads the context and the ranges. What is left has room for every c1.
func (t *Total) parseHeader(data []byte) (rest []byte, err error) {
	if len(data) < totalHeaderSize {
		return nil, fmt.Errorf("%w: a total of only %d bytes", ErrMalformed, len(data))
	}
	t.context = Digest(take(&data, len(t.context)))
	count := binary.LittleEndian.Uint32(take(&data, 4))
	if uint64(count) > uint64(len(data)/(slotRangeSize+t.profile.KeySize())) {
		return nil, fmt.Errorf("%w: a total is too short for its %d sums", ErrMalformed, count)
	}
	for range count {
		from, to := binary.LittleEndian.Uint16(take(&data, 2)), binary.LittleEndian.Uint16(take(&data, 2))
		slots := SlotRange{int(from), int(to)}
		t.ranges, t.slots = append(t.ranges, slots), t.slots+slots.Len()
	}
	return data, nil
}

func (p *Params) checkRange(s SlotRange) error {
	if s.From < 0 || s.From > s.To || s.To > p.Slots {
		return fmt.Errorf("%w: a ballot of %d slots has no range from %d to %d", ErrMalformed, p.Slots, s.From, s.To)
	}
	return nil
}

// checkTotal refuses a total that the job cannot decrypt. It must have a smudging value for each slot.
func (p *Params) checkTotal(t *Total) error {
	if t.v2 != nil {
		return t.v2.check(p)
	}
	if p.Version == V2 {
		return fmt.Errorf("%w: the total of a version 2 job is one ciphertext", ErrInvalidJob)
	}
	for _, slots := range t.ranges {
		if err := p.checkRange(slots); err != nil {
			return err
		}
	}
	if t.profile != p.Profile || t.slots < 1 || t.slots > p.Decrypted {
		return fmt.Errorf("%w: a %v total of %d slots, for a %v job that decrypts 1 to %d", ErrMalformed, t.profile, t.slots, p.Profile, p.Decrypted)
	}
	return nil
}

// zeroTotal is some total that fits the job.
func (p *Params) zeroTotal() (*Total, error) {
	zero, err := NewCiphertext(p.Profile, p.Slots)
	switch {
	case err != nil:
		return nil, err
	case p.Version == V2:
		return p.TotalV2(zero, nil)
	}
	return p.NewTotal(Digest{}, []Sum{{SlotRange{0, min(p.Slots, p.Decrypted)}, zero}})
}

// TotalDigest is the digest of the total that has these parts. It lets one who
// holds only the c0's check them, and tally, without the far longer c1's.
func TotalDigest(context, c1Digest Digest, c0 []byte) Digest {
	c0Digest := chainOf(V3.label("total-c0"), c0).Digest()
	return chainOf(V3.label("total"), context[:], c1Digest[:], c0Digest[:]).Digest()
}

// Bytes is the total's encoding.
func (t *Total) Bytes() []byte { return t.data }

// Digest covers all of the total, and every share is bound to it.
func (t *Total) Digest() Digest { return t.digest }

// Context is what the total was made with.
func (t *Total) Context() Digest { return t.context }

// C1Digest covers the sums' ranges and c1's.
func (t *Total) C1Digest() Digest { return t.c1Digest }

// C0 encodes each sum's c0 over its range, as one vector. It is all that [Params.Recombine] needs.
func (t *Total) C0() []byte { return t.c0 }

// Ranges are the sums' ranges, in order.
func (t *Total) Ranges() []SlotRange { return t.ranges }

// ValueSize is the exact size of C0, and of the value of each share.
func (t *Total) ValueSize() int { return len(t.c0) }
