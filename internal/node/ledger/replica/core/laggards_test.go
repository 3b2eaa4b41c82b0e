package core

import (
	"testing"
	"time"
)

// stutter pauses a machine for 700 ms in every 720.
func stutter(w *world, id int) {
	m := w.machines[id]
	m.paused = true
	w.after(700*time.Millisecond, m.resume)
	w.after(720*time.Millisecond, func() { stutter(w, id) })
}

// breakStreams ends a stream to or from a machine at one message in 25. It returns after a pause and three round trips.
func breakStreams(w *world, id int) {
	w.intercept = func(m Message) bool {
		from, to := w.machines[m.From], w.machines[m.To]
		if (from.id == id || to.id == id) && !w.cut[from.id][to.id] && w.chance(1.0/25) {
			w.cut[from.id][to.id] = true
			to.later(w.oneWay(), func(n *Node) { n.Disconnected(from.id) })
			from.later(20*time.Millisecond+6*w.oneWay(), func(n *Node) {
				w.cut[from.id][to.id] = false
				n.Connected(to.id, to.node.boot)
			})
		}
		return false
	}
}

func TestALeaderThatLagsIsReplacedAndNotElectedAgain(t *testing.T) {
	for name, fault := range map[string]func(*world, int){"jammed": jamLinks, "stuttering": stutter, "with breaking streams": breakStreams} {
		t.Run(name, func(t *testing.T) {
			for _, size := range []size{{2, 3}, {3, 4}, {5, 7}} {
				var slowest time.Duration
				for seed := range uint64(10) {
					err := size.world(seed).play(func(w *world) {
						w.weather.distance, w.weather.diskDelay = 10*time.Millisecond, 20*time.Millisecond
						w.bootAll()
						w.run(2*time.Second + w.upTo(time.Second))
						laggard, writer, began := w.leader(), w.follower(), w.now
						fault(w, laggard.id)
						for ; w.now < began+6*time.Second; w.run(moment) {
							writer.propose()
							if leader := writer.node.leader; leader >= 0 && leader != laggard.id {
								continue
							}
							if slowest = max(slowest, w.now-began); w.now > began+2*time.Second {
								violated("replica %d leads after %v", writer.node.leader, w.now-began)
							}
						}
					})
					if err != nil {
						t.Errorf("%v, seed %d: %v", size, seed, err)
					}
				}
				t.Logf("%v: another led after at most %v", size, slowest)
			}
		})
	}
}

func TestALagThatFollowsTheLeadCausesFewElections(t *testing.T) {
	scenario(t, 4, func(w *world) {
		terms, followed := len(w.judge.leaders), [MaxMembers]time.Duration{}
		w.intercept = func(m Message) bool {
			leads := w.machines[m.From].node.leading != nil
			if leads {
				w.after(min(w.now-followed[m.From], time.Second)/2, func() { w.carry(m) })
			} else {
				followed[m.From] = w.now
			}
			return leads
		}
		w.run(2 * oustingRest)
		if elections := len(w.judge.leaders) - terms; elections > 2 {
			violated("there were %d", elections)
		}
	})
}

func TestOnePauseOfTheLeaderCostsNoElection(t *testing.T) {
	scenario(t, 4, func(w *world) {
		leader, terms := w.leader(), len(w.judge.leaders)
		for range 3 {
			w.run(2*time.Second + w.upTo(pingInterval))
			leader.paused = true
			w.run(loyalty - 2*heartbeatInterval)
			leader.resume()
		}
		if w.run(time.Second); len(w.judge.leaders) != terms {
			violated("there was one")
		}
	})
}

// a finds that b lags, and that c and d could do without it. But those two do not reach each other, and b has the best log.
func TestALaggardLeadsIfNoOtherCan(t *testing.T) {
	scenario(t, 4, func(w *world) {
		b := w.leader()
		a, c, d := w.machines[(b.id+1)%4], w.machines[(b.id+2)%4], w.machines[(b.id+3)%4]
		for _, m := range []*machine{a, b, c} {
			w.isolate(m.id)
			b.propose()
			w.run(moment)
		}
		w.run(3 * time.Second)
		w.cut = [MaxMembers][MaxMembers]bool{}
		w.intercept = func(m Message) bool {
			slow := between(m, a.id, b.id)
			if slow {
				w.after(300*time.Millisecond, func() { w.carry(m) })
			}
			return slow || between(m, d.id, b.id) || between(m, d.id, c.id)
		}
		if !w.runUntil(time.Minute, func() bool { return w.leader() != nil }) || !b.commit(10*time.Second) {
			violated("nothing commits: %+v", b.node.Status())
		}
	})
}
