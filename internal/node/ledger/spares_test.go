package ledger

import (
	"testing"
	"time"
)

func TestAPollWithABriefWindowEndsLenienceLongBeforeItsClose(t *testing.T) {
	t.Parallel()
	c, opened := foundCluster(t, 1, nil), make(chan *node, 1)
	c.replicas[0].opened = func(n *node) { opened <- n }
	c.start(0)
	n := <-opened
	c.register(3)
	want := func(when string, lenient bool) {
		t.Helper()
		c.barrierAt(0)
		if got := n.canAffordSlowness(n.busyJobs(), n.replica.Now()); got != lenient {
			t.Errorf("%s, lenient is %v", when, got)
		}
	}

	c.request(c.spec(c.now().Add(time.Hour)))
	want("with long windows", true)
	spec := c.spec(c.now().Add(time.Hour))
	spec.DecryptWindowMs = 16_000
	brief := c.request(spec)
	want("with a brief one", false)
	c.accept(brief.cancel(c.treasury))
	want("once that poll has ended", true)
}
