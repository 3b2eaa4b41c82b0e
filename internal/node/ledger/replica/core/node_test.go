package core

import (
	"errors"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// scenario runs a script, over several seeds, on a network that has a leader.
func scenario(t *testing.T, members int, script func(*world)) {
	t.Helper()
	for seed := range uint64(10) {
		err := newWorld(seed, members).play(func(w *world) {
			w.bootAll()
			w.run(time.Second)
			script(w)
		})
		if err != nil {
			t.Fatalf("seed %d, %d members: %v", seed, members, err)
		}
	}
}

func (w *world) follower() *machine { return w.machines[(w.leader().id+1)%len(w.machines)] }

func (w *world) requireTrueTime() {
	for _, m := range w.machines {
		if m.node == nil {
			continue
		}
		if !m.commit(2 * time.Second) {
			violated("replica %d commits nothing", m.id)
		}
		stamp := w.judge.entries[len(w.judge.entries)-1].Time
		if off := stamp.Sub(genesisTime.Add(w.now)).Abs(); off > 300*time.Millisecond {
			violated("ledger time is off by %v", off)
		}
	}
}

func TestOneWrongClockMovesNothing(t *testing.T) {
	for _, members := range []int{3, 5} {
		for _, jump := range []time.Duration{time.Hour, -time.Hour} {
			for _, victim := range []func(*world) *machine{(*world).leader, (*world).follower} {
				scenario(t, members, func(w *world) {
					wrong := victim(w)
					wrong.skew = jump
					w.run(5 * time.Second)
					w.requireTrueTime()

					for _, m := range w.machines {
						m.crash()
					}
					w.run(time.Minute)
					w.bootAll()
					w.run(time.Second)
					w.requireTrueTime()

					// With a bare majority, only the monotonic clock can say who is right.
					for i := range members / 2 {
						w.machines[(wrong.id+1+i)%members].crash()
					}
					w.run(5 * time.Second)
					wrong.skew = -jump
					w.run(5 * time.Second)
					w.requireTrueTime()
				})
			}
		}
	}
}

func TestTimeFollowsAMajorityOfClocks(t *testing.T) {
	scenario(t, 3, func(w *world) {
		before := w.leader().node.Time()
		w.machines[0].skew, w.machines[1].skew = -time.Hour, -time.Hour
		w.run(time.Second)
		if moved := w.leader().node.Time().Sub(before); moved > -59*time.Minute {
			violated("the estimate moved by %v", moved)
		}
		w.heal() // in which the judge requires that stamps do not go back
	})
}

func TestDeadlinesFireWithNoTraffic(t *testing.T) {
	for _, members := range []int{1, 3} {
		scenario(t, members, func(w *world) {
			for _, d := range []time.Duration{1337, 1350, 2903} {
				w.judge.deadlines = append(w.judge.deadlines, genesisTime.Add(w.now+d*time.Millisecond))
			}
			w.run(4 * time.Second)
			for _, deadline := range w.judge.deadlines {
				met := false
				for _, e := range w.judge.entries {
					late := e.Time.Sub(deadline)
					met = met || 0 <= late && late < time.Millisecond
				}
				if !met {
					violated("no entry meets the deadline at %v", deadline)
				}
			}
		})
	}
}

func TestOutagesAreMarked(t *testing.T) {
	const outage = 10 * time.Second
	for name, fault := range map[string]func(*world){
		"none":             func(*world) {},
		"leader isolated":  func(w *world) { w.isolate(w.leader().id); w.follower().crash() },
		"followers paused": func(w *world) { forFollowers(w, func(m *machine) { m.paused = true }) },
		"power cut":        func(w *world) { forFollowers(w, (*machine).crash); w.leader().crash() },
	} {
		scenario(t, 3, func(w *world) {
			fault(w)
			w.run(outage)
			w.heal()
			var marked time.Duration
			for _, e := range w.judge.entries {
				marked += e.Outage
			}
			if name == "none" && marked != 0 || name != "none" && (marked-outage).Abs() > time.Second {
				violated("%s: %v was marked", name, marked)
			}
		})
	}
}

func forFollowers(w *world, f func(*machine)) {
	leader := w.leader()
	for _, m := range w.machines {
		if m != leader {
			f(m)
		}
	}
}

// These limits are in simulated time, so they test the timers and not the machine.
func TestFailover(t *testing.T) {
	for _, members := range []int{3, 5} {
		for _, delay := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
			for _, killed := range []bool{true, false} {
				scenario(t, members, func(w *world) {
					w.weather.delay = delay
					leader, follower := w.leader(), w.follower()
					leader.paused = true
					limit := 1500 * time.Millisecond
					if killed {
						// The end of a stream arrives after all that was sent on it.
						forFollowers(w, func(m *machine) { m.later(delay, func(n *Node) { n.Disconnected(leader.id) }) })
						limit -= loyalty
					}
					if !follower.commit(limit) {
						violated("a command proposed as the leader stopped (killed: %v) took over %v", killed, limit)
					}
				})
			}
		}
	}
}

