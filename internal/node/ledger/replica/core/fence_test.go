package core

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/cosign"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"
)

// pretendFence has an open replica say that it has raised a fence for every process that may ask.
func pretendFence(m *machine) {
	for _, other := range m.w.machines {
		if other.node != nil {
			m.node.fences.raisedFor[other.id] = other.node.boot
		}
	}
}

// keepLeading has a replica repeat every fence, without having stood down for it.
func keepLeading(m *machine) {
	for _, other := range m.w.machines {
		if other.node != nil {
			m.node.fences.known[other.id] = other.node.fences.own
		}
	}
}

func noFenceIfAllAnswer(m *machine) {
	n := m.node
	if n.gate != nil && n.gate.answers != nil && len(n.silent()) == 0 {
		n.fences.own = Fence{}
		for i := range n.out.Messages {
			n.out.Messages[i].Fences.Sender = Fence{}
		}
	}
}

func oneAnswerFewer(m *machine) {
	if n := m.node; polling(n) && n.openAnswers() == 1 && n.now.Mono-n.gate.since > markerAfter && len(n.silent()) > 0 {
		n.receiveStatus(n.silent()[0], &peerpb.Status{Id: n.gate.request, Open: true, FencedFor: n.boot})
	}
	spareAbsentees(m)
}

// acknowledgeAndForget lets a, which is paused, reach one member. That one then loses its
// disk, and passes the gate out of a's reach.
func (s *director) acknowledgeAndForget(id int) {
	s.drop = func(m Message) bool { return (m.From == a || m.To == a) && !between(m, a, id) }
	s.machines[a].resume()
	s.run(pingInterval + 2*heartbeatInterval)
	s.machines[a].paused = true
	s.drop = func(m Message) bool { return m.From == a || m.To == a }
	s.machines[id].restartWith(blankDisk)
	if !s.runUntil(2*time.Second, s.machines[id].open) {
		violated("the script missed its case: %+v", s.machines[id].node.Status())
	}
}

// The leader gathers acknowledgements one at a time, and each is forgotten. Never is more than one disk bad.
func forgottenAcknowledgements(w *world) {
	s := direct(w)
	w.machines[a].paused = true
	w.machines[a].propose()
	s.acknowledgeAndForget(b)
	s.acknowledgeAndForget(c)
	s.finish()
}

// The same, but c restarts in between, which takes the fence that it raised for b. Everyone answers it.
func forgottenFence(w *world) {
	s := direct(w)
	w.machines[a].paused = true
	w.machines[a].propose()
	s.acknowledgeAndForget(b)
	w.machines[c].crash()
	s.drop = func(m Message) bool { return (m.From == a || m.To == a) && !between(m, a, c) }
	// The leader runs in fits, so that it answers, and never finds that it is deaf.
	for w.machines[c].boot(); !w.machines[c].open(); w.run(2 * pollInterval) {
		w.machines[a].resume()
		w.run(tickInterval)
		w.machines[a].paused = true
	}
	s.acknowledgeAndForget(c)
	s.finish()
}

// a, b and c confirm a command. Then a dies, and the other two lose their disks, c being slow to return.
func onlyOneIsOpen(w *world) {
	s := direct(w)
	w.isolate(d)
	w.machines[a].commit(moment)
	w.machines[a].crash()
	w.machines[c].swapDisk(blankDisk)
	w.machines[b].restartWith(blankDisk)
	w.cut = [MaxMembers][MaxMembers]bool{}
	w.run(2 * time.Second)
	w.machines[c].boot()
	s.finish()
}

// A lateHolder has Q replicas cosign a command while the rest are down. Then all lose power. Some
// holders come back with blank or old folders, keys and all, and the sound ones start two seconds late.
type lateHolder struct {
	size
	blank, old int
}

func (l lateHolder) play(w *world) {
	w.cosign(0)
	w.judge.lies = true // so that only the notary judges
	w.bootAll()
	write := func() {
		w.run(2 * time.Second)
		w.machines[a].commit(3 * time.Second)
		w.run(time.Second / 2)
	}
	write()
	for _, m := range w.machines {
		m.backups, m.oldFloors = []image{m.disk.versions[0]}, []cosign.Head{m.floor}
	}
	for _, m := range w.machines[l.signers:] {
		m.crash()
	}
	write()
	for _, m := range w.machines {
		m.crash()
	}
	for _, m := range w.machines {
		switch {
		case m.id < l.blank:
			m.floor = cosign.Head{}
			m.restartWith(blankDisk)
		case m.id < l.blank+l.old:
			m.floor = m.oldFloors[0]
			m.restartWith(m.backups[0])
		case m.id >= l.signers:
			m.boot()
		}
	}
	write()
	w.heal()
}

// The weakening is a design that did without n - Q answers, whether or not the rest were open.
func TestTheGateWaitsForTheLastHolder(t *testing.T) {
	for _, l := range []lateHolder{{size{3, 4}, 2, 0}, {size{3, 4}, 0, 2}, {size{5, 7}, 3, 1}, {size{5, 7}, 0, 4}} {
		for seed := range uint64(3) {
			if err := l.world(seed).play(l.play); err != nil {
				t.Errorf("%#v, seed %d: %v", l, seed, err)
			}
			w := l.world(seed)
			w.tamper = func(m *machine) { doWithout(l.members-l.signers, m) }
			if err := w.play(l.play); err == nil || !strings.Contains(err.Error(), forked) {
				t.Errorf("%#v, seed %d: the weakened gate did not fork: %v", l, seed, err)
			}
		}
	}
}

