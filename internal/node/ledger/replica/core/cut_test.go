package core

import (
	"testing"
	"time"
)

// streamLife is how long package peer bears with a stream that is not read.
const streamLife = 3 * time.Second

// cutAll parts all the machines for a time, as a pulled cable does: what they send
// is not lost, but comes late and in order. A stream that outlives streamLife is
// given up. Its contents and its end still come, and a new one takes three round trips.
func (w *world) cutAll(length time.Duration) {
	var held [MaxMembers][MaxMembers][]Message
	var upAt [MaxMembers][MaxMembers]time.Duration
	began, flowing := w.now, [MaxMembers][MaxMembers]bool{}
	w.weather.delay = 0
	w.intercept = func(m Message) bool {
		if !flowing[m.From][m.To] && w.now < began+streamLife {
			held[m.From][m.To] = append(held[m.From][m.To], m)
		}
		return !flowing[m.From][m.To] || w.now < upAt[m.From][m.To]
	}
	w.run(length)
	for from, sender := range w.machines {
		for to := range sender.node.peers {
			w.after(w.upTo(2*time.Millisecond), func() {
				flowing[from][to] = true
				broken := length > streamLife
				// All in one turn of the loop, as a burst is.
				w.machines[to].later(w.weather.distance, func(n *Node) {
					for _, m := range held[from][to] {
						n.Receive(m)
					}
					if broken {
						n.Disconnected(from)
					}
				})
				if broken {
					handshakes := 6*w.weather.distance + w.upTo(10*time.Millisecond)
					upAt[from][to] = w.now + handshakes
					sender.later(handshakes, func(n *Node) { n.Connected(to, w.machines[to].node.boot) })
				}
			})
		}
	}
}

// A leader's old heartbeats once came at the end of a cut, and held its followers for
// 0.8 s though it had stepped down. And what was sent before a new stream was up was lost.
func TestRoundTripsFromTheEndOfACutToACommit(t *testing.T) {
	const ms = time.Millisecond
	for _, members := range []int{3, 5} {
		for _, roundTrip := range []time.Duration{ms, 80 * ms, 200 * ms} {
			for _, length := range []time.Duration{1000 * ms, 2000 * ms, 2900 * ms, 4800 * ms} {
				// A heartbeat or a pre-vote, the vote, and the entry; and perhaps new streams first.
				limit := 7*roundTrip/2 + heartbeatInterval
				if length > streamLife {
					limit += 3 * roundTrip
				}
				scenario(t, members, func(w *world) {
					w.weather.distance = roundTrip / 2
					w.run(2*recoveryTime + w.upTo(quorumCheckInterval))
					term := w.leader().node.vote.Term
					w.cutAll(length)
					healed := genesisTime.Add(w.now)
					w.judge.deadlines = append(w.judge.deadlines, healed)
					for _, m := range w.machines {
						m.node.deadline = healed // so that a leader has something to commit
					}
					if !w.runUntil(limit, func() bool { return !w.judge.entries[len(w.judge.entries)-1].Time.Before(healed) }) {
						violated("nothing new was applied within %v of a cut of %v, at round trips of %v", limit, length, roundTrip)
					}
					w.run(time.Second)
					if now := w.leader().node.vote.Term; now > term+1 {
						violated("it took %d terms", now-term)
					}
				})
			}
		}
	}
}

// A leader that can speak and not hear canvasses for ever, and must hold nobody back.
func TestADeafLeaderIsReplaced(t *testing.T) {
	for _, members := range []int{3, 5} {
		scenario(t, members, func(w *world) {
			leader, follower := w.leader(), w.follower()
			forFollowers(w, func(m *machine) { w.cut[m.id][leader.id] = true })
			w.run(2 * quorumCheckInterval)
			if !follower.commit(time.Second) {
				violated("nothing commits")
			}
		})
	}
}

// Its heartbeats once kept its followers loyal until raft found that it had no quorum. A poll's end must be seen within 2 s.
func TestADeafLeaderStopsTheLedgerForOverTwoSeconds(t *testing.T) {
	scenario(t, 5, func(w *world) {
		w.run(2*recoveryTime + w.upTo(quorumCheckInterval))
		deaf, began := w.leader(), w.now
		forFollowers(w, func(m *machine) { w.cut[m.id][deaf.id] = true })
		w.runUntil(time.Minute, func() bool { return w.leader() != nil && w.leader() != deaf })
		if took := w.now - began; took > 2*time.Second {
			violated("another led only after %v", took)
		}
	})
}

