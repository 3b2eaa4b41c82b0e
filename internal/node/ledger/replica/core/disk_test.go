package core

import (
	"testing"
	"time"
)

// This is TestLeaderWithAHungDiskIsReplaced with the reads that every real replica
// makes unasked: keepInTouch in package ledger passes a barrier every 250 ms.
func TestALeaderWithAHungDiskIsReplacedWhileReplicasRead(t *testing.T) {
	for _, members := range []int{3, 7} {
		scenario(t, members, func(w *world) {
			leader, follower := w.leader(), w.follower()
			leader.writing = true // and never finishes
			for range 4 * 60 {
				follower.read()
				w.run(250 * time.Millisecond)
			}
			if follower.node.leader == leader.id || !follower.commit(time.Second) {
				violated("after a minute the hung leader still leads, and nothing commits")
			}
		})
	}
}

// hangs are the ways in which a machine's disks can hang.
func (m *machine) hangs() []*bool { return []*bool{&m.logHangs, &m.applyHangs, &m.floorHangs} }

func TestAReplicaWhoseDiskHangsSaysSoAndTheRestGoOn(t *testing.T) {
	for seed := range uint64(36) {
		size, kind, place := []size{{2, 3}, {5, 7}}[seed%2], seed/2%3, int(seed/6%2)
		w := size.world(seed)
		w.cosign(0)
		err := w.play(func(w *world) {
			w.bootAll()
			w.run(3 * time.Second)
			hung := w.past(w.leader(), place)
			sound := w.past(hung, 1)
			*hung.hangs()[kind] = true
			sound.propose()
			for range 4 * 8 {
				sound.read()
				hung.read()
				w.run(250 * time.Millisecond)
			}
			if status, waiting := hung.node.Status(), len(hung.node.reads.waiting); status.Stuck == "" || waiting > 0 {
				violated("it keeps %d readers waiting, and says %+v", waiting, status)
			}
			if !sound.commit(time.Second) {
				violated("nothing commits")
			}
			if hung.node.leading != nil {
				violated("it leads on, though it does none of a leader's duties")
			}
			w.heal()
			w.run(moment)
			if stuck := hung.node.Status().Stuck; stuck != "" {
				violated("it still waits for %s", stuck)
			}
		})
		if err != nil {
			t.Errorf("seed %d, %v, hang %d, %d past the leader: %v", seed, size, kind, place, err)
		}
	}
}

// hang holds up one kind of a machine's work on its disks, at times for longer than StuckAfter.
func (s *storm) hang(m *machine) {
	hangs := pick(s.world, append(m.hangs(), &m.blobsHang, &m.listHangs)...)
	*hangs = true
	s.after(s.upTo(2*StuckAfter), func() { *hangs = false })
}

func TestSimulationOfDisksThatHang(t *testing.T) {
	sizes := append([]size{{1, 1}, {2, 3}, {3, 5}}, otherSizes...)
	partOfTheSeeds(4, func(seed uint64) {
		size := sizes[seed%uint64(len(sizes))]
		w := size.world(seed)
		w.disksHang = true
		w.cosign(0)
		if err := w.play(randomSchedule); err != nil {
			t.Errorf("%v; replay with -seed=%d -schedules=1: %v", size, seed, err)
		}
	})
}

func TestSimulationOfSlowDisks(t *testing.T) {
	partOfTheSeeds(8, func(seed uint64) {
		w := newWorld(seed, membersFor(seed))
		w.disksHang = true
		// The schedule draws the rest of the weather first.
		w.after(0, func() { w.weather.diskLeast = pick(w, 100*time.Millisecond, 400*time.Millisecond) })
		if err := w.play(randomSchedule); err != nil {
			t.Errorf("replay with -seed=%d -schedules=1: %v", seed, err)
		}
	})
}

// No write of theirs hangs, so they go on answering the poll.
func TestAReplicaRestartsWhileOthersCannotListTheirBlobs(t *testing.T) {
	for members, unlisting := range map[int]int{5: 1, 7: 2} {
		for seed := range uint64(10) {
			w := newWorld(seed, members)
			w.handshakes = seed%2 == 0
			err := w.play(func(w *world) {
				w.bootAll()
				w.run(2 * time.Second)
				for _, m := range w.machines[1:][:unlisting] {
					m.listHangs = true
				}
				w.machines[0].crash()
				w.machines[0].boot()
				if !w.runUntil(5*time.Second, w.machines[0].open) {
					violated("it is %s", w.machines[0].node.Status().Waiting)
				}
			})
			if err != nil {
				t.Errorf("%d replicas, seed %d: %v", members, seed, err)
			}
		}
	}
}

// Five can do without one peer's list, and not without two.
func TestAPeerThatOnceFailedToListItsBlobsIsNeverHeardAgain(t *testing.T) {
	scenario(t, 5, func(w *world) {
		m, once, always := w.machines[0], w.machines[1], w.machines[2]
		once.listHangs, always.listHangs = true, true
		m.crash()
		m.boot()
		if !w.runUntil(5*time.Second, func() bool { return m.node.ignores(once.id) }) {
			violated("it never did without the first")
		}
		once.listHangs = false
		if !w.runUntil(time.Minute, m.open) {
			violated("it is %s", m.node.Status().Waiting)
		}
	})
}

func TestOnlyAReplicaWhoseDiskIsWorseThanTheOthersIsOutpaced(t *testing.T) {
	for place := range 2 {
		scenario(t, 3, func(w *world) {
			hung := w.past(w.leader(), place)
			hung.logHangs = true
			w.run(OutpacedAfter - tickEvery)
			early := hung.node.Status().Outpaced
			w.run(3 * tickEvery)
			if early || !hung.node.Status().Outpaced {
				violated("too early: %v; then %+v", early, hung.node.Status())
			}
			w.heal()
			w.run(moment)
			if hung.node.Status().Outpaced {
				violated("it is still outpaced")
			}
		})
	}
	scenario(t, 3, func(w *world) {
		for _, m := range w.machines {
			m.logHangs = true
		}
		w.run(3 * OutpacedAfter)
		for _, m := range w.machines {
			if m.node.Status().Outpaced {
				violated("it sends callers to disks that are no better")
			}
		}
	})
}

func TestAReplicaThatStopsApplyingIsOutpacedOnlyIfTheOthersCanDoWithoutIt(t *testing.T) {
	for hung := 1; hung <= 3; hung++ {
		for place := range 2 {
			scenario(t, 3, func(w *world) {
				first := w.past(w.leader(), place)
				for i := range hung {
					w.past(first, i).applyHangs = true
				}
				w.run(OutpacedAfter - tickEvery)
				early := first.node.Status().Outpaced
				w.run(3 * tickEvery)
				if early || first.node.Status().Outpaced != (hung == 1) {
					violated("with %d hung, too early: %v; then %+v", hung, early, first.node.Status())
				}
				w.heal()
				w.run(moment)
				if first.node.Status().Outpaced {
					violated("it is still outpaced")
				}
			})
		}
	}
}

// Answers to a poll wait for their senders' disks, and so come after the list has failed.
func TestAReplicaRestartsWhileAListFailsAtOnceAndDisksAreSlow(t *testing.T) {
	scenario(t, 5, func(w *world) {
		w.handshakes, w.weather.diskLeast = true, 300*time.Millisecond
		w.run(time.Second)
		m := w.follower()
		w.past(m, 1).listHangs = true
		m.crash()
		m.boot()
		if !w.runUntil(10*time.Second, m.open) {
			violated("it is %s", m.node.Status().Waiting)
		}
	})
}
