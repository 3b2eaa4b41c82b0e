package core

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"
)

// Each part of the gate is shown to be needed by taking it away. The product has
// no switch for that: these tests forge the gate's inputs or edit its state.
var weakenings = []struct {
	name    string
	members int
	tamper  func(*machine)
	script  func(*world) // a schedule that needs the missing part
}{
	{"no gate", 3, skipGate, onlyCopyIsDown},
	{"ask only a majority", 3, askMajority, onlyCopyIsDown},
	{"copy the log but not the term", 3, ignoreTerms, forgottenVoteThenAppend},
	{"do not spend the vote", 3, keepVote, forgottenVoteThenVote},
	{"ask a majority of open peers, with no marker", 5, skipMarker, forgottenVoteForAnAbsentee},
	{"poll once", 5, pollOnce, commitBetweenAnswers},
	{"take a successor's answer in the second poll", 5, ignoreRestarts, commitAfterHandshakes},
	{"take half of the answers, with no fences", 4, pretendFence, forgottenAcknowledgements},
	{"repeat a fence and go on leading", 4, keepLeading, forgottenAcknowledgements},
	{"raise no fence if everyone answers", 4, noFenceIfAllAnswer, forgottenFence},
	{"take one answer fewer than half", 4, oneAnswerFewer, onlyOneIsOpen},
}

func TestEveryPartOfTheGateIsNeeded(t *testing.T) {
	for _, weak := range weakenings {
		t.Run(weak.name, func(t *testing.T) {
			for seed := range uint64(10) {
				if err := newWorld(seed, weak.members).play(weak.script); err != nil {
					t.Errorf("seed %d, the real gate: %v", seed, err)
				}
				w := newWorld(seed, weak.members)
				w.handshakes = true
				if err := w.play(weak.script); err != nil {
					t.Errorf("seed %d, the real gate, with handshakes: %v", seed, err)
				}
				w = newWorld(seed, weak.members)
				w.tamper, w.logOnly = spareAbsentees, true
				if err := w.play(weak.script); err != nil {
					t.Errorf("seed %d, the real gate, with no help from the copying of blobs: %v", seed, err)
				}
				w = newWorld(seed, weak.members)
				w.tamper, w.logOnly = weak.tamper, true
				if err := w.play(weak.script); err == nil || strings.Contains(err.Error(), "missed its case") {
					t.Errorf("seed %d: the weakened gate was not caught: %v", seed, err)
				} else if seed == 0 {
					t.Log(err)
				}
			}
		})
	}
}

func TestRandomSchedulesCatchWeakenedGates(t *testing.T) {
	if !*weaken {
		t.Skip("a measurement of the simulator; run it with -weaken")
	}
	for _, weak := range weakenings {
		var caught atomic.Int64
		eachSeed(func(seed uint64) {
			w := newWorld(seed, weak.members)
			w.tamper, w.logOnly = weak.tamper, true
			if w.play(randomSchedule) != nil {
				caught.Add(1)
			}
		})
		t.Logf("%s: caught by %d of %d", weak.name, caught.Load(), *schedules)
	}
}

func polling(n *Node) bool { return n.gate != nil && n.gate.stage <= secondPoll }

func skipGate(m *machine) {
	if polling(m.node) {
		m.node.startEngine()
	}
}

func askMajority(m *machine) { doWithout(m.node.majority()-1, m) }

// doWithout has the gate take up to so many silent members for empty ones.
func doWithout(answers int, m *machine) {
	n := m.node
	if polling(n) && len(n.silent()) <= answers && n.now.Mono-n.gate.since > pollInterval {
		for _, peer := range n.silent() {
			status := &peerpb.Status{Id: n.gate.request}
			if n.gate.stage == secondPoll {
				status.Boot = n.gate.first[peer].GetBoot()
			}
			n.receiveStatus(peer, status)
		}
	}
	spareAbsentees(m)
}

// spareAbsentees keeps the copying of blobs from doing the missing part's job,
// by noticing that a member is out of reach.
func spareAbsentees(m *machine) {
	if n := m.node; n.out.BlobsFrom != nil {
		n.gate.witnesses = slices.DeleteFunc(n.gate.witnesses, func(id int) bool { return !m.reaches(id) })
		n.out.BlobsFrom = append([]int{}, n.gate.witnesses...)
	}
}

func ignoreTerms(m *machine) {
	if g := m.node.gate; g != nil {
		g.term = 0
	}
}

func keepVote(m *machine) {
	n := m.node
	for _, w := range n.out.Writes {
		if n.gate != nil && w.Vote != nil && *w.Vote != m.disk.Vote {
			w.Vote.For, n.vote.For = 0, 0
		}
	}
}

