package casting

import (
	"cmp"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// A poll's serials are dealt out among its gateways in stripes. A gateway must load a poll's key before it
// checks a ballot, so a stripe should bring enough to be worth that. It must also leave its gateway room for a surge.
const (
	// LeastStripe keeps all of a small poll's ballots in one place.
	LeastStripe = 1 << 12
	// mostStripe spreads the largest poll over 16 gateways, however long it is open.
	mostStripe = 1 << 16
	// stripeRate is the ballots a second that a stripe brings, if all vote and they come evenly.
	stripeRate = 40
)

// Stripe returns how many consecutive serials of a poll begin at the same gateway.
func Stripe(requested *api.Requested) uint32 {
	spec := requested.GetSpec()
	seconds := (spec.GetClosesMs() - max(requested.GetTimeMs(), spec.GetOpensMs())) / 1000
	return uint32(min(max(stripeRate*seconds, LeastStripe), mostStripe))
}

// Order returns the order in which a voter tries a poll's n gateways, which are
// numbered from 0 as the poll's record lists them. After the first it is a shuffle
// that differs from voter to voter, so a dead gateway's voters spread over all the rest.
func Order(poll uint64, serial, stripe uint32, n int) []int {
	first := int((poll + uint64(serial/stripe)) % uint64(n))
	order := []int{first}
	for gateway := range n {
		if gateway != first {
			order = append(order, gateway)
		}
	}
	seed := mix(mix(uint32(poll)) + serial)
	slices.SortFunc(order[1:], func(a, b int) int { return cmp.Compare(mix(seed+uint32(a)), mix(seed+uint32(b))) })
	return order
}

// Prefer moves forward the one gateway to which a device has a connection. In a crowd a second handshake would wait behind all
// others, and cost half as much again. A small poll's ballots still meet in one place, so there it comes second.
func Prefer(order []int, connected, voters int) []int {
	from, to := slices.Index(order, connected), 1
	if voters > largePoll {
		to = 0
	}
	if from <= to {
		return order
	}
	return slices.Insert(slices.Delete(order, from, from+1), to, connected)
}

// mix is MurmurHash3's 32-bit finaliser. It is a permutation, so no two gateways tie.
func mix(x uint32) uint32 {
	x = (x ^ x>>16) * 0x85ebca6b
	x = (x ^ x>>13) * 0xc2b2ae35
	return x ^ x>>16
}
