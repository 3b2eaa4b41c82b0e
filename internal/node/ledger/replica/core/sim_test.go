package core

import (
	"flag"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

var (
	schedules = flag.Int("schedules", 1000, "how many random fault schedules to simulate")
	firstSeed = flag.Uint64("seed", 0, "the first schedule's seed; with -schedules=1, its faults are logged")
	// Shows how sure the random schedules are: two weakened gates passed all 20,000 (journal/recovery-gate.md).
	// Off, because it only counts. Turn it on after a change to the gate or the schedules.
	weaken = flag.Bool("weaken", false, "count the random schedules that catch each weakened gate")
)

func pick[T any](w *world, choices ...T) T { return choices[w.rand.IntN(len(choices))] }

// membersFor spreads the seeds over the sizes of network.
func membersFor(seed uint64) int {
	if seed%50 == 49 {
		return 1
	}
	return 3 + 2*int(seed%2)
}

// A size is a network of so many members, of whom so many sign a checkpoint.
type size struct{ signers, members int }

func (s size) String() string { return fmt.Sprintf("%d of %d", s.signers, s.members) }

func (s size) world(seed uint64) *world {
	w := newWorld(seed, s.members)
	w.signers = s.signers
	return w
}

// otherSizes are those that membersFor leaves out.
var otherSizes = []size{{2, 2}, {3, 3}, {3, 4}, {4, 5}, {4, 6}, {4, 7}, {5, 7}}

// A storm is one random schedule. Each draws its own mix of faults, since a bug
// that needs one fault several times over is rare in an even mix.
type storm struct {
	*world
	over       bool
	absent     bool // an absence is under way
	faults     []func(*machine)
	wrongClock *machine
}

func randomSchedule(w *world) {
	const ms = time.Millisecond
	s := &storm{world: w, wrongClock: pick(w, w.machines...)}
	w.logBytes = pick[uint64](w, 2<<10, 16<<10, 1<<20)
	if w.shortLog {
		w.logBytes /= holdFactor
	}
	w.weather = weather{
		delay:     pick(w, ms, 5*ms, 40*ms),
		diskDelay: pick(w, ms, 5*ms, 40*ms),
		loss:      pick(w, 0, 0.02, 0.2),
		duplicate: pick(w, 0, 0.05),
		straggle:  pick(w, 0, 0.01, 0.1),
	}
	s.faults = []func(*machine){s.spoilDisk}
	for _, fault := range []func(*machine){s.restart, s.powerCut, s.pause, s.partition, s.cutLinks, s.hangUp, s.snapElection, s.jumpClock} {
		for range w.rand.IntN(3) {
			s.faults = append(s.faults, fault)
		}
	}
	if w.notary != nil {
		s.faults = append(s.faults, s.restoreKeys)
	}
	if w.rot {
		s.faults = append(s.faults, s.damage)
	}
	if w.disksHang {
		s.faults = append(s.faults, s.hang, s.hang, s.hang)
	}
	if w.absences {
		s.faults = append(s.faults, s.absence, s.absence, s.absence)
	}
	w.intercept = s.ambush(pick(w, 0, 0.05, 0.5), pick(w, 0, 0.002, 0.02), pick(w, 0, 0.5))
	w.handshakes = w.chance(0.7)
	w.bootAll()
	s.every(pick(w, 20*ms, 200*ms), func(m *machine) { m.propose() })
	if w.handshakes {
		s.every(200*ms, s.redial)
	}
	s.every(100*ms, (*machine).read)
	s.every(400*ms, (*machine).putBlob)
	s.every(400*ms, func(m *machine) {
		m.backups, m.oldFloors = append(m.backups, m.disk.versions[0]), append(m.oldFloors, m.floor)
	})
	s.every(pick(w, 200*ms, 800*ms, 2000*ms), func(m *machine) { pick(w, s.faults...)(m) })
	w.run(10 * time.Second)
	s.over = true
	w.heal()
}

// every acts on a random machine, the leader more often, at random intervals.
func (s *storm) every(most time.Duration, act func(*machine)) {
	s.after(s.upTo(most), func() {
		if s.over {
			return
		}
		m := pick(s.world, s.machines...)
		if leader := s.leader(); leader != nil && s.chance(0.25) {
			m = leader
		}
		act(m)
		s.every(most, act)
	})
}

// ambush takes a machine's disk just after it has made a promise, and holds up
// votes for long enough that a machine can restart in the middle of an election.
func (s *storm) ambush(afterVote, afterAppend, slowVote float64) func(Message) bool {
	return func(m Message) bool {
		kind := m.Raft.GetType()
		if kind == raftpb.MsgVoteResp && s.chance(afterVote) || kind == raftpb.MsgAppResp && s.chance(afterAppend) {
			s.after(0, func() {
				if !s.over {
					s.spoilDisk(s.machines[m.From])
				}
			})
		}
		if (kind == raftpb.MsgVote || kind == raftpb.MsgVoteResp) && s.chance(slowVote) {
			s.after(s.upTo(500*time.Millisecond), func() { s.carry(m) })
			return true
		}
		return false
	}
}

func (s *storm) awhile() time.Duration {
	return s.upTo(pick(s.world, 10*time.Millisecond, 300*time.Millisecond, 3*time.Second))
}

func (s *storm) restart(m *machine) {
	m.crash()
	if s.chance(0.5) {
		s.hangUp(m)
	}
	s.after(s.awhile(), m.boot)
}

func (s *storm) powerCut(*machine) {
	for _, m := range s.machines {
		s.restart(m)
	}
}

// absence puts as many machines out of reach as the ledger can do without. They live on, and
// now and then reach one of the others, which is then restarted on a bad disk.
func (s *storm) absence(first *machine) {
	if s.absent {
		return
	}
	count := len(s.machines)
	away := func(id int) bool { return (id-first.id+count)%count < (count-1)/2 }
	var visit func(left int)
	visit = func(left int) {
		if s.absent = left > 0 && !s.over; !s.absent {
			first.resume()
			return
		}
		m := pick(s.world, s.machines...)
		s.cutWhere(func(from, to int) bool { return away(from) != away(to) && from != m.id && to != m.id })
		first.resume()
		s.after(s.upTo(300*time.Millisecond), func() {
			if s.over {
				return
			}
			s.cutWhere(func(from, to int) bool { return away(from) != away(to) })
			if first.node != nil {
				first.paused = s.chance(0.7) || first.paused // or a leader would find that it is deaf
			}
			s.spoilDisk(m)
			m.boot()
			s.after(time.Second/2+s.upTo(time.Second), func() { visit(left - 1) })
		})
	}
	visit(2 + s.rand.IntN(3))
}

// spoilDisk restarts a machine with an empty or old disk, if one more is tolerated.
func (s *storm) spoilDisk(m *machine) {
	if s.tolerates(m) {
		if len(m.backups) > 0 && s.chance(0.6) {
			m.swapDisk(pick(s.world, m.backups...))
		} else {
			m.swapDisk(blankDisk)
		}
	}
	s.restart(m)
}

// tolerates reports whether the network can bear the loss of this disk too.
func (s *storm) tolerates(m *machine) bool {
	bad := 1
	for _, other := range s.machines {
		if other != m && (other.bad || other.disk.damaged || other.disk.Condemned) {
			bad++
		}
	}
	return bad <= len(s.machines)/2
}

// damage spoils a database, so that it does not open or only so that it cannot be copied.
func (s *storm) damage(m *machine) {
	switch {
	case !s.tolerates(m):
	case s.condemns && s.chance(0.7):
		m.condemn()
	case s.chance(0.5):
		m.loseDatabase()
		s.restart(m)
	default:
		m.damage()
	}
}

func (s *storm) restoreKeys(m *machine) {
	m.restoreKeys()
	s.spoilDisk(m)
}

func (s *storm) pause(m *machine) {
	if m.node != nil {
		s.tracef("pause %d", m.id)
		m.paused = true
		s.after(s.awhile(), m.resume)
	}
}

func (s *storm) partition(m *machine) {
	side := s.rand.Uint32()&s.rand.Uint32() | 1<<m.id
	s.cutWhere(func(from, to int) bool { return side>>from&1 != side>>to&1 })
}

func (s *storm) cutLinks(*machine) { s.cutWhere(func(int, int) bool { return s.chance(0.3) }) }

func (s *storm) cutWhere(cut func(from, to int) bool) {
	for from := range s.machines {
		for to := range s.machines {
			s.cut[from][to] = from != to && cut(from, to)
		}
	}
	s.tracef("cut %v", s.cut)
	made := s.cut
	s.after(s.upTo(4*time.Second), func() {
		if s.cut == made {
			s.tracef("reconnect")
			s.cut = [MaxMembers][MaxMembers]bool{}
		}
	})
}

// hangUp tells the others that m's connections have closed, true or not.
func (s *storm) hangUp(m *machine) {
	for _, other := range s.machines {
		if other != m {
			other.step(func(n *Node) { n.Disconnected(m.id) })
		}
	}
}

// redial renews one of m's streams, which a real replica may do at any stage of the gate.
func (s *storm) redial(m *machine) {
	if other := pick(s.world, s.machines...); other != m {
		m.connect(other)
	}
}

// snapElection runs out the followers' timers at once, so that they compete.
func (s *storm) snapElection(*machine) {
	s.tracef("snap election")
	for _, m := range s.machines {
		m.step(func(n *Node) { n.election.silence, n.election.campaignAt = loyalty, loyalty })
	}
}

func (s *storm) jumpClock(*machine) {
	if len(s.machines) > 2 { // or the right clocks would be no majority
		s.wrongClock.skew = pick(s.world, -time.Hour, -5*time.Second, 0, 5*time.Second, time.Hour)
		s.tracef("the clock of %d is off by %v", s.wrongClock.id, s.wrongClock.skew)
	}
}

// eachSeed runs f for every seed that the flags ask for, on all processors.
func eachSeed(f func(seed uint64)) { partOfTheSeeds(1, f) }

// partOfTheSeeds is eachSeed for only the first of so many equal parts.
func partOfTheSeeds(parts int, f func(seed uint64)) {
	count := uint64((*schedules + parts - 1) / parts)
	if testing.Short() {
		count = min(count, 100)
	}
	var next atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < count; i = next.Add(1) - 1 {
				f(*firstSeed + i)
			}
		})
	}
	workers.Wait()
}

