package core

import (
	"errors"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/cosign"
)

// scenario is the function of that name, for a network of this size.
func (s size) scenario(t *testing.T, script func(*world)) {
	t.Helper()
	for seed := range uint64(10) {
		err := s.world(seed).play(func(w *world) {
			w.bootAll()
			w.run(time.Second)
			script(w)
		})
		if err != nil {
			t.Fatalf("seed %d, %v: %v", seed, s, err)
		}
	}
}

// past returns the machine that is so many places after another, in a ring.
func (w *world) past(m *machine, places int) *machine {
	return w.machines[(m.id+places)%len(w.machines)]
}

func (w *world) outageSince(entry int) (outage time.Duration) {
	for _, e := range w.judge.entries[entry:] {
		outage += e.Outage
	}
	return outage
}

// As many are down as may be, and one of the leader's links breaks. It still has
// a majority, so raft would keep it for ever.
func TestALeaderThatHearsTooFewHandsOver(t *testing.T) {
	for _, size := range []size{{4, 5}, {5, 7}} {
		size.scenario(t, func(w *world) {
			leader := w.leader()
			for i := range size.members - size.signers {
				w.past(leader, 3+i).crash()
			}
			far, near := w.past(leader, 1), w.past(leader, 2)
			w.cut[leader.id][far.id], w.cut[far.id][leader.id] = true, true
			w.run(loyalty + handOverAfter + moment)
			if now := w.leader(); now == leader || !near.commit(time.Second) {
				violated("replica %d leads, and nothing commits", now.id)
			}
		})
	}
}

// One replica of five is down, and another keeps failing at the gate, and so keeps
// asking for markers. A majority commits those, but nothing could be cosigned.
func TestTimeWithTooFewSignersIsAnOutage(t *testing.T) {
	const outage = 20 * time.Second
	size{4, 5}.scenario(t, func(w *world) {
		leader, seen := w.leader(), len(w.judge.entries)
		w.past(leader, 1).crash()
		w.intercept = func(m Message) bool { return m.Control.GetLogChunk() != nil }
		w.past(leader, 2).restartWith(blankDisk)
		w.run(time.Second)
		if w.past(leader, 3).commit(outage - time.Second) {
			violated("a command was committed with three of five")
		}
		w.intercept = nil
		w.run(2 * answerTimeout)
		if !w.past(leader, 2).commit(time.Second) {
			violated("the fourth did not get through the gate: %+v", w.past(leader, 2).node.Status())
		}
		if marked := w.outageSince(seen); marked < outage-time.Second {
			violated("only %v was marked", marked)
		}
	})
}

// Replicas that answered were once taken to sign, so deadlines ran while no proof could come.
func TestTimeWithHungDisksIsAnOutage(t *testing.T) {
	const hang = 20 * time.Second
	for name, c := range map[string]struct {
		size
		hang func(*machine) *bool
	}{
		"keys, of three": {size{2, 3}, func(m *machine) *bool { return &m.floorHangs }},
		"keys, of five":  {size{4, 5}, func(m *machine) *bool { return &m.floorHangs }},
		"data, of five":  {size{4, 5}, func(m *machine) *bool { return &m.logHangs }},
	} {
		for seed := range uint64(10) {
			w := c.world(seed)
			w.cosign(0)
			err := w.play(func(w *world) {
				w.bootAll()
				w.run(time.Second)
				leader, seen := w.leader(), len(w.judge.entries)
				*c.hang(w.past(leader, 1)) = true
				leader.commit(time.Second)
				w.run(5 * time.Second)
				if w.outageSince(seen) > 0 || !leader.commit(time.Second) {
					violated("one disk stopped the ledger")
				}
				*c.hang(w.past(leader, 2)) = true
				leader.commit(time.Second)
				w.run(hang)
				*c.hang(w.past(leader, 2)) = false
				w.run(time.Second)
				if !leader.commit(time.Second) {
					violated("nothing commits afterwards")
				}
				if marked := w.outageSince(seen); marked < hang-minOutage-2*pingInterval {
					violated("only %v was marked", marked)
				}
			})
			if err != nil {
				t.Fatalf("%s, seed %d: %v", name, seed, err)
			}
		}
	}
}

