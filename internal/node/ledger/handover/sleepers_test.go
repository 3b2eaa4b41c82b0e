package handover_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
)

// An operator and a gateway are cut off while every seat is handed over. Of the replicas that they know, only the last leaver then answers.
func TestNodesHearOfLaterErasFromALeaver(t *testing.T) {
	if testing.Short() {
		t.Skip("it has three ceremonies")
	}
	t.Parallel()
	bubble.Run(t, bubble.Config{Replicas: 3, Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		absent := []*bubble.Node{n.Operators[0], n.Gateways[1]}
		each(absent, (*bubble.Node).Cut)
		time.Sleep(20 * time.Second) // until they hold back their calls, as in any long outage
		for seat := 1; seat <= 3; seat++ {
			h := n.PrepareHandover(seat)
			if h.Begin(); seat < 3 {
				h.Finish()
			}
		}
		each(absent, (*bubble.Node).Heal)
		each(absent, (*bubble.Node).AwaitReady)
	})
}