func TestSimulation(t *testing.T) {
	var runs, commands, reads, terms, snapshots atomic.Int64
	play := func(seed uint64, shortLog bool) *world {
		w := newWorld(seed, membersFor(seed))
		w.shortLog = shortLog
		if *schedules == 1 {
			w.trace = t.Logf
		}
		if err := w.play(randomSchedule); err != nil {
			t.Errorf("replay with -seed=%d -schedules=1 (short log: %v): %v", seed, shortLog, err)
		}
		return w
	}
	eachSeed(func(seed uint64) {
		w := play(seed, false)
		runs.Add(1)
		commands.Add(int64(len(w.judge.appliedAt)))
		reads.Add(int64(w.judge.reads))
		terms.Add(int64(len(w.judge.leaders)))
		snapshots.Add(int64(play(seed, true).judge.snapshots))
	})
	t.Logf("%d schedules: %d commands, %d reads, %d leaders, %d snapshots",
		runs.Load(), commands.Load(), reads.Load(), terms.Load(), snapshots.Load())
	if n := runs.Load(); n >= 100 && (commands.Load() < 50*n || reads.Load() < 10*n || terms.Load() < 2*n || snapshots.Load() < n) {
		t.Error("the schedules exercised too little to mean anything")
	}
}

// TestSimulationOfOtherSizes adds the faults of damaged disks.
func TestSimulationOfOtherSizes(t *testing.T) {
	sizes := append([]size{{2, 3}, {3, 5}}, otherSizes...)
	var rebuilds atomic.Int64
	partOfTheSeeds(4, func(seed uint64) {
		size := sizes[seed%uint64(len(sizes))]
		w := size.world(seed)
		w.rot = true
		if *schedules == 1 {
			w.trace = t.Logf
		}
		if err := w.play(randomSchedule); err != nil {
			t.Errorf("%v; replay with -seed=%d -schedules=1: %v", size, seed, err)
		}
		rebuilds.Add(int64(w.judge.rebuilds))
	})
	t.Logf("%d rebuilds", rebuilds.Load())
}

func TestSimulationReplays(t *testing.T) {
	for seed := range uint64(20) {
		var prints [2]uint64
		for i := range prints {
			w := newWorld(seed, membersFor(seed))
			w.play(randomSchedule)
			prints[i] = w.fingerprint()
		}
		if prints[0] != prints[1] {
			t.Errorf("seed %d ran differently the second time", seed)
		}
	}
}
