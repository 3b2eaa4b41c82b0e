package voter

import (
	"cmp"
	"slices"
)

// serialsPerGateway is how many of a poll's serials begin at the same gateway.
// A small poll's ballots thus all meet in one place, and make large batches.
const serialsPerGateway = 4096

// Order returns the order in which a voter tries a poll's n gateways, which are
// numbered from 0 as the poll's record lists them. After the first it is a shuffle
// that differs from voter to voter, so a dead gateway's voters spread over all the rest.
func Order(poll uint64, serial uint32, n int) []int {
	first := int((poll + uint64(serial/serialsPerGateway)) % uint64(n))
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

// mix is MurmurHash3's 32-bit finaliser. It is a permutation, so no two gateways tie.
func mix(x uint32) uint32 {
	x = (x ^ x>>16) * 0x85ebca6b
	x = (x ^ x>>13) * 0xc2b2ae35
	return x ^ x>>16
}
