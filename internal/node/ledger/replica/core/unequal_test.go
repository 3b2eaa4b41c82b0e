package core

import (
	"slices"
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

// runVersion40 has some machines stand again while votes are being written for them, and say nothing of that in their pongs.
// Nor do they say that they have met another process of a peer.
func (w *world) runVersion40(old ...*machine) {
	w.tamper = func(m *machine) {
		if slices.Contains(old, m) {
			m.node.election.votedAt, m.node.election.hasty = -time.Hour, hastyVotes{}
		}
	}
	w.intercept = func(m Message) bool {
		if pong := m.Control.GetPong(); pong != nil && slices.Contains(old, w.machines[m.From]) {
			pong.KeepsTerm = false
		}
		if status := m.Control.GetStatus(); status != nil && slices.Contains(old, w.machines[m.From]) {
			status.MetAnother = false
		}
		return false
	}
}

// Of the three that outlive the leader, one has a slow disk, and only one has been upgraded.
func TestALeaderIsElectedBesideASlowDiskInTheMiddleOfAnUpgrade(t *testing.T) {
	partOfTheSeeds(16, func(seed uint64) {
		err := size{3, 4}.world(seed).play(func(w *world) {
			w.bootAll()
			w.run(2 * time.Second)
			leader, rest := w.leader(), w.rand.Perm(3)
			slow := w.past(leader, 1+rest[0])
			slow.syncTakes = pick(w, 900*time.Millisecond, 2*time.Second)
			w.runVersion40(w.past(leader, 1+rest[1]), pick(w, slow, w.past(leader, 1+rest[2])))
			w.run(5*time.Second + w.upTo(2*time.Second))
			w.leader().crash()
			if !w.runUntil(30*time.Second, func() bool { return w.leader() != nil }) {
				violated("with syncs of %v, there is no leader", slow.syncTakes)
			}
			w.heal()
		})
		if err != nil {
			t.Errorf("replay with -seed=%d -schedules=1: %v", seed, err)
		}
	})
}
