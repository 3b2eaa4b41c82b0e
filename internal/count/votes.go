package count

import (
	"fmt"
	"math/big"
)

// Votes is an exact number of votes, with as many decimals as its rule keeps.
type Votes struct {
	units    *big.Int
	decimals int
}

// String writes every decimal, as in 12.50000.
func (v Votes) String() string {
	digits := fmt.Sprintf("%0*d", v.decimals+1, v.units)
	point := len(digits) - v.decimals
	return digits[:point] + "." + digits[point:]
}

// Short leaves out the zeros at the end of the decimals.
func (v Votes) Short() string { return withoutZeros(v.String()) }

// Whole leaves out the decimals.
func (v Votes) Whole() int64 { return divideDown(v.units, integer(Decimals(v.decimals).One())).Int64() }

// MarshalText makes Votes a string in JSON, where a number would be rounded by most readers.
func (v Votes) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

func asVotes(units []*big.Int, decimals int) []Votes {
	votes := make([]Votes, len(units))
	for i := range votes {
		votes[i] = Votes{units[i], decimals}
	}
	return votes
}

// These return new numbers, since positions share theirs.

func integer(n uint64) *big.Int { return new(big.Int).SetUint64(n) }

func sum(a, b *big.Int) *big.Int { return new(big.Int).Add(a, b) }

func difference(a, b *big.Int) *big.Int { return new(big.Int).Sub(a, b) }

func times(a *big.Int, b uint64) *big.Int { return new(big.Int).Mul(a, integer(b)) }

func product(a, b uint64) *big.Int { return times(integer(a), b) }

func divideDown(a, b *big.Int) *big.Int { return new(big.Int).Quo(a, b) }

func divideUp(a, b *big.Int) *big.Int { return divideDown(sum(a, difference(b, integer(1))), b) }
