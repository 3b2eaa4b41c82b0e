package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
)

func TestCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c congestion
		want := func(present bool, when string) {
			t.Helper()
			if synctest.Wait(); c.present() != present {
				t.Errorf("%s, present is %v", when, !present)
			}
		}
		stuck := c.track()
		time.Sleep(overdueAfter / 2)
		fresh := c.track()
		time.Sleep(overdueAfter / 2)
		want(false, "with one of two batches overdue")
		time.Sleep(overdueAfter)
		want(true, "with both overdue")
		stuck()
		fresh()
		want(true, "just afterward")
		time.Sleep(congestionLingers)
		want(false, "later on")
	})
}

// stuckLane returns a lane whose committee has just gone down with batches in flight.
func stuckLane(closesIn time.Duration) *lane {
	l := &lane{
		gateway:   &gateway{ledger: new(ledgerclient.Client), standing: make(slots, 1)},
		committee: new(committee),
		closes:    time.Now().Add(closesIn),
		lastSent:  time.Now(),
	}
	for ; l.inFlight < maxWhenCongested; l.inFlight++ {
		l.committee.congestion.track()
	}
	return l
}

// A lane once kept its backlog until a batch came back. Hedged copies of those
// ballots then went first, one by one, and spoiled its batch until the close.
func TestBacklogGoesBeforeItsHedgedCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := stuckLane(9 * time.Second)
		time.Sleep(2 * time.Second)
		if wait := l.untilDue(); wait > 0 {
			t.Errorf("the backlog must wait another %v", wait)
		}
		if err := l.standBy(t.Context(), false); err != nil || l.remaining() != lastChance {
			t.Errorf("a hedged ballot went ahead %v before the close (%v)", l.remaining(), err)
		}
	})
}

// Copies from three gateways once spoiled each other's batches all through the two
// seconds between the ledger's return and the close.
func TestACopyLeavesTheLastSecondsToALiveGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &lane{
			gateway:   &gateway{ledger: new(ledgerclient.Client), standing: make(slots, 1)},
			committee: new(committee),
			closes:    time.Now().Add(lastResort + congestionLingers - standbyStep),
		}
		l.gateway.congestion.foresee() // the ledger is out, and this gateway has no batch to show it
		if err := l.standBy(t.Context(), true); err != nil || l.remaining() != lastResort {
			t.Errorf("a hedged ballot went ahead %v before the close (%v)", l.remaining(), err)
		}
	})
}

// Ballots from the end of an outage once sat out the congested spacing after it was over.
func TestTheLongSpacingEndsWithTheCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := stuckLane(time.Hour)
		time.Sleep(overdueAfter + time.Millisecond)
		l.lastSent = time.Now()
		if wait := l.untilRipe(); wait > maxSpacing {
			t.Errorf("a ballot is left unverified for %v", wait)
		}
		l.queue, l.timer = []*entry{nil}, time.NewTimer(l.untilDue())
		l.dispatchAfter(func() { l.inFlight-- })
		if <-l.timer.C; time.Since(l.lastSent) != maxSpacing {
			t.Errorf("the next batch went after %v", time.Since(l.lastSent))
		}
	})
}
