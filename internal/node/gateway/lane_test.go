package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
)

// A ballot once came 35 ms after its lane's last batch and waited out the spacing.
// The ledger was paused meanwhile, until after the close, which was under 5 s away.
func TestABallotDoesNotWaitAwayTheTimeThatItCanCountOn(t *testing.T) {
	const sinceBatch, owed, batchTakes, travel = 35 * time.Millisecond, 5 * time.Second, 700 * time.Millisecond, 300 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		l := &lane{gateway: &gateway{ledger: new(ledgerclient.Client)}, committee: new(committee), lastSent: time.Now().Add(-sinceBatch)}
		l.committee.congestion.foresee() // as one slow batch would have it
		for left := owed - travel; left < 2*owed; left += 10 * time.Millisecond {
			l.closes = time.Now().Add(left)
			spare := max(left-owed-batchTakes, 0)
			if l.inFlight = 1; l.untilDue() > spare {
				t.Fatalf("%v before the close, it waits %v for a batch", left, l.untilDue())
			}
			if l.inFlight = maxWhenCongested; l.untilRipe() > spare {
				t.Fatalf("%v before the close, it waits %v to be verified", left, l.untilRipe())
			}
		}
	})
}

func TestBatchesAreSpacedUnlessHurryingHelps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, test := range []struct {
			left     time.Duration
			inFlight int
			slow     bool // the committee
			spacing  time.Duration
		}{
			{time.Hour, 0, false, maxSpacing},
			{time.Hour, 0, true, maxSpacing},
			{hurryFrom + maxSpacing, 0, false, maxSpacing},
			{owedLead, 0, false, hurrySpacing},
			{owedLead, maxWhenCongested, false, maxSpacing},
			{hurryUntil - time.Millisecond, 0, false, maxSpacing},
			{time.Second, 0, false, time.Second / 5},
		} {
			l := &lane{gateway: &gateway{ledger: new(ledgerclient.Client)}, committee: new(committee)}
			l.closes, l.lastSent, l.inFlight = time.Now().Add(test.left), time.Now(), test.inFlight
			if test.slow {
				l.committee.congestion.foresee()
			}
			if l.untilDue() != test.spacing {
				t.Errorf("%v before the close, with %d in flight, batches are %v apart", test.left, test.inFlight, l.untilDue())
			}
		}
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