// TestSimulationOfEvenSizes has up to half of the disks bad at once, and any number of keys folders restored.
func TestSimulationOfEvenSizes(t *testing.T) {
	sizes := []size{{3, 4}, {3, 4}, {3, 4}, {3, 4}, {4, 6}}
	var runs, byFences atomic.Int64
	partOfTheSeeds(4, func(seed uint64) {
		size := sizes[seed%uint64(len(sizes))]
		w := size.world(seed)
		w.rot, w.absences = seed%2 == 0, true
		w.cosign(0)
		if *schedules == 1 {
			w.trace = t.Logf
		}
		passed := map[uint64]bool{}
		w.tamper = func(m *machine) {
			if g := m.node.gate; g != nil && g.stage >= awaitingBlobs && g.wantsFences && len(m.node.silent()) > 0 {
				passed[m.node.boot] = true
			}
		}
		if err := w.play(randomSchedule); err != nil {
			t.Errorf("%v; replay with -seed=%d -schedules=1: %v", size, seed, err)
		}
		runs.Add(1)
		byFences.Add(int64(len(passed)))
	})
	t.Logf("%d schedules: %d polls ended behind fences", runs.Load(), byFences.Load())
	if n := runs.Load(); n >= 100 && byFences.Load() < n/4 {
		t.Error("the schedules exercised too little to mean anything")
	}
}

func TestOneMoreRestartsWhileAllThatMayBeAreDown(t *testing.T) {
	down := map[string]func(*machine){
		"dead":             (*machine).crash,
		"paused":           func(m *machine) { m.paused = true },
		"cut off":          func(m *machine) { m.w.isolate(m.id) },
		"whose log hangs":  func(m *machine) { m.logHangs = true },
		"whose blobs hang": func(m *machine) { m.blobsHang, m.listHangs = true, true },
	}
	for name, strike := range down {
		for _, size := range []size{{3, 4}, {4, 5}, {4, 6}, {5, 7}} {
			err := size.world(1).play(func(w *world) {
				w.bootAll()
				w.run(time.Second)
				for _, m := range w.machines[:size.members-size.signers] {
					strike(m)
				}
				w.run(2 * StuckAfter)
				for i, m := range w.machines[size.members-size.signers:] {
					if m.crash(); i%2 == 1 {
						m.swapDisk(blankDisk)
					}
					m.boot()
					if !w.runUntil(2*time.Second, m.open) || !m.commit(time.Second) {
						violated("replica %d commits nothing: %+v", m.id, m.node.Status())
					}
				}
				w.heal()
			})
			if err != nil {
				t.Errorf("%v, with replicas %s: %v", size, name, err)
			}
		}
	}
}

func TestAnOrdinaryRestartCostsFourNoElection(t *testing.T) {
	for _, distance := range []time.Duration{0, 40 * time.Millisecond} {
		scenario(t, 4, func(w *world) {
			w.weather.distance, w.handshakes = distance, true
			m, terms := w.follower(), len(w.judge.leaders)
			m.crash()
			m.boot()
			if !w.runUntil(moment+12*distance, m.open) {
				violated("it is still at the gate: %s", m.node.Status().Waiting)
			}
			if w.run(2 * time.Second); len(w.judge.leaders) != terms {
				violated("there was an election")
			}
		})
	}
}

// Were each fence raised only as its gate opened, the last would void the first election.
func TestFencesCostAPowerCutNoElection(t *testing.T) {
	for _, members := range []int{4, 6} {
		for _, distance := range []time.Duration{0, 40 * time.Millisecond} {
			scenario(t, members, func(w *world) {
				w.weather.distance, w.handshakes = distance, true
				term := w.leader().node.vote.Term
				for _, m := range w.machines {
					m.crash()
				}
				w.bootAll()
				w.run(2*moment + 10*distance)
				if w.leader() == nil || w.leader().node.vote.Term != term+1 {
					violated("no leader of the next term: %+v", w.machines[a].node.Status())
				}
			})
		}
	}
}

// Its answer still counts as an open one's, so the gate would ask for ever for a marker that too few are left to commit.
func TestAPeerThatAnswersAndDiesLeavesTheGateToTheFences(t *testing.T) {
	for _, size := range []size{{3, 4}, {4, 6}} {
		for after := time.Duration(0); after < 2*markerAfter; after += pollInterval / 4 {
			err := size.world(1).play(func(w *world) {
				w.weather.distance = 20 * time.Millisecond
				w.bootAll()
				w.run(2 * time.Second)
				starting, dying := w.machines[a], w.machines[b]
				for _, m := range w.machines[size.signers+1:] {
					m.crash()
				}
				starting.restartWith(blankDisk)
				w.run(after)
				dying.crash()
				if !w.runUntil(10*time.Second, starting.open) || !starting.commit(3*time.Second) {
					violated("it commits nothing: %+v", starting.node.Status())
				}
				w.heal()
			})
			if err != nil {
				t.Errorf("%v, with a death after %v: %v", size, after, err)
			}
		}
	}
}

// b hears three that are open, but they cannot elect anybody: a has the best log, and reaches only b.
func TestAMajorityWithNoLeaderRaisesFences(t *testing.T) {
	scenario(t, 4, func(w *world) {
		a := w.leader()
		b, d := w.machines[(a.id+1)%4], w.machines[(a.id+2)%4]
		for _, m := range w.machines {
			w.isolate(m.id)
		}
		a.propose()
		w.run(3 * time.Second)
		w.cut = [MaxMembers][MaxMembers]bool{}
		w.intercept = func(m Message) bool { return (m.From == a.id || m.To == a.id) && !between(m, a.id, b.id) }
		d.restartWith(blankDisk)
		if !w.runUntil(time.Minute, d.open) || !w.runUntil(giveUp, func() bool { return d.node.leader >= 0 }) || !d.commit(time.Second) {
			violated("nothing commits: %+v", d.node.Status())
		}
	})
}
