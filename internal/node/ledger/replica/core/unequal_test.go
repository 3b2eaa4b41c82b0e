package core

import (
	"testing"
	"time"
)

var everySize = []size{{2, 3}, {3, 4}, {3, 5}, {4, 5}, {4, 6}, {5, 7}}

// So many die with the leader that no election can do without the slow disk. In half of the runs the links differ too.
func TestALeaderIsElectedBesideOneSlowDisk(t *testing.T) {
	const ms = time.Millisecond
	partOfTheSeeds(4, func(seed uint64) {
		size := everySize[seed%6]
		err := size.world(seed).play(func(w *world) {
			w.bootAll()
			w.run(2 * time.Second)
			slow := w.past(w.leader(), 1+w.rand.IntN(size.members-1))
			slow.syncTakes = pick(w, 400*ms, 600*ms, 900*ms, 1200*ms, 1600*ms, 2000*ms)
			for _, m := range w.machines {
				if seed/6%2 == 1 {
					m.lag = pick(w, 0, 0, 20*ms, 100*ms)
				}
			}
			w.run(5*time.Second + w.upTo(2*time.Second))
			leader, closes := w.leader(), w.chance(0.5)
			if leader == nil {
				violated("the slow disk has cost the lead")
			}
			for i, dead := 0, 0; dead < (size.members-1)/2; i++ {
				if m := w.past(leader, i); m != slow {
					if m.crash(); closes {
						(&storm{world: w}).hangUp(m)
					}
					dead++
				}
			}
			if !w.runUntil(10*time.Second, func() bool { return w.leader() != nil }) {
				violated("with syncs of %v, there is no leader", slow.syncTakes)
			}
			elected, term := w.leader(), w.leader().node.leading.term
			if w.run(6 * time.Second); w.leader() != elected || elected.node.leading.term != term {
				violated("with syncs of %v, the new leader did not last", slow.syncTakes)
			}
			w.heal()
		})
		if err != nil {
			t.Errorf("%v; replay with -seed=%d -schedules=1: %v", size, seed, err)
		}
	})
}

func TestSimulationOfUnequalDisksAndLinks(t *testing.T) {
	const ms = time.Millisecond
	partOfTheSeeds(8, func(seed uint64) {
		size := everySize[seed%6]
		w := size.world(seed)
		w.disksHang = seed/6%2 == 0
		w.cosign(0)
		w.tamper = func(m *machine) { m.node.SetLenient(seed/12%2 == 0) }
		for _, m := range w.machines {
			m.syncTakes, m.lag = pick(w, 0, 0, 0, 100*ms, 900*ms, 2000*ms), pick(w, 0, 0, 20*ms, 200*ms)
		}
		if err := w.play(randomSchedule); err != nil {
			t.Errorf("%v; replay with -seed=%d -schedules=1: %v", size, seed, err)
		}
	})
}