func skipMarker(m *machine) {
	n := m.node
	sent := len(n.out.Messages)
	n.out.Messages = slices.DeleteFunc(n.out.Messages, func(m Message) bool { return m.Control.GetMarkerRequest() != nil })
	if len(n.out.Messages) == sent || !polling(n) {
		return
	}
	best, from := &peerpb.Status{Id: n.gate.marker}, 0
	for peer, answer := range n.gate.answers {
		best.Term = max(best.Term, answer.GetTerm())
		if position(best.Last).Behind(position(answer.GetLast())) {
			best.Last, from = answer.GetLast(), peer
		}
	}
	n.receiveStatus(from, best)
}

func pollOnce(m *machine) {
	if n := m.node; n.gate != nil && n.gate.stage == secondPoll {
		n.gate.answers = n.gate.first
		n.concludePoll()
	}
	spareAbsentees(m)
}

func ignoreRestarts(m *machine) {
	if n := m.node; n.gate != nil && n.gate.stage == secondPoll {
		for peer := range n.peers {
			if running := m.w.machines[peer].node; running != nil {
				n.gate.first[peer] = &peerpb.Status{Boot: running.boot}
			}
		}
	}
	spareAbsentees(m)
}

// A director lets a script decide who campaigns and which messages arrive.
type director struct {
	*world
	drop, hold func(Message) bool
	held       []Message
	free       bool // elections run by their timers
}

const (
	a, b, c, d, e = 0, 1, 2, 3, 4
	moment        = 30 * time.Millisecond
)

// direct starts a network in which a leads and all have the same log.
func direct(w *world) *director {
	s := &director{world: w}
	tamper := w.tamper
	w.tamper = func(m *machine) {
		if tamper != nil {
			tamper(m)
		}
		if !s.free {
			m.node.election.campaignAt = time.Hour
		}
	}
	w.intercept = func(m Message) bool {
		if s.hold != nil && s.hold(m) {
			s.held = append(s.held, m)
			return true
		}
		return s.drop != nil && s.drop(m)
	}
	w.bootAll()
	w.run(moment)
	s.campaign(a)
	w.run(moment)
	w.machines[a].commit(moment)
	w.run(moment)
	return s
}

// campaign has some members stand for election at the same instant.
func (s *director) campaign(candidates ...int) {
	for _, m := range s.machines {
		if m.open() {
			m.node.election.decidedBy = 0
			m.step(func(n *Node) { n.raft.ForgetLeader() })
		}
	}
	for _, id := range candidates {
		s.machines[id].step(func(n *Node) { n.raft.Campaign() })
	}
}

// release delivers the held messages that match.
func (s *director) release(match func(Message) bool) {
	for _, m := range s.held {
		if match(m) {
			s.carry(m)
		}
	}
	s.run(moment)
}

// finish gives the members who can reach each other time to go on by themselves.
func (s *director) finish() {
	s.free, s.hold = true, nil
	for _, m := range s.machines {
		m.step(func(n *Node) { n.startElectionTimer(a) })
	}
	s.run(3 * time.Second)
	s.heal()
}

func everything(Message) bool { return true }

func is(m Message, kind raftpb.MessageType) bool { return m.Raft.GetType() == kind }

func between(m Message, x, y int) bool { return m.From == x && m.To == y || m.From == y && m.To == x }

// a and b confirm a command while c is cut off. Then a dies and b loses its disk.
func onlyCopyIsDown(w *world) {
	s := direct(w)
	w.isolate(c)
	w.machines[a].commit(moment)
	w.machines[a].crash()
	w.machines[b].restartWith(blankDisk)
	w.cut = [MaxMembers][MaxMembers]bool{}
	s.finish()
}

// b votes for c, forgets it, and helps the old leader to commit before c hears.
func forgottenVoteThenAppend(w *world) {
	s := direct(w)
	s.drop = func(m Message) bool { return m.Raft != nil && between(m, a, c) }
	s.hold = func(m Message) bool { return is(m, raftpb.MsgVoteResp) }
	s.campaign(c)
	w.run(moment)
	w.machines[b].restartWith(blankDisk)
	w.machines[a].commit(200 * time.Millisecond)
	s.release(everything)
	s.finish()
}

