package pieces

import (
	"bytes"
	"iter"
	"math/bits"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
)

// PageSize is how many batches a box lists at once, and the most pieces that it takes in one call.
const PageSize = 64

// Seats is a set of seats, as bits.
type Seats uint64

// Has reports whether a seat is in the set.
func (s Seats) Has(seat int) bool { return s>>seat&1 == 1 }

// Len returns the number of seats.
func (s Seats) Len() int { return bits.OnesCount64(uint64(s)) }

// All yields the seats in rising order.
func (s Seats) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0 && yield(bits.TrailingZeros64(rest)); {
			rest &= rest - 1
		}
	}
}

// SeatOf returns the seat for which a root fixes a piece, or 0 if the piece is false.
func SeatOf(root []byte, members int, piece []byte) int {
	size := len(piece) - pathSize(members)
	if size <= 0 {
		return 0
	}
	hashes := newHasher(1)
	hashes.add([][]byte{piece[:size]})
	leaf := hashes.leaves()[0]
	for seat := 1; seat <= members; seat++ {
		if got := climb(leaf, seat, piece[size:]); bytes.Equal(got[:], root) {
			return seat
		}
	}
	return 0
}

// Matches reports whether some ballots are a certificate's, in its order.
func Matches(ballots [][]byte, certificate *api.Certificate) bool {
	return slices.EqualFunc(ballots, certificate.GetEntries(), func(data []byte, entry *api.Certificate_Entry) bool {
		digest := ballot.Digest(data)
		return bytes.Equal(digest[:], entry.GetBallotDigest())
	})
}