// A failing poll must be seen within 2 s of the ledger's return, from however far.
func TestRoundTripsFromAPowerCutToTheFirstStamp(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	// The handshake, the second poll, half of one for the pre-votes, the vote and the
	// commit. The others copy the log meanwhile.
	const limit = 9*roundTrip/2 + roundTrip/3
	for _, members := range []int{3, 5} {
		scenario(t, members, func(w *world) {
			w.weather.distance, w.handshakes = roundTrip/2, true
			w.leader().propose()
			w.run(moment) // only the leader has it
			for _, m := range w.machines {
				m.crash()
			}
			w.run(2 * time.Second)
			// As on real connections, nothing can be sent before the handshake.
			connected := w.now + roundTrip
			w.intercept = func(Message) bool { return w.now < connected }
			w.bootAll()
			if !w.runUntil(limit, func() bool { return w.judge.entries[len(w.judge.entries)-1].Outage > 0 }) {
				violated("no new stamp was applied within %v", limit)
			}
		})
	}
}

func TestDistantReplicasElectAtTheFirstAttemptAfterAPartition(t *testing.T) {
	for _, members := range []int{3, 5} {
		scenario(t, members, func(w *world) {
			w.weather.distance = 100 * time.Millisecond
			w.run(3 * time.Second)
			term := w.leader().node.vote.Term
			for _, m := range w.machines {
				w.isolate(m.id)
			}
			w.run(8 * time.Second)
			w.cut = [MaxMembers][MaxMembers]bool{}
			w.run(3 * time.Second)
			if now := w.leader().node.vote.Term; now != term+1 {
				violated("it took %d terms", now-term)
			}
		})
	}
}

func TestElectionFollowsSoonOnTheEndOfAPartition(t *testing.T) {
	for _, members := range []int{3, 5} {
		scenario(t, members, func(w *world) {
			for _, m := range w.machines {
				w.isolate(m.id)
			}
			w.run(8 * time.Second)
			w.cut = [MaxMembers][MaxMembers]bool{}
			const limit = pingInterval + 2*turn
			led := func() bool {
				return slices.ContainsFunc(w.machines, func(m *machine) bool { return m.node.leading != nil })
			}
			if !w.runUntil(limit, led) {
				violated("there was no leader %v after the partition", limit)
			}
		})
	}
}

func TestStallsCauseNoElection(t *testing.T) {
	scenario(t, 3, func(w *world) {
		// The whole machine stalls, and the leader is the last to run again.
		leader := w.leader()
		for _, m := range w.machines {
			m.paused = true
		}
		w.run(5 * time.Second)
		forFollowers(w, (*machine).resume)
		w.run(500 * time.Millisecond)
		leader.resume()
		// A follower comes back from a partition.
		w.isolate(w.follower().id)
		w.run(5 * time.Second)
		w.heal()
		if len(w.judge.leaders) != 1 {
			violated("there were %d leaders", len(w.judge.leaders))
		}
	})
}

func TestLeaderWithAHungDiskIsReplaced(t *testing.T) {
	scenario(t, 3, func(w *world) {
		leader, follower := w.leader(), w.follower()
		leader.writing = true // and never finishes
		w.run(StuckAfter + 2*time.Second)
		if !follower.commit(time.Second) || follower.node.leader == leader.id {
			violated("the hung leader still leads")
		}
	})
}

func TestPendingBytesAreBounded(t *testing.T) {
	scenario(t, 3, func(w *world) {
		m := w.follower()
		w.isolate(m.id)
		command := make([]byte, 1<<20)
		var err error
		taken := -1
		for ; err == nil && taken < 1000; taken++ {
			m.step(func(n *Node) { _, err = n.Propose(command) })
		}
		if !errors.Is(err, ErrOverloaded) || taken*len(command) > maxPendingBytes {
			violated("after %d MiB: %v", taken, err)
		}
		w.run(giveUp + moment)
		if _, err := m.node.Propose(command); !errors.Is(err, ErrNoLeader) || m.node.proposals.bytes != 0 {
			violated("with no leader: %v, and %d bytes pending", err, m.node.proposals.bytes)
		}
	})
}

func TestTheLogIsCompacted(t *testing.T) {
	w := newWorld(0, 3)
	w.logBytes = 100 * entryOverhead
	err := w.play(func(w *world) {
		w.bootAll()
		w.run(2 * time.Minute)
	})
	for _, m := range w.machines {
		if held := len(m.disk.entries); err != nil || held > 110 || held < 40 {
			t.Errorf("replica %d holds %d entries of %d (%v)", m.id, held, m.disk.Last.Index, err)
		}
	}
}

