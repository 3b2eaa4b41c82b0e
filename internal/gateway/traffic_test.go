package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/ledgerclient"
)

// A ballot once waited out the spacing at a gateway with nothing else to do. The
// ledger was paused meanwhile, until after the close.
func TestOnlyABusyGatewaySpacesItsBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gateway{ledger: new(ledgerclient.Client)}
		l := &lane{gateway: g, committee: new(committee), closes: time.Now().Add(time.Hour)}
		want := func(spacing time.Duration, when string) {
			t.Helper()
			if l.lastSent = time.Now(); l.untilDue() != spacing {
				t.Errorf("%s, batches are %v apart", when, l.untilDue())
			}
		}
		for range 10 * lightBallots {
			g.traffic.noteBallot()
			want(minSpacing, "in a trickle")
			time.Sleep(time.Second / (lightBallots - 1))
		}
		for range lightBallots + 1 {
			g.traffic.noteBallot()
		}
		time.Sleep(heavyLingers - time.Millisecond)
		want(maxSpacing, "just after a burst")
		time.Sleep(time.Millisecond)
		want(minSpacing, "later on")

		l.committee.congestion.foresee()
		want(maxSpacing, "with a slow committee")
	})
}

// The wait once overflowed when the spacing was short, and the ballot was never verified.
func TestALanesFirstBallotNeverWaits(t *testing.T) {
	for _, closesIn := range []time.Duration{time.Hour, 100 * time.Millisecond} {
		l := &lane{gateway: &gateway{ledger: new(ledgerclient.Client)}, committee: new(committee), closes: time.Now().Add(closesIn)}
		if _, _, ripe := l.join(nil); !ripe {
			t.Errorf("%v before the close, it waits %v", closesIn, l.untilRipe())
		}
	}
}
