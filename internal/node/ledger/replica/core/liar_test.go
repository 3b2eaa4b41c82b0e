package core

import (
	"math"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"
)

// A liar is a follower whose process has been replaced by a script.
type liar struct {
	*world
	id     int
	term   uint64
	honest []*machine
}

func newLiar(w *world) *liar {
	w.judge.lies = true
	l := &liar{world: w, id: w.follower().id, term: w.leader().node.vote.Term + 1}
	for _, m := range w.machines {
		if m.id == l.id {
			m.crash()
		} else {
			l.honest = append(l.honest, m)
		}
	}
	return l
}

func lie(t *testing.T, script func(*liar)) {
	t.Helper()
	for _, size := range []size{{2, 3}, {4, 5}} {
		size.scenario(t, func(w *world) { script(newLiar(w)) })
	}
}

func (l *liar) tell(to *machine, m *raftpb.Message) {
	m.From, m.To = new(raftID(l.id)), new(raftID(to.id))
	if m.Term == nil {
		m.Term = new(l.term)
	}
	message := Message{From: l.id, To: to.id, Raft: m}
	if to.node != nil {
		message.Fences.Receiver = to.node.fences.own
	}
	l.carry(message)
}

// answerPings keeps the liar from being ousted as a leader that lags.
func (l *liar) answerPings() {
	l.intercept = func(m Message) bool {
		if ping := m.Control.GetPing(); ping != nil && m.To == l.id {
			pong := &peerpb.Pong{Ping: ping, Wall: genesisTime.Add(l.now).UnixNano(), Open: true}
			l.carry(Message{From: l.id, To: m.From, Control: &peerpb.Control{Kind: &peerpb.Control_Pong{Pong: pong}}})
		}
		return false
	}
}

// reign sends heartbeats for a term in which nobody voted.
func (l *liar) reign(d time.Duration) {
	for end := l.now + d; l.now < end; l.run(heartbeatInterval) {
		for _, m := range l.honest {
			l.tell(m, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum()})
		}
	}
}

// commitTo appends an entry to one replica's log, and says that it is committed.
func (l *liar) commitTo(m *machine, data []byte) {
	last := m.node.log.last
	l.tell(m, &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Index: new(last.Index), LogTerm: new(last.Term), Commit: new(last.Index + 1),
		Entries: []*raftpb.Entry{{Term: new(l.term), Index: new(last.Index + 1), Data: data}},
	})
}

func (l *liar) commitToAll(data []byte) {
	for _, m := range l.honest {
		l.commitTo(m, data)
	}
	l.run(moment)
}

// bar has the others restart without the liar, and requires each to commit again.
func (l *liar) bar() {
	l.run(moment)
	for _, m := range l.honest {
		m.crash()
		m.barred = []int{l.id}
	}
	for _, m := range l.honest {
		m.boot()
	}
	l.reign(2 * time.Second) // in vain
	for _, m := range l.honest {
		if !m.commit(2 * time.Second) {
			violated("replica %d commits nothing with the liar barred: %+v", m.id, m.node.Status())
		}
	}
}

func TestAUsurperStopsTheLedgerUntilItIsBarred(t *testing.T) {
	lie(t, func(l *liar) {
		l.answerPings()
		l.reign(5 * time.Second)
		if l.honest[0].node.leader != l.id {
			violated("the script missed its case")
		}
		l.bar()
	})
}

func TestAHeartbeatPastTheLogIsRefused(t *testing.T) {
	lie(t, func(l *liar) {
		m := l.honest[0]
		l.tell(m, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Commit: new(uint64(1 << 40))})
		l.run(moment)
		if !m.commit(time.Second) || m.node.Status().Refused != 1 {
			violated("%+v", m.node.Status())
		}
	})
}

func TestALiarCannotUseUpTheTerms(t *testing.T) {
	for _, term := range []func(*liar) uint64{
		func(*liar) uint64 { return math.MaxUint64 },
		func(l *liar) uint64 { return l.honest[0].node.termLimit() },
	} {
		lie(t, func(l *liar) {
			l.term = term(l)
			l.reign(2 * heartbeatInterval)
			l.bar()
		})
	}
}

