package core

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// With no liar about, any number of keys folders may be restored.
func TestCosigningGoesOnOnceFaultsHeal(t *testing.T) {
	sizes := []size{{1, 1}, {2, 3}, {3, 5}, {4, 5}, {5, 7}}
	var leaves atomic.Int64
	partOfTheSeeds(4, func(seed uint64) {
		size := sizes[seed%uint64(len(sizes))]
		w := size.world(seed)
		w.rot = true
		w.cosign(0)
		if *schedules == 1 {
			w.trace = t.Logf
		}
		if err := w.play(randomSchedule); err != nil {
			t.Errorf("%v; replay with -seed=%d -schedules=1: %v", size, seed, err)
		}
		leaves.Add(w.notary.cosigned.N)
	})
	t.Logf("%d leaves were cosigned", leaves.Load())
}

// A story is one of the logs that an equivocating leader tells.
type story struct {
	term    uint64
	entries []*raftpb.Entry // from the first of all
}

func (s *story) add(r record) {
	s.entries = append(s.entries, &raftpb.Entry{Term: new(s.term), Index: new(uint64(len(s.entries) + 1)), Data: r.encode()})
}

// tell sends a replica what it lacks of the story, and says that all of it is committed.
func (s *story) tell(l *liar, m *machine) {
	if !m.open() || m.id == l.id {
		return
	}
	var previous Position
	for index := min(m.node.log.last.Index, uint64(len(s.entries))); index > 0 && previous.Index == 0; index-- {
		if held, _ := m.node.log.contains(positionOf(s.entries[index-1])); held {
			previous = positionOf(s.entries[index-1])
		}
	}
	l.tell(m, &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: new(max(s.term, m.node.vote.Term)), Index: &previous.Index, LogTerm: &previous.Term,
		Entries: s.entries[previous.Index:len(s.entries):len(s.entries)], Commit: new(uint64(len(s.entries))),
	})
}

// A plot is what liars have to work with. The liars are the first members, and those
// whose keys folders get restored are the next.
type plot struct {
	size
	liars, restored int
	lazyFloors      bool
}

// play has the first liar lead, and tell two stories. Honest replicas are moved from
// one to the other as they restart and lose their disks. The liars sign both.
func (p plot) play(w *world) {
	w.cosign(1<<p.liars - 1)
	w.notary.lazyFloors, w.judge.lies = p.lazyFloors, true
	w.weather.diskDelay = pick(w, time.Millisecond, 20*time.Millisecond)
	w.bootAll()
	w.machines[0].commit(time.Second)
	w.run(time.Second)
	w.machines[0].commit(time.Second)

	l, first := &liar{world: w}, w.leader().disk.image
	stories, sides := [2]*story{}, make([]int, p.members)
	for i := range stories {
		l.term = first.Vote.Term + uint64(i) + 1
		stories[i] = &story{term: l.term, entries: first.entries[:len(first.entries):len(first.entries)]}
	}
	for _, m := range w.machines {
		m.backups, m.oldFloors = append(m.backups, m.disk.image), append(m.oldFloors, m.floor)
		sides[m.id] = w.rand.IntN(2)
	}
	for range 40 {
		for _, s := range stories {
			now := genesisTime.Add(w.now).UnixNano()
			s.add(record{kind: kindCommand, stamp: now, command: w.judge.newCommand(w.now)})
			s.add(record{kind: kindTick, stamp: now})
		}
		for _, m := range w.machines {
			stories[sides[m.id]].tell(l, m)
		}
		w.run(w.upTo(100 * time.Millisecond))
		if m := pick(w, w.machines[p.liars:]...); w.chance(0.2) {
			// The gate copies the log with the latest term.
			sides[m.id] = 1 - sides[m.id]
			l.term++
			stories[sides[m.id]].term = l.term
			w.after(100*time.Millisecond, func() { p.unsettle(m) })
		}
	}
}

func (p plot) unsettle(m *machine) {
	if m.id < p.liars+p.restored {
		m.restoreKeys()
	}
	m.crash()
	if m.w.chance(0.7) {
		m.swapDisk(pick(m.w, blankDisk, m.backups[0]))
	}
	m.boot()
}

// forks plays a plot over some of the seeds, and counts those in which it forks the log.
func (p plot) forks(t *testing.T) (forks, plays int64) {
	var found, played atomic.Int64
	partOfTheSeeds(20, func(seed uint64) {
		played.Add(1)
		switch err := p.world(seed).play(p.play); {
		case err == nil:
		case strings.Contains(err.Error(), forked):
			found.Add(1)
		default:
			t.Errorf("%#v, seed %d: %v", p, seed, err)
		}
	})
	return found.Load(), played.Load()
}

func TestLiarsWithinTheBoundCannotForkTheLog(t *testing.T) {
	for _, p := range []plot{
		{size: size{4, 5}, liars: 2},
		{size: size{4, 5}, liars: 1, restored: 1},
		{size: size{5, 7}, liars: 2},
		{size: size{5, 7}, liars: 1, restored: 1},
	} {
		if forks, plays := p.forks(t); forks > 0 {
			t.Errorf("%#v: %d forks in %d", p, forks, plays)
		}
	}
}

func TestEveryPartOfTheBoundIsNeeded(t *testing.T) {
	for name, plots := range map[string][]plot{
		"one more liar":                   {{size: size{2, 3}, liars: 1}, {size: size{3, 5}, liars: 1}, {size: size{4, 5}, liars: 3}, {size: size{5, 7}, liars: 3}},
		"a restore not counted as a liar": {{size: size{4, 5}, liars: 2, restored: 1}, {size: size{5, 7}, liars: 2, restored: 1}},
		"a floor that is not synced":      {{size: size{4, 5}, liars: 2, lazyFloors: true}, {size: size{5, 7}, liars: 2, lazyFloors: true}},
	} {
		for _, p := range plots {
			forks, plays := p.forks(t)
			t.Logf("%s, at %v: %d forks in %d", name, p.size, forks, plays)
			if forks == 0 {
				t.Errorf("%s, at %v: the simulation found no fork", name, p.size)
			}
		}
	}
}
