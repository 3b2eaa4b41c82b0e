package core

import (
	"sync/atomic"
	"testing"
	"time"
)

// The copy for a new disk once ran into its source's bad block. The source blanked
// itself, and the gate waited for ever beside a sound third copy.
func TestADamagedSourceIsPassedOverAndThenRebuilt(t *testing.T) {
	for _, logBytes := range []uint64{2 << 10, 1 << 20} { // a snapshot, or the log
		scenario(t, 3, func(w *world) {
			w.logBytes = logBytes
			for _, m := range w.machines {
				m.node.cfg.LogBytes = logBytes
			}
			for range 50 {
				w.machines[a].commit(time.Second)
			}
			w.machines[b].swapDisk(blankDisk)
			w.run(time.Second)
			w.machines[a].damage() // the first in line, when logs are level
			w.run(5 * time.Second)
			if w.judge.rebuilds > 0 || !w.machines[a].commit(time.Second) {
				violated("the damaged replica left while it was needed")
			}
			w.heal()
			w.run(time.Second)
			w.heal()
			if w.judge.rebuilds != 1 || w.machines[a].disk.damaged {
				violated("%d rebuilds", w.judge.rebuilds)
			}
		})
	}
}

func TestDamagedReplicasRebuildInTurnAndOnlyFromASoundOne(t *testing.T) {
	for damaged, want := range map[int]int{2: 2, 3: 0} {
		scenario(t, 3, func(w *world) {
			w.cut[a][c], w.cut[b][c], w.cut[c][a], w.cut[c][b] = true, true, true, true
			w.cut[a][b] = damaged == 3
			w.cut[b][a] = damaged == 3
			w.run(time.Second)
			for _, m := range w.machines[:damaged] {
				m.damage()
			}
			w.run(time.Second)
			w.cut = [MaxMembers][MaxMembers]bool{}
			w.run(5 * time.Second)
			w.heal()
			if w.judge.rebuilds != want {
				violated("%d damaged, and %d rebuilds", damaged, w.judge.rebuilds)
			}
		})
	}
}

// With a's database and b's disk gone, c's copy will do only if it is known to have all
// that they confirmed.
func TestALostDatabaseCountsAsBlankUnlessItsPromisesAreKept(t *testing.T) {
	for _, lagging := range []bool{false, true} {
		for seed := range uint64(10) {
			err := newWorld(seed, 3).play(func(w *world) {
				s := direct(w)
				if lagging {
					w.isolate(c)
				}
				w.machines[a].commit(moment)
				w.run(moment)
				w.machines[a].loseDatabase()
				w.machines[b].swapDisk(blankDisk)
				w.cut = [MaxMembers][MaxMembers]bool{}
				w.bootAll()
				w.run(5 * time.Second)
				if w.machines[a].open() == lagging || w.machines[b].open() == lagging {
					violated("lagging is %v, and %+v", lagging, w.machines[b].node.Status())
				}
				if !lagging {
					s.finish()
				}
			})
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	}
}

// The best log is damaged near its start, and the sound one lacks its end. A replica
// that needs both once asked each in turn for the whole, for ever.
func TestALogIsCopiedInPartsFromTwoSources(t *testing.T) {
	for seed := range uint64(10) {
		err := newWorld(seed, 5).play(func(w *world) {
			s := direct(w)
			w.isolate(d)
			w.isolate(e)
			for range 5 {
				w.machines[a].commit(moment)
			}
			w.run(moment)
			w.isolate(a)
			w.machines[a].propose()
			for _, m := range w.machines[c:] {
				m.crash()
			}
			w.machines[a].damage()
			w.machines[c].swapDisk(blankDisk)
			w.run(2*quorumCheckInterval + moment) // a steps down
			w.cut = [MaxMembers][MaxMembers]bool{}
			w.bootAll()
			s.finish()
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// Only a has the last entry, since c lags and b has lost its disk. Damage that
// applying met once had a give that entry up, which then took a reset.
func TestACondemnedDatabaseIsKeptWhileItsLogIsNeeded(t *testing.T) {
	for _, condemned := range [][]int{{a}, {a, c}} {
		for seed := range uint64(10) {
			err := newWorld(seed, 3).play(func(w *world) {
				s := direct(w)
				w.isolate(c)
				w.machines[a].commit(moment)
				w.run(moment)
				w.machines[b].swapDisk(blankDisk)
				w.cut = [MaxMembers][MaxMembers]bool{}
				for _, member := range condemned {
					w.machines[member].condemn()
				}
				w.run(5 * time.Second)
				if w.judge.rebuilds > 0 {
					violated("a database was given up before b had answered")
				}
				w.bootAll()
				w.run(5 * time.Second)
				if w.judge.rebuilds != len(condemned) {
					violated("%d rebuilds; a says %+v", w.judge.rebuilds, w.machines[a].node.Status())
				}
				s.finish()
			})
			if err != nil {
				t.Fatalf("%v condemned, seed %d: %v", condemned, seed, err)
			}
		}
	}
}

// Any damage that the network can bear ends in rebuilding, whatever else is going on.
func TestSimulationOfCondemnedDatabases(t *testing.T) {
	sizes := append([]size{{2, 3}, {3, 5}}, otherSizes...)
	var rebuilds atomic.Int64
	partOfTheSeeds(8, func(seed uint64) {
		size := sizes[seed%uint64(len(sizes))]
		w := size.world(seed)
		w.rot, w.condemns = true, true
		if *schedules == 1 {
			w.trace = t.Logf
		}
		if err := w.play(randomSchedule); err != nil {
			t.Errorf("%v; replay with -seed=%d -schedules=1: %v", size, seed, err)
		}
		rebuilds.Add(int64(w.judge.rebuilds))
	})
	t.Logf("%d rebuilds", rebuilds.Load())
}

// powerCutSchedule has more bad disks than the network is built to bear: after a power cut one
// database is gone, and as many other disks as may be blank. It need not come back, but if it
// does it must have all that it confirmed. With unsynced set, the file of its promises is seconds old.
func powerCutSchedule(unsynced bool) func(*world) {
	return func(w *world) {
		w.bootAll()
		w.run(time.Second)
		order := w.rand.Perm(len(w.machines))
		victim, bearable := w.machines[order[0]], (len(order)-1)/2
		promised := victim.disk.versions[0]
		for _, lagging := range order[len(order)-w.rand.IntN(bearable+1):] {
			w.isolate(lagging)
		}
		w.run(2 * time.Second)
		for range 1 + w.rand.IntN(5) {
			victim.commit(time.Second)
		}
		victim.propose()
		w.run(w.upTo(5 * time.Millisecond))
		for _, m := range w.machines {
			m.crash()
		}
		if unsynced {
			victim.disk.restore(promised)
		}
		victim.loseDatabase()
		for _, replaced := range order[1 : 1+bearable] {
			w.machines[replaced].swapDisk(blankDisk)
		}
		w.cut = [MaxMembers][MaxMembers]bool{}
		w.bootAll()
		w.run(3 * time.Second)
		victim.commit(time.Second)
	}
}

func TestSimulationOfPowerCutsThatLoseADatabase(t *testing.T) {
	caught := 0
	for seed := range uint64(60) {
		members := 3 + 2*int(seed%3)
		if err := newWorld(seed, members).play(powerCutSchedule(false)); err != nil {
			t.Errorf("%d members, seed %d: %v", members, seed, err)
		}
		if newWorld(seed, members).play(powerCutSchedule(true)) != nil {
			caught++
		}
	}
	if caught == 0 {
		t.Error("no schedule shows that promises must be synced")
	}
}
