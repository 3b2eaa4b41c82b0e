package ledger

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// offerTo brings bundles to an intake all at once, and returns the most that were let in together.
func offerTo(t *testing.T, bundles int, work func()) (most int, overdue bool) {
	var mu sync.Mutex
	var inside int
	locked := func(f func()) {
		mu.Lock()
		defer mu.Unlock()
		f()
	}
	in := newIntake(func() { locked(func() { overdue = true }) })
	var calls sync.WaitGroup
	for range bundles {
		calls.Go(func() {
			leave := must(in.enter(t.Context()))
			locked(func() { inside++; most = max(most, inside) })
			work()
			locked(func() { inside-- })
			leave(true)
		})
	}
	calls.Wait()
	return most, overdue
}

func TestAReplicaWorksOnASecondsWorthOfBundles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		processor := make(chan struct{}, 1)
		most, overdue := offerTo(t, 4000, func() {
			processor <- struct{}{}
			time.Sleep(time.Second / 400)
			<-processor
		})
		if most > 401 || !overdue {
			t.Errorf("at 400 a second it worked on %d at once; overdue: %v", most, overdue)
		}
	})
}

func TestNeitherDistanceNorAnOutageHoldsBundlesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		back := time.Now().Add(5 * time.Second)
		_, overdue := offerTo(t, 4000, func() { time.Sleep(max(time.Until(back), 0) + 200*time.Millisecond) })
		if took := time.Since(back); took > 1500*time.Millisecond || overdue {
			t.Errorf("the backlog took %v; overdue: %v", took, overdue)
		}
	})
}

// Anybody who pays for a poll can send these. If each had a place while the replica caught up to refuse it, strangers could keep all the places.
func TestABundleThatIsRefusedTakesNoPlaceInTheIntake(t *testing.T) {
	t.Parallel()
	c, opened := newCluster(t, 1, nil), make(chan *node, 1)
	c.replicas[0].stop()
	c.replicas[0].opened = func(n *node) { opened <- n }
	c.start(0)
	c.register(3)
	p := c.request(c.spec(c.now().Add(time.Hour))).makeKey()
	unknown, forged := p.bundleOf(1), p.bundleOf(2)
	unknown.Rows[0].Job++
	forged.Helds[0].Signature[0] ^= 1

	in := (<-opened).intake
	for range leastIntake {
		defer must(in.enter(c.ctx))(false)
	}
	ctx, cancel := context.WithTimeout(hedge.Pin(c.ctx, 0), 2*writeTimeout)
	defer cancel()
	for bundle, want := range map[*api.Bundle]api.Reason{
		unknown: api.Reason_REASON_BAD_CERTIFICATE, forged: api.Reason_REASON_BAD_CERTIFICATE,
	} {
		if _, err := c.intake.SubmitBundle(ctx, &api.SubmitBundleRequest{Bundle: bundle}); api.ReasonOf(err) != want {
			t.Errorf("with every place taken, a bundle got %v, and not %s", err, want.Name())
		}
	}
}