func TestTheLedgerGoesOnWithinTwoSecondsOfItsLeaderGoingDeaf(t *testing.T) {
	for _, members := range []int{3, 5, 7} {
		scenario(t, members, func(w *world) {
			w.weather.distance = 40 * time.Millisecond
			w.run(2*recoveryTime + w.upTo(quorumCheckInterval))
			deaf, due := w.leader(), genesisTime.Add(w.now+time.Second)
			forFollowers(w, func(m *machine) { w.cut[m.id][deaf.id] = true })
			if !w.runUntil(2*time.Second, func() bool { return w.judge.entries[len(w.judge.entries)-1].Time.After(due) }) {
				violated("nothing new was applied")
			}
		})
	}
}

// A leader's silence must not cost an election where its followers only stood still.
func TestFollowersThatPauseForASecondKeepTheirLeader(t *testing.T) {
	scenario(t, 3, func(w *world) {
		w.run(2*recoveryTime + w.upTo(quorumCheckInterval))
		leader := w.leader()
		term := leader.node.vote.Term
		forFollowers(w, func(m *machine) { m.paused = true })
		w.run(time.Second)
		forFollowers(w, (*machine).resume)
		w.run(2 * time.Second)
		if w.leader() != leader || leader.node.vote.Term != term {
			violated("there was an election")
		}
	})
}

// On a thin link, a follower's answers wait behind the commands that it forwards.
func TestALeaderThatHearsOnlyProposalsIsNotDeaf(t *testing.T) {
	scenario(t, 3, func(w *world) {
		w.run(2*recoveryTime + w.upTo(quorumCheckInterval))
		leader := w.leader()
		term, drained := leader.node.vote.Term, w.now+1400*time.Millisecond
		w.intercept = func(m Message) bool {
			waits := m.To == leader.id && m.Control.GetProposal() == nil && w.now < drained
			if waits {
				w.after(drained-w.now, func() { w.carry(m) })
			}
			return waits
		}
		for w.now < drained {
			forFollowers(w, func(m *machine) { m.propose() })
			w.run(100 * time.Millisecond)
		}
		w.run(2 * time.Second)
		if w.leader() != leader || leader.node.vote.Term != term {
			violated("there was an election")
		}
	})
}

// jamLinks has a queue build up on a member's link, until every message waits 1.5 s. None is lost.
func jamLinks(w *world, member int) {
	began := w.now
	w.intercept = func(m Message) bool {
		if m.From != member && m.To != member {
			return false
		}
		w.after(min((w.now-began)/2, 1500*time.Millisecond), func() { w.carry(m) })
		return true
	}
}

// Nobody could do better, or the jam is between the leader and one follower.
func TestAJamThatNoElectionWouldMendCausesNone(t *testing.T) {
	for _, everywhere := range []bool{false, true} {
		scenario(t, 3, func(w *world) {
			leader, began := w.leader(), w.now
			term := leader.node.vote.Term
			w.intercept = func(m Message) bool {
				if !everywhere && !between(m, leader.id, (leader.id+1)%3) {
					return false
				}
				w.after(min((w.now-began)/8, 700*time.Millisecond), func() { w.carry(m) })
				return true
			}
			w.run(20 * time.Second)
			if !w.machines[(leader.id+1)%3].commit(10*time.Second) || leader.node.vote.Term != term {
				violated("everywhere: %v; the term went from %d to %d", everywhere, term, leader.node.vote.Term)
			}
		})
	}
}

// No election ends at these round trips, so the leader and its slow follower must keep to each other once the third has gone.
func TestASlowFollowerKeepsItsLeaderWhenTheOtherFails(t *testing.T) {
	for gone := time.Second; gone < 12*time.Second; gone += time.Second {
		scenario(t, 3, func(w *world) {
			leader, began := w.leader(), w.now
			slow, third := (leader.id+1)%3, (leader.id+2)%3
			w.intercept = func(m Message) bool {
				if between(m, leader.id, slow) {
					w.after(min((w.now-began)/8, 700*time.Millisecond), func() { w.carry(m) })
					return true
				}
				return (m.From == third || m.To == third) && w.now-began >= gone
			}
			w.run(gone + time.Second)
			if !leader.commit(4 * time.Second) {
				violated("the third went after %v, and nothing is committed", gone)
			}
		})
	}
}

// A leader that is cut off is replaced in about a second.
func TestAJammedLeaderLosesTheLead(t *testing.T) {
	scenario(t, 3, func(w *world) {
		leader := w.leader()
		jamLinks(w, leader.id)
		if !w.runUntil(2*time.Second, func() bool { return w.leader() != leader }) {
			violated("it still leads")
		}
	})
}
