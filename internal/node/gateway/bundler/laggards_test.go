package bundler

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// shardRate returns the ballots a second that gateways with a backlog pass through four boxes of some rates, of which three sign.
func shardRate(gateways int, rates [4]int) int {
	const step, trip, from, until = 10 * time.Millisecond, 300 * time.Millisecond, 20 * time.Second, 80 * time.Second
	type gateway struct {
		*window
		*laggards
		turn uint64
	}
	var all []*gateway
	for number := range gateways {
		all = append(all, &gateway{newWindow(8192, time.Second), newLaggards(250 * time.Millisecond), uint64(number)})
		all[number].enter(1)(trip, 0)
	}
	health, at := hedge.NewHealth(len(rates), nil), time.Unix(0, 0).Add
	var busyUntil [len(rates)]time.Duration
	events, done := map[time.Duration][]func(){}, 0
	for now := time.Duration(0); now < until; now += step {
		for _, event := range events[now] {
			event()
		}
		for _, g := range all {
			for count := g.spare(); count > 0; count = g.spare() {
				g.turn++
				leave, ended, slowest := g.enter(count), g.compare(), time.Duration(0)
				for _, box := range g.last(health.From(g.turn), at(now))[:3] {
					busyUntil[box] = max(busyUntil[box], now) + time.Duration(count)*time.Second/time.Duration(rates[box])
					signed := (busyUntil[box] + trip).Round(step)
					events[signed] = append(events[signed], func() { ended(box, at(now), at(signed), true) })
					slowest = max(slowest, signed)
				}
				events[slowest] = append(events[slowest], func() {
					if leave(slowest-now, 0); slowest >= from {
						done += count
					}
				})
			}
		}
	}
	return done / int((until - from).Seconds())
}

func TestASlowBoxDoesNotSetItsShardsPace(t *testing.T) {
	for _, gateways := range []int{1, 4, 32} {
		for _, rates := range [][4]int{{6000, 6000, 6000, 6000}, {6000, 6000, 3000, 6000}, {1500, 6000, 6000, 6000}, {6000, 1500, 6000, 1500}, {6000, 1500, 1500, 6000}} {
			// No box can have more than one of a ballot's three copies.
			sorted := slices.Sorted(slices.Values(rates[:]))
			best := min(sorted[0]+sorted[1], (sorted[0]+sorted[1]+sorted[2])/2, (sorted[0]+sorted[1]+sorted[2]+sorted[3])/3)
			got := shardRate(gateways, rates)
			if t.Logf("%d gateways, boxes of %v: %d of %d", gateways, rates, got, best); got < best*4/5 {
				t.Errorf("%d gateways pass %d a second through boxes of %v, which could take %d", gateways, got, rates, best)
			}
		}
	}
}

func TestOnlyABoxThatIsFarBehindAnotherIsAskedLast(t *testing.T) {
	const ms = time.Millisecond
	at, inTurn := time.Unix(0, 0).Add, []int{0, 1, 2, 3}
	l := newLaggards(250 * ms)
	ended := l.compare()
	ended(3, at(0), at(ms), false) // a quick refusal sets no mark
	ended(2, at(0), at(300*ms), true)
	ended(1, at(0), at(500*ms), true)
	ended(0, at(0), at(900*ms), false)
	if got := l.last(inTurn, at(time.Second)); !slices.Equal(got, []int{1, 2, 3, 0}) {
		t.Errorf("after box 0 was overtaken, the order is %v", got)
	}
	if got := l.last(inTurn, at(time.Second+laggingFor)); !slices.Equal(got, inTurn) {
		t.Errorf("later the order is %v", got)
	}
}
