package core

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// restartBesideAbsentees cuts a minority off, and restarts some of the rest, on any disks.
func (s *storm) restartBesideAbsentees(first *machine) {
	count := len(s.machines)
	away := func(id int) bool { return (id-first.id+count)%count < (count-1)/2 }
	s.cutWhere(func(from, to int) bool { return away(from) != away(to) })
	for _, m := range s.machines {
		if !away(m.id) && s.chance(0.6) {
			pick(s.world, s.restart, s.restart, s.spoilDisk, s.changeMachine)(m)
		}
	}
}

func (s *storm) reboot(m *machine) {
	s.restart(m)
	m.memory = Memory{}
}

// A formerMachine is one that a replica has left, and that is still switched on.
type formerMachine struct {
	image
	memory Memory
}

func (m *machine) moveTo(next formerMachine) formerMachine {
	m.crash()
	left := formerMachine{m.disk.image, m.memory}
	if m.memoryBlobs&^m.disk.blobs != 0 {
		left.memory = Memory{}
	}
	m.swapDisk(next.image)
	m.memory, m.memoryBlobs = next.memory, next.blobs
	return left
}

// changeMachine moves a replica to a new machine, or back to the one before.
func (s *storm) changeMachine(m *machine) {
	if s.tolerates(m) {
		if s.former[m.id] == nil {
			s.former[m.id] = &formerMachine{image: blankDisk}
		}
		*s.former[m.id] = m.moveTo(*s.former[m.id])
	}
	s.restart(m)
}

func TestSimulationWithMemories(t *testing.T) {
	sizes := append([]size{{2, 3}, {2, 3}, {3, 5}}, otherSizes...)
	var vouched atomic.Int64
	partOfTheSeeds(4, func(seed uint64) {
		size := sizes[seed%uint64(len(sizes))]
		w, used := size.world(seed), false
		w.memories, w.absences, w.rot = true, seed%3 == 0, seed%7 == 0
		w.tamper = func(m *machine) {
			g := m.node.gate
			used = used || (g != nil && g.stage == spendingVote && g.wantsVouchers && len(m.node.silent()) > 0 && m.node.isVouchedFor())
		}
		if *schedules == 1 {
			w.trace = t.Logf
		}
		if err := w.play(randomSchedule); err != nil {
			t.Errorf("%v; replay with -seed=%d -schedules=1: %v", size, seed, err)
		}
		if used {
			vouched.Add(1)
		}
	})
	t.Logf("in %d schedules a replica was vouched for", vouched.Load())
}

func TestProcessesThatRestartBesideDeadReplicasServe(t *testing.T) {
	for _, size := range []size{{2, 3}, {3, 4}, {4, 5}, {4, 6}, {5, 7}} {
		for restarted := 1; restarted <= size.signers; restarted++ {
			err := size.world(1).play(func(w *world) {
				w.memories, w.handshakes = true, restarted%2 == 1
				w.heal()
				w.run(time.Second)
				down := size.members - size.signers
				for range 3 {
					for _, m := range w.machines[:down+restarted] {
						m.crash()
					}
					for _, m := range w.machines[down:] {
						m.boot()
					}
					w.run(2 * time.Second)
					if m := w.machines[down]; !m.commit(time.Second) {
						violated("nothing commits: %s", m.node.Status().Waiting)
					}
				}
			})
			if err != nil {
				t.Errorf("%v, with %d restarted: %v", size, restarted, err)
			}
		}
	}
}

// Only a and b have a confirmed entry, and a comes back without it while b is down.
func TestAMemoryLetsInNoReplicaThatHasForgotten(t *testing.T) {
	for name, forget := range map[string]func(m *machine, confirm func()){
		"an old disk": func(m *machine, confirm func()) {
			backup := m.disk.versions[0]
			m.w.isolate(c)
			confirm()
			m.swapDisk(backup)
		},
		"a former machine": func(m *machine, confirm func()) {
			former := m.moveTo(formerMachine{image: blankDisk})
			m.boot()
			m.w.runUntil(time.Minute, m.open)
			m.w.isolate(c)
			confirm()
			m.moveTo(former)
		},
	} {
		err := newWorld(1, 3).play(func(w *world) {
			w.memories = true
			w.heal()
			w.run(time.Second)
			m := w.machines[a]
			forget(m, func() {
				if w.run(3 * time.Second); !m.commit(time.Second) {
					violated("the test missed its case")
				}
				w.machines[b].crash()
			})
			w.cut = [MaxMembers][MaxMembers]bool{}
			if m.boot(); w.runUntil(10*time.Second, m.open) {
				violated("it opened without the only replica that has a confirmed entry")
			}
		})
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The last seat changes hands amid cuts and writes, and one member dies. The judge sees any entry that is lost.
func TestAHandoverOutlivesADeath(t *testing.T) {
	sizes := []size{{2, 3}, {3, 4}, {4, 5}, {4, 6}, {5, 7}}
	partOfTheSeeds(8, func(seed uint64) {
		size := sizes[seed%uint64(len(sizes))]
		err := size.world(seed).play(func(w *world) {
			w.memories, w.handshakes, w.era[0] = true, w.chance(0.5), 1
			w.heal()
			w.run(time.Second)
			for range (size.members - 1) / 2 {
				w.isolate(w.rand.IntN(size.members))
			}
			for range 20 {
				pick(w, w.machines...).putBlob()
				pick(w, w.machines...).propose()
				w.run(w.upTo(pick(w, 3*time.Millisecond, 300*time.Millisecond)))
			}
			for _, m := range w.machines {
				m.crash()
			}
			newcomer, dead := w.machines[size.members-1], pick(w, w.machines...)
			newcomer.moveTo(formerMachine{image: blankDisk})
			w.handedOver, w.era[0], w.cut = w.era, 2, [MaxMembers][MaxMembers]bool{}
			rest := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == dead })
			for _, m := range rest {
				w.after(w.upTo(time.Second), m.boot)
			}
			w.run(6 * time.Second)
			// Of three, the leaver and the dead may have been a majority.
			if may := size.members > 3 || dead == newcomer; rest[0].commit(time.Second) != may {
				violated("with %d dead: %+v", dead.id, rest[0].node.Status())
			}
			w.heal()
		})
		if err != nil {
			t.Errorf("%v; replay with -seed=%d -schedules=1: %v", size, seed, err)
		}
	})
}
