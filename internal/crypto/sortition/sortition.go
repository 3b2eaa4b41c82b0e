// Package sortition draws committees: by stake, without replacement, and in
// integer arithmetic, so that anyone with the same public data draws the same one.
// Package beacon supplies the randomness.
package sortition

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sort"

	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

const drawLabel = "quorumglass/v1/draw"

var (
	// ErrInvalidStake reports a candidate with no stake, or stakes whose sum overflows.
	ErrInvalidStake = errors.New("sortition: invalid stake")
	// ErrNotEnough reports a committee larger than the number of eligible candidates.
	ErrNotEnough = errors.New("sortition: not enough candidates")
)

// A Candidate is an operator as the draw sees it.
type Candidate struct {
	Stake uint64
	Away  bool
}

// A Pool lays the eligible candidates' stakes end to end, one ticket for each
// unit of stake. It never changes, and serves any number of draws.
type Pool struct {
	candidates []int // each eligible one's index among all
	// The tickets of candidates[i] run from bounds[i] to bounds[i+1] - 1.
	bounds []uint64
}

// NewPool leaves out the candidates that are away, unless they hold more than
// half of the stake: an attacker who can make most operators look away must not
// be left alone in the draw.
func NewPool(candidates []Candidate) (*Pool, error) {
	var total, away, carry uint64
	for i, c := range candidates {
		if total, carry = bits.Add64(total, c.Stake, 0); c.Stake == 0 || carry != 0 {
			return nil, fmt.Errorf("%w: candidate %d has %d", ErrInvalidStake, i, c.Stake)
		}
		if c.Away {
			away += c.Stake
		}
	}
	admitAway := away > total-away

	p := &Pool{candidates: make([]int, 0, len(candidates)), bounds: make([]uint64, 1, len(candidates)+1)}
	for i, c := range candidates {
		if admitAway || !c.Away {
			p.bounds = append(p.bounds, p.bounds[p.Len()]+c.Stake)
			p.candidates = append(p.candidates, i)
		}
	}
	return p, nil
}

// Len is the number of eligible candidates.
func (p *Pool) Len() int { return len(p.candidates) }

// Draw fills n seats in order, and returns for each the index of its candidate
// in what [NewPool] was given. The request's digest keeps jobs that share a
// beacon from sharing a committee.
func (p *Pool) Draw(requestDigest, beacon []byte, n int) ([]int, error) {
	if n > p.Len() {
		return nil, fmt.Errorf("%w: %d for %d seats", ErrNotEnough, p.Len(), n)
	}
	seed := transcript.New(drawLabel)
	seed.Absorb(requestDigest)
	seed.Absorb(beacon)
	random := seed.Draw()

	var seats, taken []int // taken holds places in the pool, in rising order
	tickets := p.bounds[p.Len()]
	for range n {
		place := p.holder(random.Below(tickets), taken)
		seats = append(seats, p.candidates[place])
		at, _ := slices.BinarySearch(taken, place)
		taken = slices.Insert(taken, at, place)
		tickets -= p.stake(place)
	}
	return seats, nil
}

// holder finds whose ticket this is, counting only the tickets of those not taken.
func (p *Pool) holder(ticket uint64, taken []int) int {
	for _, place := range taken {
		if ticket >= p.bounds[place] {
			ticket += p.stake(place)
		}
	}
	return sort.Search(p.Len(), func(place int) bool { return ticket < p.bounds[place+1] })
}

func (p *Pool) stake(place int) uint64 { return p.bounds[place+1] - p.bounds[place] }
