package core

import (
	"testing"
	"time"
)

func TestFarReplicasElectALeader(t *testing.T) {
	sizes := []size{{2, 3}, {3, 4}, {4, 5}, {5, 7}}
	roundTrips := []time.Duration{700 * time.Millisecond, 1200 * time.Millisecond, 2 * time.Second, 3 * time.Second, 5 * time.Second}
	partOfTheSeeds(20, func(seed uint64) {
		size, roundTrip := sizes[seed%4], roundTrips[seed%5]
		err := size.world(seed).play(func(w *world) {
			awaitService := func(after string, roundTrips time.Duration) {
				since := genesisTime.Add(w.now).UnixNano()
				serves := func() bool { return w.leader() != nil && w.leader().disk.Applied.Time > since }
				if !w.runUntil(2*time.Second+roundTrips*roundTrip, serves) {
					violated("nothing is committed after %s", after)
				}
			}
			w.heal()
			for ; w.weather.distance < roundTrip/2; w.weather.distance += 50 * time.Millisecond {
				w.run(200 * time.Millisecond)
			}
			awaitService("the links have slowed", 3)
			w.leader().crash()
			awaitService("the leader's death", 12)
			for _, m := range w.machines {
				m.crash()
			}
			w.run(10 * time.Second)
			w.bootAll()
			awaitService("a total outage", 18)
		})
		if err != nil {
			t.Errorf("%v at %v; replay with -seed=%d -schedules=1: %v", size, roundTrip, seed, err)
		}
	})
}
