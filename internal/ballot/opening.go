package ballot

import (
	"bytes"
	"fmt"

	"github.com/quorumglass/quorumglass/internal/bfv"
)

// An Opening shows what a ballot holds. A voter who doubts their device asks
// it for the opening instead of casting, and checks it on another device.
// An opened ballot is no longer secret and must never be cast.
type Opening struct {
	Seed [bfv.SeedSize]byte // the encryption's randomness
	Vote bfv.Vote
}

// Bytes encodes the seed and then one byte, 0 or 1, for each counter.
func (o Opening) Bytes() []byte {
	data := bytes.Clone(o.Seed[:])
	for _, picked := range o.Vote {
		data = append(data, byte(picked))
	}
	return data
}

// ParseOpening decodes an opening.
func ParseOpening(data []byte) (Opening, error) {
	counters := len(data) - bfv.SeedSize
	if counters < 1 || counters > bfv.Standard.MaxCounters() {
		return Opening{}, fmt.Errorf("%w: an opening cannot have %d bytes", ErrMalformed, len(data))
	}
	opening := Opening{Seed: [bfv.SeedSize]byte(data), Vote: make(bfv.Vote, counters)}
	for i, picked := range data[bfv.SeedSize:] {
		if picked > 1 {
			return Opening{}, fmt.Errorf("%w: an opening's counters are 0 or 1", ErrMalformed)
		}
		opening.Vote[i] = uint64(picked)
	}
	return opening, nil
}

// Reencrypt returns the digest of the ciphertext that an opening describes.
// It lets a voter check a ballot without carrying it to the other device, if
// the first device showed that digest before it knew of the challenge.
func (p *Poll) Reencrypt(opening Opening) (bfv.Digest, error) {
	if err := p.Job.Params().CheckVote(opening.Vote); err != nil {
		return bfv.Digest{}, fmt.Errorf("%w: %w", ErrWrongOpening, err)
	}
	ciphertext, err := p.Job.Encrypt(p.Key, opening.Vote, opening.Seed)
	if err != nil {
		return bfv.Digest{}, fmt.Errorf("%w: %w", ErrWrongOpening, err)
	}
	return ciphertext.Digest(), nil
}

// CheckOpening checks that data is a valid ballot that holds the opening's vote.
func (p *Poll) CheckOpening(data []byte, opening Opening) error {
	ballot, err := p.Verify(data)
	if err != nil {
		return err
	}
	claimed, err := p.Reencrypt(opening)
	if err != nil {
		return err
	}
	if claimed != ballot.Ciphertext.Digest() {
		return ErrWrongOpening
	}
	return nil
}
