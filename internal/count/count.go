// Package count says who wins: by most votes, by a majority, by transferable vote, by points, by
// Schulze's method, or within a budget. docs/counting.md specifies each rule.
//
// It does no I/O and uses only integers, so that a second implementation gets the same to the last
// digit. Options are numbered from 0.
package count

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

// A Decision says who has won.
type Decision struct {
	// Winners win however any tie that is left is broken.
	Winners []int
	// Tied are the options whose fate hangs on a tie, in increasing order. With a lot there are none.
	Tied []int
	// ByLot says that the lot was used.
	ByLot bool
	// TooManyTies says that there were too many ways to break the ties to try them all.
	// Tied then has every option that was still undecided, though some may be sure to win or lose.
	TooManyTies bool
}

// A Lot is a seed that breaks ties. No voter may be able to steer it. An empty one breaks none.
type Lot []byte

const lotLabel = "quorumglass lot v1"

// sorted returns the options in the lot's order, the most favoured first.
func (l Lot) sorted(options []int) []int {
	ticket := func(option int) []byte {
		sum := sha256.Sum256(binary.BigEndian.AppendUint32(append([]byte(lotLabel), l...), uint32(option)))
		return sum[:]
	}
	return slices.SortedFunc(slices.Values(options), func(a, b int) int { return bytes.Compare(ticket(a), ticket(b)) })
}

// A Ballot ranks some options, the best first. It counts exactly as Weight ballots of weight 1 would.
type Ballot struct {
	Weight  uint64
	Ranking []int
}

// MaxTotal bounds the weight of all ballots together, and an option's points.
const MaxTotal = math.MaxInt64

// ErrTooLarge reports a sum above [MaxTotal].
var ErrTooLarge = errors.New("the ballots add up to 2^63 or more")

// CheckRanking reports an option that does not exist, or that is listed twice. Its errors number options from 1.
func CheckRanking(options int, ranking []int) error {
	for i, option := range ranking {
		if option < 0 || option >= options {
			return fmt.Errorf("there is no candidate %d, only 1 to %d", option+1, options)
		}
		if slices.Contains(ranking[:i], option) {
			return fmt.Errorf("candidate %d is listed twice", option+1)
		}
	}
	return nil
}

func checkBallots(options int, ballots []Ballot) error {
	var total uint64
	for i, ballot := range ballots {
		if err := CheckRanking(options, ballot.Ranking); err != nil {
			return fmt.Errorf("ballot %d: %w", i+1, err)
		}
		if ballot.Weight > MaxTotal-total {
			return ErrTooLarge
		}
		total += ballot.Weight
	}
	return nil
}

// where lists the options, of so many, that pass a test.
func where(options int, test func(option int) bool) (found []int) {
	for option := range options {
		if test(option) {
			found = append(found, option)
		}
	}
	return found
}

// tiers sorts so many options, and groups those that compare equal. Each group is in increasing order.
func tiers(options int, compare func(a, b int) int) (groups [][]int) {
	order := where(options, func(int) bool { return true })
	slices.SortStableFunc(order, compare)
	for i, option := range order {
		if i == 0 || compare(order[i-1], option) != 0 {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], option)
	}
	return groups
}
