package awaited

import (
	"math"
	"testing"
	"time"
)

func TestThePaceRisesAtOnceFallsSlowlyAndStandsStillInAnOutage(t *testing.T) {
	var p pace
	var worked time.Duration
	spend := func(seconds, countedInEach int) {
		for range seconds {
			for range countedInEach {
				p.count()
			}
			worked += time.Second
			p.advance(worked)
		}
	}
	is := func(lag time.Duration, want float64, when string) {
		t.Helper()
		if got := p.estimate(lag); math.Abs(got-want) > 0.5 {
			t.Errorf("%s, the pace is %.1f; want %.0f", when, got, want)
		}
	}
	is(0, 64, "at first")
	for range 600 {
		p.answer(true)
	}
	is(0, 400, "as 1,200 new voters are answered in a second")
	is(behindFrom, 800, "once the gateway is behind with them")
	spend(45, 0)
	is(0, 800, "after an outage")
	spend(20, 1)
	is(0, 400, "after 20 slow seconds")
	spend(1, 1000)
	is(0, 1000, "after one quick one")
	spend(200, 1)
	is(0, 64, "in the end")
}

// Such a gateway is answering as fast as it can. To call voters back at nearly that rate would leave no time for their ballots.
func TestAGatewayThatIsBehindOnSharedConnectionsDoesNotRaiseItsPace(t *testing.T) {
	var p pace
	for range 600 {
		p.answer(false)
	}
	if got := p.estimate(behindFrom); got != 400 {
		t.Errorf("as it answers 1,200 new voters in a second, the pace is %.1f; want 400", got)
	}
}
