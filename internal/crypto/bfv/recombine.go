package bfv

import (
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// Recombine returns the decrypted slots of a total's sums, end to end and with their noise
// still on them. It takes [Total.C0] and the values of exactly t verified shares, of which
// any t give the same. pad is what [Job.VerifyRelease] gave, and nil for a job with no lock.
func (p *Params) Recombine(c0 []byte, shares []MemberValue, pad []byte) ([]uint64, error) {
	slots := 8 * len(c0) / field.Bits
	switch {
	case len(shares) != p.Threshold:
		return nil, fmt.Errorf("%w: %d shares, and a tally takes %d", ErrThreshold, len(shares), p.Threshold)
	case slots < 1 || slots > p.Decrypted:
		return nil, fmt.Errorf("%w: a c0 of %d slots, for a job that decrypts 1 to %d", ErrMalformed, slots, p.Decrypted)
	case p.Locked() && len(pad) == 0:
		return nil, ErrLocked
	case !p.Locked() && len(pad) > 0:
		return nil, errNoLock
	}
	sum, err := p.addShares(slots, c0, shares)
	if err != nil || !p.Locked() {
		return sum, err
	}
	values := make(vector, p.Decrypted)
	if err := unpack("a pad", values, pad); err != nil {
		return nil, err
	}
	field.SubVec(sum, sum, values[:slots])
	return sum, nil
}

// addShares returns c0 + d, where d is the values interpolated at 0. From fewer than t that is noise.
func (p *Params) addShares(slots int, c0 []byte, shares []MemberValue) (vector, error) {
	var members []int
	for _, share := range shares {
		if err := p.checkMember(share.Member); err != nil {
			return nil, err
		}
		if slices.Contains(members, share.Member) {
			return nil, fmt.Errorf("%w: two shares of member %d", ErrThreshold, share.Member)
		}
		members = append(members, share.Member)
	}
	sum, value := make(vector, slots), make(vector, slots)
	if err := unpack("the total's c0", sum, c0); err != nil {
		return nil, err
	}
	for i, weight := range lagrangeAt(0, members) {
		if err := unpack("a share's value", value, shares[i].Value); err != nil {
			return nil, err
		}
		field.ScaleAddVec(sum, value, weight)
	}
	return sum, nil
}
