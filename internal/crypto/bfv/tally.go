package bfv

import "fmt"

// A MemberValue is the value of one member's share.
type MemberValue struct {
	Member int
	Value  []byte
}

// Tally returns the [Params.CountsLen] counts from the total's [Ciphertext.C0] and the values of
// exactly t verified shares. Any t give the same counts. Those of withheld groups are zero.
func (p *Params) Tally(c0 []byte, withheld []uint32, shares []MemberValue) ([]uint64, error) {
	if len(shares) != p.Threshold {
		return nil, fmt.Errorf("%w: %d shares, and a tally takes %d", ErrThreshold, len(shares), p.Threshold)
	}
	if err := p.checkWithheld(withheld); err != nil {
		return nil, err
	}
	counts, err := p.interpolate(c0, shares)
	if err != nil {
		return nil, err
	}
	p.withhold(counts, withheld)
	return counts, nil
}

// interpolate is [Params.Tally] for any number of values. From fewer than t it returns noise.
func (p *Params) interpolate(c0 []byte, shares []MemberValue) ([]uint64, error) {
	sum, err := p.addShares(p.Slots, c0, shares)
	if err != nil {
		return nil, err
	}
	return p.round(sum), nil
}

// round takes the noise off every slot.
func (p *Params) round(noisy vector) []uint64 {
	counts := make([]uint64, p.CountsLen())
	for i := range counts {
		c := p.counters[i%len(p.counters)]
		counts[i] = c.decode(take(&noisy, c.slots))
	}
	return counts
}
