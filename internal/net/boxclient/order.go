package boxclient

import (
	"math/bits"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// Carriers returns a shard's boxes, numbered from 0, in the order in which a poll prefers them. Members, boxes,
// relays and readers all go by it, so that a poll's work meets in one place. Nothing is unsafe if two of them differ.
//
// Polls are dealt to the shards in turn, so one shard's numbers are often a stride apart. Multiples of the
// golden ratio spread any such run over the boxes, and more evenly than chance. The whole order is drawn from
// that fraction, so the polls of a dead box are shared among all the others.
func Carriers(job uint64, keepers int) []int {
	order, fraction := make([]int, keepers), job*0x9e3779b97f4a7c15
	for i := range order {
		order[i] = i
	}
	for i := range order {
		var pick uint64
		pick, fraction = bits.Mul64(fraction, uint64(keepers-i))
		order[i], order[i+int(pick)] = order[i+int(pick)], order[i]
		slices.Sort(order[i+1:])
	}
	return order
}

// IsCarrier reports whether a box is the first of a job's carriers that seems well to it.
func IsCarrier(box int, job uint64, health *hedge.Health) bool {
	order := Carriers(job, health.Len())
	return !slices.ContainsFunc(order[:slices.Index(order, box)], func(other int) bool { return !health.IsSuspect(other) })
}