// b votes for a, forgets it, and is asked by a rival in the same term.
func forgottenVoteThenVote(w *world) {
	s := direct(w)
	w.machines[a].crash()
	w.machines[a].boot()
	w.run(moment)
	s.hold = func(m Message) bool { return is(m, raftpb.MsgVote) || is(m, raftpb.MsgVoteResp) }
	// Or the first to win its pre-vote could refuse the other's, and have no rival.
	s.drop = func(m Message) bool { return is(m, raftpb.MsgPreVote) && between(m, a, c) }
	s.campaign(a, c)
	w.run(moment)
	s.release(func(m Message) bool { return m.From == a && m.To == b })
	w.machines[b].restartWith(blankDisk)
	w.run(moment)
	s.release(func(m Message) bool { return m.From == c && m.To == b })
	s.drop = func(m Message) bool { return between(m, a, c) || is(m, raftpb.MsgApp) || is(m, raftpb.MsgHeartbeat) }
	s.release(func(m Message) bool { return m.From == b })
	s.finish()
}

// b votes for c and forgets it. It cannot reach c, and the other three have not
// heard of the election. The old leader commits with b and e; then d votes for c.
func forgottenVoteForAnAbsentee(w *world) {
	s := direct(w)
	apart := func(m Message) bool { return between(m, a, c) || between(m, a, d) || between(m, c, e) }
	s.drop = apart
	s.hold = func(m Message) bool { return is(m, raftpb.MsgVote) && m.To == d }
	s.campaign(c)
	w.run(moment)
	s.drop = func(m Message) bool { return apart(m) || between(m, b, c) }
	w.machines[b].restartWith(blankDisk)
	w.machines[a].commit(markerAfter + 300*time.Millisecond)
	s.drop = func(m Message) bool { return between(m, a, c) }
	s.release(everything)
	s.finish()
}

// The case that the first design of the gate lost. b acknowledges an entry and
// forgets it. e answers b's poll and only then stores the entry, which commits.
// The leader loses its disk too, and answers last. Nobody has reported the entry.
func commitBetweenAnswers(w *world) {
	s := direct(w)
	s.drop = func(m Message) bool { return m.From == a && m.To != b }
	w.machines[a].commit(moment)
	s.drop = func(m Message) bool { return m.From == a }
	w.machines[b].restartWith(blankDisk)
	w.run(moment)
	s.drop = func(m Message) bool { return m.From == a && m.To != e || between(m, b, e) }
	w.run(150 * time.Millisecond)
	w.machines[a].restartWith(blankDisk)
	s.drop = nil
	w.isolate(e)
	w.run(200 * time.Millisecond)
	s.finish()
}

// The same, but handshakes answer the first poll, so it all happens in the second.
func commitAfterHandshakes(w *world) {
	w.handshakes = true
	commitBetweenAnswers(w)
}

// a, b and c hold a blob. b loses its disk and cannot reach c. a answers b's poll,
// and loses its own disk before it lists its blobs. b once took that empty list
// for the truth, and then vouched for a in the same way.
func TestBlobsAreListedByTheProcessesThatWerePolled(t *testing.T) {
	err := newWorld(0, 5).play(func(w *world) {
		s := direct(w)
		w.machines[a].crash()
		w.machines[a].boot()
		w.run(markerAfter)
		s.campaign(d)
		w.run(moment)
		for _, id := range []int{a, b, c} {
			w.machines[id].disk.changeAndSync(func(im *image) { im.blobs = 1 })
		}
		w.judge.blobs = 1
		w.cut[b][c], w.cut[a][c] = true, true
		w.machines[b].restartWith(blankDisk)
		if !w.runUntil(time.Second, func() bool { return w.machines[b].node.gate.stage == copyingLog }) {
			violated("the script missed its case: %+v", w.machines[b].node.Status())
		}
		w.machines[a].restartWith(blankDisk)
		s.finish()
	})
	if err != nil {
		t.Error(err)
	}
}

func TestTooManyBlankDisksStayClosed(t *testing.T) {
	scenario(t, 3, func(w *world) {
		w.machines[a].restartWith(blankDisk)
		w.machines[b].restartWith(blankDisk)
		w.run(5 * time.Second)
		if w.machines[a].open() || w.machines[b].open() {
			violated("the gate opened with a majority of disks blank")
		}
	})
}

// A leader sends an entry before it has written it. If it then told a gated
// peer only what its disk held, the peer's forgotten acknowledgement would count.
func TestStatusCoversTheLeadersUnwrittenEntries(t *testing.T) {
	scenario(t, 3, func(w *world) {
		leader := w.leader()
		follower := w.machines[(leader.id+1)%3]
		w.cut[leader.id][(leader.id+2)%3] = true
		w.weather.diskDelay = time.Minute
		leader.propose()
		w.weather = calm
		w.run(moment)
		acknowledged := follower.disk.Last
		follower.restartWith(blankDisk)
		w.runUntil(time.Minute+time.Second, follower.open)
		if follower.open() && follower.disk.Last.Behind(acknowledged) {
			violated("the gate opened at %v, after acknowledging %v", follower.disk.Last, acknowledged)
		}
	})
}
