package sortition

import (
	"errors"
	"fmt"
	"math"
)

// ErrInvalidOdds reports a committee or a share of stake that has no odds.
var ErrInvalidOdds = errors.New("sortition: no odds")

// Odds are the chances, for one job, of what a faction can do to its committee.
type Odds struct {
	// Captured is the chance that it has t seats or more, and so can open every ballot.
	Captured float64
	// LacksThreshold is the chance that it leaves fewer than t seats to the
	// others, so that the job fails if the faction is silent or down.
	LacksThreshold float64
}

// OddsOf returns the odds for a committee of t of n and a faction with the given
// share of the stake, from 0 to 1.
//
// It takes each seat to be drawn independently, which is nearly so while no
// operator holds much of the stake. A faction of a few large operators does
// worse than this, since each can take only one seat; one of many small
// operators, up against a few large ones, does better.
func OddsOf(n, t int, share float64) (Odds, error) {
	if t < 1 || t > n {
		return Odds{}, fmt.Errorf("%w: a threshold of %d does not suit %d members", ErrInvalidOdds, t, n)
	}
	if !(share >= 0 && share <= 1) {
		return Odds{}, fmt.Errorf("%w: a share of stake lies from 0 to 1, not at %v", ErrInvalidOdds, share)
	}
	return Odds{Captured: atLeast(t, n, share), LacksThreshold: atLeast(n-t+1, n, share)}, nil
}

// atLeast is the upper tail of the binomial distribution.
func atLeast(k, n int, p float64) float64 {
	sum, ways := 0.0, 1.0
	for seats := n; seats >= k; seats-- {
		sum += ways * math.Pow(p, float64(seats)) * math.Pow(1-p, float64(n-seats))
		ways *= float64(seats) / float64(n-seats+1)
	}
	return min(sum, 1)
}