// On a starved machine every disk seems slow, and an election would only add to the load.
func TestALeaderThatHearsAllKeepsTheLead(t *testing.T) {
	for seed := range uint64(10) {
		w := size{2, 3}.world(seed)
		w.cosign(0)
		err := w.play(func(w *world) {
			w.bootAll()
			w.run(time.Second)
			leader := w.leader()
			leader.floorHangs, w.past(leader, 1).floorHangs = true, true
			leader.commit(time.Second)
			terms := len(w.judge.leaders)
			w.run(10 * time.Second)
			if len(w.judge.leaders) > terms {
				violated("the lead was handed over")
			}
			leader.floorHangs, w.past(leader, 1).floorHangs = false, false
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// A replica that had copied a long log was once taken to sign, and could lead, while it applied it.
func TestAReplicaThatIsCatchingUpNeitherCountsNorLeads(t *testing.T) {
	const lasts = 20 * time.Second
	size{2, 3}.scenario(t, func(w *world) {
		leader, seen := w.leader(), len(w.judge.entries)
		slow, third := w.past(leader, 1), w.past(leader, 2)
		leader.commit(time.Second)
		slow.applyHangs = true
		slow.restartWith(blankDisk)
		w.run(2 * time.Second)
		leader.step(func(n *Node) { n.raft.TransferLeader(raftID(slow.id)) })
		if !w.runUntil(moment, func() bool { return slow.node.leading != nil }) {
			violated("it was not given the lead")
		}
		w.run(handOverAfter + moment)
		if w.leader() == slow || w.outageSince(seen) > 0 {
			violated("it leads on, or stopped the others")
		}

		third.crash()
		w.run(lasts)
		slow.applyHangs = false
		w.run(time.Second)
		if !leader.commit(time.Second) {
			violated("nothing commits afterwards")
		}
		if marked := w.outageSince(seen); marked < lasts-time.Second {
			violated("only %v was marked", marked)
		}
	})
}

// A leader once passed for serving, and kept its watches, for 2 s after its peers had gone.
func TestAReplicaThatIsCutOffSaysSo(t *testing.T) {
	for _, size := range []size{{2, 3}, {5, 7}} {
		for _, victim := range []func(*world) *machine{(*world).leader, (*world).follower} {
			size.scenario(t, func(w *world) {
				w.run(recoveryTime)
				m := victim(w)
				w.isolate(m.id)
				m.read()
				w.run(loyalty + 2*maxStep)
				for range 100 { // through its stepping down, too
					status := m.node.Status()
					if status.Leader != -1 || !errors.Is(status.Refusal, ErrNoLeader) || len(m.node.reads.waiting) > 0 {
						violated("it says %+v", status)
					}
					w.run(50 * time.Millisecond)
				}
				w.heal()
			})
		}
	}
}

// A member that is gone for good once kept the rest at the gate after a power cut.
func TestABarredMemberIsNotWaitedFor(t *testing.T) {
	for _, size := range []size{{2, 3}, {4, 5}, {5, 7}} {
		size.scenario(t, func(w *world) {
			gone := w.leader()
			gone.commit(time.Second)
			for _, m := range w.machines {
				m.crash()
			}
			for _, m := range w.machines {
				if m != gone {
					m.barred = []int{gone.id}
					m.boot()
				}
			}
			w.run(time.Second)
			if !w.past(gone, 1).commit(time.Second) {
				violated("%+v", w.past(gone, 1).node.Status())
			}
		})
	}
}

func TestABarredMemberCountsAsBlank(t *testing.T) {
	scenario(t, 3, func(w *world) {
		w.machines[a].crash()
		w.machines[b].barred = []int{a}
		w.machines[b].restartWith(blankDisk)
		w.run(5 * time.Second)
		if w.machines[b].open() {
			violated("the gate opened on the word of one disk in three")
		}
	})
}

// TestALeaderThatHearsAllKeepsTheLead, with no replica to spare: two are down, and one disk of the
// other five is slow. The leader hears every replica that is running, so no other would do better.
func TestOneSlowDiskWithNoSpareMakesAnElectionStorm(t *testing.T) {
	for name, barred := range map[string][]int{"two down": nil, "two barred": {5, 6}} {
		t.Run(name, func(t *testing.T) {
			w := size{5, 7}.world(1)
			w.cosign(0)
			err := w.play(func(w *world) {
				for _, m := range w.machines[:7-len(barred)] {
					m.barred = barred
					m.boot()
				}
				w.run(time.Second)
				w.machines[5].crash()
				w.machines[6].crash()
				w.run(3 * time.Second)
				leader := w.leader()
				w.machines[(leader.id+1)%5].floorHangs = true
				leader.commit(time.Second)
				terms := len(w.judge.leaders)
				w.run(2 * time.Minute)
				if elections := len(w.judge.leaders) - terms; elections > 0 {
					violated("%d elections in two minutes", elections)
				}
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}

// As TestAReplicaThatIsCatchingUpNeitherCountsNorLeads, but the replica fell behind in a partition
// and not at a restart. It signs only what it has applied, so no checkpoint can be had meanwhile.
func TestDeadlinesRunWhileANeededReplicaAppliesWhatItMissed(t *testing.T) {
	const lasts = 20 * time.Second
	size{2, 3}.scenario(t, func(w *world) {
		leader := w.leader()
		slow, third := w.past(leader, 1), w.past(leader, 2)
		leader.commit(time.Second)
		w.isolate(slow.id)
		for range 20 {
			leader.commit(time.Second)
			w.run(250 * time.Millisecond)
		}
		slow.applyHangs = true
		w.cut = [MaxMembers][MaxMembers]bool{}
		w.run(3 * time.Second)

		seen := len(w.judge.entries)
		third.crash()
		w.run(lasts)
		slow.applyHangs = false
		w.run(time.Second)
		if !w.leader().commit(time.Second) {
			violated("nothing commits afterwards")
		}
		if marked := w.outageSince(seen); marked < lasts-2*time.Second {
			violated("for %v only one replica of three could sign, and %v was marked as an outage", lasts, marked)
		}
	})
}

// Nothing can be compacted during an outage, so it must log nothing.
func TestAnOutageAddsNothingToTheLog(t *testing.T) {
	for _, size := range []size{{4, 5}, {5, 7}} {
		size.scenario(t, func(w *world) {
			leader := w.leader()
			for i := range size.members - size.signers + 1 {
				w.past(leader, 1+i).crash()
			}
			w.run(5 * time.Second)
			before := leader.disk.Last
			w.run(time.Minute)
			if leader.disk.Last != before {
				violated("the log grew from %v to %v", before, leader.disk.Last)
			}
			w.heal()
		})
	}
}

// The leader's majority commits without the fourth signer, which gets no entries and so cannot tell that it lags.
func TestTimeWithASignerThatGetsNoEntriesIsAnOutage(t *testing.T) {
	const lasts = 20 * time.Second
	size{4, 5}.scenario(t, func(w *world) {
		leader, seen := w.leader(), len(w.judge.entries)
		starved := w.past(leader, 1)
		w.past(leader, 2).crash()
		w.intercept = func(m Message) bool { return m.To == starved.id && len(m.Raft.GetEntries()) > 0 }
		w.run(lasts)
		w.heal()
		if marked := w.outageSince(seen); marked < lasts-3*time.Second {
			violated("only %v was marked", marked)
		}
	})
}

// The only other signer applies more slowly than the busiest ledger commits. Left to itself it would
// fall behind for ever, and sign only marks that the leader has forgotten.
func TestTheLedgerWaitsForASignerThatItNeeds(t *testing.T) {
	for seed := range uint64(3) {
		w := size{2, 3}.world(seed)
		w.cosign(0)
		err := w.play(func(w *world) {
			w.bootAll()
			w.run(time.Second)
			leader := w.leader()
			w.past(leader, 1).crash()
			slow := w.past(leader, 2)
			slow.applyTakes = time.Second / 2
			var furthest uint64
			for range time.Minute / tickSpacing {
				if len(leader.node.proposals.window) < 2 {
					leader.propose()
				}
				w.run(tickSpacing)
				furthest = max(furthest, leader.disk.Applied.Index-slow.disk.Applied.Index)
			}
			latest, _ := leader.cosigner.Latest()
			if ticks := furthest / 2; ticks > cosign.Memory/2 || latest.Head.N < slow.disk.head.N-1 {
				violated("it lagged by %d ticks, and has %d leaves, of which %d are cosigned", ticks, slow.disk.head.N, latest.Head.N)
			}
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// Every replica is so overloaded that a round of applying takes from one to three seconds.
// The ledger then slows down, but a new leader would be no better than the last.
func TestOverloadEverywhereMakesNoElectionStorm(t *testing.T) {
	const lasts, step = time.Minute, 50 * time.Millisecond
	for _, size := range []size{{2, 3}, {5, 7}} {
		w := size.world(1)
		w.cosign(0)
		err := w.play(func(w *world) {
			w.bootAll()
			w.run(time.Second)
			leader := w.leader()
			terms, before := len(w.judge.leaders), leader.disk.head.N
			for range lasts / step {
				for _, m := range w.machines {
					m.applyTakes = time.Second + w.upTo(2*time.Second)
				}
				leader.propose()
				w.run(step)
			}
			latest, _ := leader.cosigner.Latest()
			elections, cosigned := len(w.judge.leaders)-terms, latest.Head.N-before
			if elections > 6 || cosigned < int64(lasts/step)*3/4 {
				violated("%d elections, and %d of %d writes cosigned", elections, cosigned, lasts/step)
			}
		})
		if err != nil {
			t.Errorf("%v: %v", size, err)
		}
	}
}

func TestFollowersKnowWhenTooFewSignersAreUp(t *testing.T) {
	size{5, 7}.scenario(t, func(w *world) {
		leader := w.leader()
		for down := 1; down <= 3; down++ {
			w.past(leader, down).crash()
			w.run(2 * time.Second)
			if status := w.past(leader, 4).node.Status(); status.TooFewSigners != (down == 3) {
				violated("with %d down: %+v", down, status)
			}
		}
	})
}
