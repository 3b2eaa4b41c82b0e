package core

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// No disk is lost or rolled back here, and Q replicas are running and in touch throughout the wait.
func TestBugRestartsWithGoodDisksStopTheLedger(t *testing.T) {
	if bugtest.Open(t, `nothing commits: waiting for replicas`) {
		return
	}
	for name, c := range map[string]struct {
		size
		down, restarted int
	}{
		"2 of 3, one down, one restarts":  {size{2, 3}, 1, 1},
		"3 of 4, one down, two restart":   {size{3, 4}, 1, 2},
		"4 of 5, one down, two restart":   {size{4, 5}, 1, 2},
		"5 of 7, two down, two restart":   {size{5, 7}, 2, 2},
		"5 of 7, one down, three restart": {size{5, 7}, 1, 3},
	} {
		t.Run(name, func(t *testing.T) {
			err := c.world(1).play(func(w *world) {
				w.bootAll()
				w.run(time.Second)
				for _, m := range w.machines[:c.down+c.restarted] {
					m.crash()
				}
				for _, m := range w.machines[c.down:] {
					m.boot()
				}
				w.run(time.Minute)
				if m := w.machines[c.down]; !m.commit(5 * time.Second) {
					violated("nothing commits: %s", m.node.Status().Waiting)
				}
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}

// Why that bug stays. While b is down, a restarts. In one world its disk is good. In the
// other it is from before an entry that only a and b had. Neither a nor c can tell which.
func TestARestoredDiskLooksLikeAGoodOne(t *testing.T) {
	var seen [2][2]State
	for i, restored := range []bool{false, true} {
		err := newWorld(1, 3).play(func(w *world) {
			direct(w)
			w.isolate(c)
			if !w.machines[a].commit(moment) {
				violated("nothing commits")
			}
			w.run(moment)
			backup, lagging := w.machines[a].disk.versions[0], w.machines[c].disk.State
			if restored && !w.machines[a].commit(moment) {
				violated("nothing commits")
			}
			w.machines[b].crash()
			w.cut = [MaxMembers][MaxMembers]bool{}
			w.machines[a].restartWith(backup)
			seen[i] = [2]State{w.machines[a].disk.State, lagging}
			w.run(10 * time.Second)
			if restored && w.machines[a].open() {
				violated("it opened without the only replica that has a confirmed entry")
			}
		})
		if err != nil {
			t.Error(err)
		}
	}
	if seen[0] != seen[1] {
		t.Errorf("the disks differ: %+v", seen)
	}
}

// Every disk is put back, and the longest log ends with entries of a leader that was deposed.
func TestALongLogOfAnEarlierTermDoesNotOpenTheGate(t *testing.T) {
	err := newWorld(1, 3).play(func(w *world) {
		w.bootAll()
		w.run(2 * time.Second)
		last := w.leader().disk.Last
		for _, m := range w.machines {
			m.crash()
			m.floorEntries[m.floor] = Position{Term: last.Term + 1, Index: last.Index / 2}
		}
		w.bootAll()
		w.run(10 * time.Second)
		if slices.ContainsFunc(w.machines, (*machine).open) {
			violated("a replica opened on a log that lacks what it has signed for")
		}
	})
	if err != nil {
		t.Error(err)
	}
}

func TestASlowSourceIsAskedLessAndLessOften(t *testing.T) {
	err := newWorld(1, 3).play(func(w *world) {
		direct(w)
		w.machines[c].crash()
		w.machines[a].commit(moment)
		m := w.machines[c]
		m.boot()
		w.runUntil(time.Second, func() bool { return m.node.gate.stage == copyingLog })
		w.isolate(c)
		asked := map[time.Duration]bool{}
		w.runUntil(answerTimeout, func() bool {
			asked[m.node.gate.retryAt] = true
			return m.node.gate.stage != copyingLog
		})
		if len(asked) < 2 || len(asked) > 5 {
			violated("it asked %d times", len(asked))
		}
	})
	if err != nil {
		t.Error(err)
	}
}

// Tests of real processes wait minutes for this, and TestRunbook eases its load for a replica that is slow at it.
func TestABlankReplicaCopiesALongLogInTimeWhileWritesGoOn(t *testing.T) {
	const pace, before, limit = 50 * time.Millisecond, 30 * time.Second, 500 * time.Millisecond
	for seed := range uint64(5) {
		err := newWorld(seed, 3).play(func(w *world) {
			direct(w)
			writeUntil := func(most time.Duration, done func() bool) {
				for end := w.now + most; w.now < end && !done(); {
					w.machines[a].propose()
					w.run(pace)
				}
			}
			writeUntil(before, func() bool { return false })
			m := w.machines[c]
			m.restartWith(blankDisk)
			writeUntil(limit, func() bool { return m.open() && m.node.leader == a })
			if !m.commit(moment) {
				violated("it does not serve after %v", limit)
			}
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// Each campaign once voided the one before, whose votes were still being written.
func TestSlowDisksElectALeaderAtTheFirstTry(t *testing.T) {
	for _, members := range []int{3, 5, 7} {
		scenario(t, members, func(w *world) {
			term := w.leader().node.vote.Term
			for _, m := range w.machines {
				m.crash()
			}
			w.weather.diskLeast, w.weather.diskDelay = 300*time.Millisecond, 300*time.Millisecond
			w.bootAll()
			w.run(10 * time.Second)
			if w.leader() == nil || w.leader().node.vote.Term != term+1 {
				violated("it took %d terms", w.machines[0].node.vote.Term-term)
			}
		})
	}
}

// A member with a quicker disk once began another election while the slower ones were writing their votes.
func TestAQuickDiskVoidsNoElection(t *testing.T) {
	scenario(t, 5, func(w *world) {
		w.run(tickEvery / 2) // so that no entry is being written
		old := w.leader()
		term, candidate := old.node.vote.Term, w.follower()
		for i, ms := range []time.Duration{200, 0, 700, 700} {
			m := w.machines[(candidate.id+i)%5]
			m.logHangs = true
			w.after(ms*time.Millisecond, func() { m.logHangs = false })
		}
		// The candidate is a little further off, so that it is the last to hear of its win.
		w.intercept = func(m Message) bool {
			if m.To == candidate.id {
				w.after(tickInterval, func() { w.carry(m) })
			}
			return m.To == candidate.id
		}
		old.crash()
		w.run(tickInterval)
		for _, m := range w.machines {
			m.step(func(n *Node) { n.Disconnected(old.id) })
		}
		if w.run(2 * time.Second); w.leader() != candidate || candidate.node.vote.Term != term+1 {
			violated("it took %d terms", candidate.node.vote.Term-term)
		}
	})
}

func TestBugALoneReplicaThatStartsOnAFastClockFreezesTime(t *testing.T) {
	if bugtest.Open(t, `ahead of the true time`) {
		return
	}
	err := newWorld(1, 1).play(func(w *world) {
		m := w.machines[0]
		for _, m.skew = range []time.Duration{0, time.Hour, 0} {
			m.crash()
			m.boot()
			w.run(time.Second)
		}
		if ahead := time.Unix(0, m.disk.Applied.Time).Sub(m.instant().Wall); ahead > stampSlack {
			violated("ledger time is still %v ahead", ahead)
		}
	})
	if err != nil {
		t.Error(err)
	}
}