// The judge fails any entry that is more than stampSlack ahead of the true time.
func TestALiarCannotStampTheFuture(t *testing.T) {
	lie(t, func(l *liar) {
		l.reign(2 * heartbeatInterval)
		l.commitToAll(record{kind: kindTick, stamp: genesisTime.AddDate(100, 0, 0).UnixNano()}.encode())
		// Nor can it get there in steps.
		for range 20 {
			l.commitToAll(record{kind: kindTick, stamp: l.honest[0].node.handed.Time + int64(stampSlack/2)}.encode())
		}
		l.bar()
	})
}

func TestALiarCannotMoveAClock(t *testing.T) {
	for _, wall := range []int64{math.MinInt64, 0, genesisTime.AddDate(0, 0, 90).UnixNano(), math.MaxInt64} {
		for _, sent := range []time.Duration{math.MinInt64, -time.Second, 0, time.Hour, math.MaxInt64 / 2} {
			lie(t, func(l *liar) {
				m := l.honest[0]
				for _, others := range []bool{true, false} {
					if !others {
						l.isolate(m.id)
						l.run(readingLife)
					}
					ping := &peerpb.Ping{Boot: m.node.boot, Sent: int64(m.node.now.Mono + sent)}
					pong := &peerpb.Control{Kind: &peerpb.Control_Pong{Pong: &peerpb.Pong{Ping: ping, Wall: wall}}}
					m.step(func(n *Node) { n.Receive(Message{From: l.id, Control: pong}) })
					if off := m.node.Time().Sub(genesisTime.Add(l.now)).Abs(); off > moment {
						violated("a reading of %d moved the estimate by %v", wall, off)
					}
				}
			})
		}
	}
}

func TestEntriesThatMeanNothingStopNobody(t *testing.T) {
	lie(t, func(l *liar) {
		l.reign(2 * heartbeatInterval)
		l.commitToAll([]byte("not a record"))
		l.commitToAll(record{kind: kindMarker, origin: 99}.encode())
		m := l.honest[0]
		id := m.propose()
		l.commitToAll(record{kind: kindCommand, origin: m.node.boot, id: id + 1000, command: l.judge.newCommand(l.now)}.encode())
		l.commitToAll(record{kind: kindCommand, origin: m.node.boot, id: id, command: l.judge.newCommand(l.now)}.encode())
		if m.confirmed[id] {
			violated("a proposer was given the result of another command")
		}
		l.bar()
	})
}

// The clocks, which on one machine are one clock, are set back an hour, and the power is cut.
func TestHonestStampsAreStoredAfterClocksGoBack(t *testing.T) {
	for _, members := range []int{3, 5} {
		scenario(t, members, func(w *world) {
			for _, m := range w.machines {
				m.skew = -time.Hour
			}
			w.run(2 * time.Second)
			for _, m := range w.machines {
				m.crash()
			}
			w.heal()
		})
	}
}

// near returns a number close to n, or an extreme one.
func (l *liar) near(n uint64) uint64 {
	return pick(l.world, n, n, n, n, n, n+1, n+1, n-1, n+2, n/2, 0, 1<<40, maxIndex, math.MaxUint64)
}

func (l *liar) anyEntry(n *Node, index uint64) *raftpb.Entry {
	r := record{kind: byte(l.rand.IntN(5)), stamp: int64(l.near(uint64(n.Time().UnixNano()))), origin: l.near(pick(l.world, n.boot, 1)), id: l.near(1)}
	r.command = l.judge.newCommand(l.now)
	kind := pick(l.world, raftpb.EntryNormal, raftpb.EntryNormal, raftpb.EntryNormal, raftpb.EntryConfChange)
	return &raftpb.Entry{Type: &kind, Term: new(l.near(n.vote.Term)), Index: new(l.near(index)), Data: pick(l.world, r.encode(), r.encode(), nil, r.encode()[:16])}
}

