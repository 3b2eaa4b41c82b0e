package ledger

import (
	"testing"
	"time"
)

// A leader that has yet to apply the request neither gives a part nor makes the beacon, and goes on leading.
func TestAPollIsDrawnThoughItsLeaderTakesNoPart(t *testing.T) {
	t.Parallel()
	c := foundCluster(t, 3, nil)
	for i, r := range c.replicas {
		r.opened = func(n *node) {
			n.replica.Listen(partsTopic, func(from int, data []byte) {
				if leader := n.replica.Status().Leader; leader != i && leader != from {
					n.hearParts(from, data)
				}
			})
		}
		c.start(i)
	}
	c.register(3)
	if job := c.request(c.spec(c.now().Add(time.Hour))).job; job.Drawn == nil {
		t.Errorf("the poll ended undrawn: %v", job.Final)
	}
}
