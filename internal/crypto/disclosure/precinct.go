package disclosure

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

const (
	// MinPrecinct is the fewest ballots in a precinct, unless the whole poll has fewer.
	MinPrecinct = 100
	// MaxPrecinct is the most.
	MaxPrecinct = 2*MinPrecinct - 1

	precinctLabel = "quorumglass/v3/precinct"
)

func precinctCount(voters uint32) uint32 { return max(1, voters/MinPrecinct) }

// precincts returns the sums that dealing so many voters makes.
func precincts(voters uint32) []Sum {
	count := precinctCount(voters)
	sums := make([]Sum, count)
	for i := range count {
		sums[i] = Sum{Kind: OfPrecinct, Precinct: i, Ballots: voters / count}
		if i < voters%count {
			sums[i].Ballots++
		}
	}
	return sums
}

// deal returns the precinct of each of the serials, which must all differ.
func deal(rows [32]byte, serials []uint32) []uint32 {
	seeded := transcript.New(precinctLabel)
	seeded.Absorb(rows[:])
	return dealBy(uint32(len(serials)), func(voter uint32) [32]byte {
		chain := seeded
		chain.AbsorbUint(uint64(serials[voter]))
		return chain.Digest()
	})
}

// dealBy sorts voters by their keys, and deals them in turn.
func dealBy(voters uint32, key func(voter uint32) [32]byte) []uint32 {
	// Keeping only the start of each key saves over half the memory.
	type card struct {
		start uint64
		voter uint32
	}
	deck := make([]card, voters)
	for voter := range voters {
		whole := key(voter)
		deck[voter] = card{binary.BigEndian.Uint64(whole[:]), voter}
	}
	slices.SortFunc(deck, func(a, b card) int {
		if a.start != b.start {
			return cmp.Compare(a.start, b.start)
		}
		x, y := key(a.voter), key(b.voter)
		return bytes.Compare(x[:], y[:])
	})
	dealt, count := make([]uint32, voters), precinctCount(voters)
	for place, card := range deck {
		dealt[card.voter] = uint32(place) % count
	}
	return dealt
}
