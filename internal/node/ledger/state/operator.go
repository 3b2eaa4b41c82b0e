package state

import (
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/api"
)

// enoughLeaves keeps the proof of an operator within one response. The epochs
// that are left out come up once the operator has erased those before them.
const enoughLeaves = 32

// OperatorLeaves returns, in rising order, an operator's latest leaf and those
// that free any of the epochs.
func (s *State) OperatorLeaves(identity []byte, epochs []uint64) ([]uint64, error) {
	return read(s, func(db pebble.Reader) ([]uint64, error) {
		var leaves []uint64
		for _, epoch := range epochs {
			err := scan(db, freedLeaves.key(identity, epoch), freedLeaves.key(identity, epoch, math.MaxUint64), func(key, _ []byte) error {
				leaves = append(leaves, lastNumber(key))
				return nil
			})
			if err != nil {
				return nil, err
			}
			if len(leaves) >= enoughLeaves {
				break
			}
		}
		// This is read last, so that it is no older than the rest.
		latest, found, err := getNumber(db, operatorLeaf.key(identity))
		if !found && err == nil {
			err = api.Refuse(api.Reason_REASON_UNAVAILABLE, "the operator's registration is still being stored")
		}
		leaves = append(leaves, latest)
		slices.Sort(leaves)
		return slices.Compact(leaves), err
	})
}