func TestTheLogIsKeptForAPeerThatIsCatchingUp(t *testing.T) {
	// The log holds some 25 s of ticks, and up to holdFactor times as much for a peer.
	for behind, wantsSnapshot := range map[time.Duration]bool{time.Minute: false, 8 * time.Minute: true} {
		w := newWorld(0, 3)
		w.logBytes = 100 * entryOverhead
		err := w.play(func(w *world) {
			w.bootAll()
			w.run(time.Second)
			slow := w.follower().id
			w.intercept = func(m Message) bool { return m.To == slow && m.Raft.GetType() == raftpb.MsgApp }
			w.run(behind)
			w.heal()
		})
		if err != nil || (w.judge.snapshots > 0) != wantsSnapshot {
			t.Errorf("%v behind, it took %d snapshots (%v)", behind, w.judge.snapshots, err)
		}
	}
}

// A quiet network takes hours to fill the log, and its disks grew all that time.
func TestTheLogIsCompactedByAge(t *testing.T) {
	w := newWorld(0, 3)
	w.logAge = 20 * time.Second // some 80 entries
	err := w.play(func(w *world) {
		w.bootAll()
		w.run(2 * time.Minute)
	})
	for _, m := range w.machines {
		if held := len(m.disk.entries); err != nil || held > 90 || held < 35 {
			t.Errorf("replica %d holds %d entries of %d (%v)", m.id, held, m.disk.Last.Index, err)
		}
	}
}

// The leader can compact past what it knows a follower to have, and still not
// past what the follower does have. Raft's notice of a snapshot must then be
// enough. It was once ignored for want of a list of voters, for ever.
func TestSnapshotNoticeForEntriesAlreadyHeld(t *testing.T) {
	scenario(t, 3, func(w *world) {
		leader, follower := w.leader(), w.follower()
		// The follower stores an entry. Neither its answer nor the commit arrives.
		w.cut[follower.id][leader.id] = true
		leader.propose()
		w.cut[leader.id][follower.id] = true
		w.run(moment)
		leader.step(func(n *Node) {
			n.log.compaction.boundary = follower.disk.Last.Index
			n.Saved(follower.disk.Last.Index, 0)
			n.compact(holdFactor * n.cfg.LogBytes)
		})
		w.cut = [MaxMembers][MaxMembers]bool{}
		follower.step(func(n *Node) {
			notice, _ := storage{log: leader.node.log, voters: n.voters()}.Snapshot()
			m := &raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: new(raftID(leader.id)), Term: new(n.vote.Term), Snapshot: notice}
			n.receiveRaft(leader.id, m)
		})
		if got, want := follower.node.Status().Committed, leader.node.log.base.Index; got != want || !follower.open() {
			violated("told that %d is committed, the follower is at %d", want, got)
		}
	})
}

// An endorsement that outlived its election would let its holder unseat a working leader.
func TestAStaleEndorsementCountsForNothing(t *testing.T) {
	scenario(t, 3, func(w *world) {
		m, leader := w.follower(), w.leader()
		term := leader.node.vote.Term
		w.isolate(m.id)
		m.step(func(n *Node) {
			n.endorsements = make([]*raftpb.Message, 3)
			grant := &raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: new(raftID(leader.id)), To: new(raftID(m.id)), Term: new(term)}
			n.Receive(Message{From: leader.id, To: m.id, Raft: grant})
		})
		w.run(3 * time.Second)
		if now := m.node.vote.Term; now != term {
			violated("a replica that is cut off went from term %d to %d", term, now)
		}
	})
}

// The favourite once gave up just before its voters were through the gate, and began again.
func TestTheFavouriteWaitsForVotersWhoAreSlowAtTheGate(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	for _, members := range []int{3, 5} {
		scenario(t, members, func(w *world) {
			w.weather.distance, w.handshakes = roundTrip/2, true
			term := w.leader().node.vote.Term
			w.leader().propose()
			w.run(moment) // only the leader has it
			for _, m := range w.machines {
				m.crash()
			}
			w.run(2 * time.Second)
			started := w.now
			w.intercept = func(m Message) bool {
				return w.now < started+roundTrip || m.Control.GetLogChunk() != nil && w.now < started+3*roundTrip
			}
			w.bootAll()
			w.run(3 * time.Second)
			if now := w.leader().node.vote.Term; now != term+1 {
				violated("it took %d terms", now-term)
			}
		})
	}
}

// A leader once took three round trips to find out what a broken stream had lost.
func TestALeaderSendsAgainAsSoonAsAStreamIsBack(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	scenario(t, 3, func(w *world) {
		w.weather.distance = roundTrip / 2
		w.run(2 * time.Second)
		leader := w.leader()
		w.intercept = func(Message) bool { return true }
		id := leader.propose()
		w.run(2 * roundTrip)
		w.intercept = nil
		leader.step(func(n *Node) {
			for peer := range n.peers {
				n.Connected(peer, w.machines[peer].node.boot)
			}
		})
		if !w.runUntil(roundTrip*3/2, func() bool { return leader.confirmed[id] }) {
			violated("the lost entry took more than one round trip")
		}
	})
}
