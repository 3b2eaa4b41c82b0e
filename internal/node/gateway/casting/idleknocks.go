package casting

// A seal does without a dead gateway only if knocks at it have failed for the last V. A motion can open and close
// in less, so the network's gateways knock at each other now and then even while no poll could close.

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/gateway/logbook"
)

// idleKnocks is the time between those. It leaves V of failed knocks at a gateway that died 40 s before a close.
const idleKnocks = 8 * time.Second

// othersAmong returns the URLs of the network's other gateways. It has none for a poll's own gateway, whose word on them does not count.
func (p *Path) othersAmong(doors []logbook.Door) []logbook.Door {
	return slices.DeleteFunc(slices.Clone(doors), func(door logbook.Door) bool {
		return door.URL == "" || door.Gateway == string(p.env.key) || !p.polls.ofNetwork()
	})
}