// anyRaft is a message of any type, with fields that are right or nearly so.
func (l *liar) anyRaft(n *Node) *raftpb.Message {
	at := pick(l.world, n.log.last, n.handed.Position, n.log.base)
	kind := pick(l.world, raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MessageType(l.rand.IntN(26)), raftpb.MessageType(l.rand.IntN(26)))
	m := &raftpb.Message{
		Type: &kind, From: new(raftID(l.id)), Term: new(l.near(n.vote.Term)), Index: new(l.near(at.Index)), LogTerm: new(l.near(at.Term)),
		Commit: new(l.near(at.Index)), Reject: new(l.chance(0.3)), RejectHint: new(l.near(at.Index)),
		Context:  pick(l.world, nil, nil, []byte{1}, []byte("CampaignTransfer"), []byte("8 bytes.")),
		Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: new(l.near(at.Term)), Index: new(l.near(at.Index))}},
	}
	for i := range l.rand.Uint64N(3) {
		m.Entries = append(m.Entries, l.anyEntry(n, m.GetIndex()+i+1))
	}
	return m
}

func (l *liar) anyControl(n *Node) *peerpb.Control {
	anywhere := func() *peerpb.Position { return Position{l.near(n.log.last.Term), l.near(n.log.last.Index)}.wire() }
	var id uint64
	if g := n.gate; g != nil {
		id = pick(l.world, g.request, g.marker)
	}
	e := l.anyEntry(n, 0)
	return pick(l.world,
		&peerpb.Control{},
		&peerpb.Control{Kind: &peerpb.Control_Status{Status: &peerpb.Status{Id: id, Term: l.near(n.vote.Term), Last: anywhere(), Owed: anywhere(), Open: true}}},
		&peerpb.Control{Kind: &peerpb.Control_LogChunk{LogChunk: &peerpb.LogChunk{
			Id: id, Last: anywhere(), Previous: anywhere(), Compacted: l.chance(0.3), Entries: []*peerpb.Entry{{Term: e.GetTerm(), Data: e.Data}},
		}}},
		&peerpb.Control{Kind: &peerpb.Control_LogRequest{LogRequest: &peerpb.LogRequest{After: l.near(n.log.base.Index)}}},
		&peerpb.Control{Kind: &peerpb.Control_MarkerRequest{MarkerRequest: &peerpb.MarkerRequest{Id: l.near(1)}}},
		&peerpb.Control{Kind: &peerpb.Control_Proposal{Proposal: &peerpb.Proposal{
			Term: n.vote.Term, Boot: l.rand.Uint64N(3), Id: l.near(1), Oldest: l.near(1), Command: l.judge.newCommand(l.now),
		}}},
		&peerpb.Control{Kind: &peerpb.Control_Pong{Pong: &peerpb.Pong{Ping: &peerpb.Ping{Boot: n.boot, Sent: int64(l.near(uint64(n.now.Mono)))}, Wall: int64(l.near(0))}}},
	)
}

// Liars babble at replicas that are working and restarting. Histories may split, but
// no replica may panic or stop, then or after a restart, and time must stay true.
func TestNoMessageStopsAReplica(t *testing.T) {
	partOfTheSeeds(4, func(seed uint64) {
		w := []size{{2, 2}, {2, 3}, {4, 5}}[seed%3].world(seed)
		err := w.play(func(w *world) {
			w.logBytes = pick[uint64](w, 2<<10, 1<<20)
			w.bootAll()
			w.run(time.Second / 2)
			l := newLiar(w)
			w.machines[l.id].boot() // its honest half keeps the rest going
			for range 300 {
				m := pick(w, l.honest...)
				m.step(func(n *Node) {
					for range 1 + w.rand.IntN(4) {
						n.Receive(pick(w, Message{From: l.id, Raft: l.anyRaft(n)}, Message{From: l.id, Control: l.anyControl(n)}))
					}
				})
				pick(w, (*machine).read, func(m *machine) { m.propose() })(m)
				if w.chance(0.01) {
					m.crash()
					m.boot()
				}
				w.run(w.upTo(10 * time.Millisecond))
			}
			for _, m := range w.machines {
				m.crash()
			}
			w.bootAll()
			w.run(2 * time.Second)
		})
		if err != nil {
			t.Errorf("replay with -seed=%d -schedules=1: %v", seed, err)
		}
	})
}
