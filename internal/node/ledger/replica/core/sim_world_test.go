package core

import (
	"container/heap"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/internal/node/ledger/cosign"
)

// The simulation runs real Nodes, raft included, on one goroutine. The clocks,
// the network, the disks and the application are simulated, and all chance
// comes from one seed.

var genesisTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// weather is how the network and the disks behave.
type weather struct {
	delay, diskDelay time.Duration // the usual most
	distance         time.Duration // added to every delay on the network
	diskLeast        time.Duration // and on the disks
	loss, duplicate  float64
	straggle         float64 // the chance that anything takes up to two seconds
}

// maxEvents is many times what any scenario needs.
const maxEvents = 500_000

var calm = weather{delay: time.Millisecond, diskDelay: time.Millisecond}

type world struct {
	rand     *rand.Rand
	now      time.Duration
	agenda   agenda
	machines []*machine
	judge    judge
	weather  weather
	logBytes uint64
	// shortLog makes a random schedule's log so short that even a peer for which it is held falls out.
	shortLog  bool
	logAge    time.Duration
	notary    *notary  // if set, the machines cosign
	gateway   *gateway // if set, it is a witness of what they cosign
	signers   int
	rot       bool // random schedules damage disks too
	condemns  bool // and some of that damage is run into
	disksHang bool // and they hang
	absences  bool // and machines restart while others are out of reach

	cut [MaxMembers][MaxMembers]bool // from, to
	// handshakes tells each process of its peers' as it starts, as well as polls do.
	handshakes bool
	// intercept sees each message as it is sent, and may take it.
	intercept func(Message) (taken bool)
	// tamper runs before each Output; see the weakenings.
	tamper func(*machine)
	// logOnly leaves blobs unchecked, so that a weakened gate has to be caught
	// by what it does to the log.
	logOnly bool
	trace   func(format string, args ...any)
}

type appointment struct {
	at     time.Duration
	serial int
	do     func()
}

type agenda struct {
	items  []*appointment
	serial int
}

func (a *agenda) Len() int      { return len(a.items) }
func (a *agenda) Swap(i, j int) { a.items[i], a.items[j] = a.items[j], a.items[i] }
func (a *agenda) Push(x any)    { a.items = append(a.items, x.(*appointment)) }

func (a *agenda) Less(i, j int) bool {
	x, y := a.items[i], a.items[j]
	return x.at < y.at || x.at == y.at && x.serial < y.serial
}

func (a *agenda) Pop() any {
	last := a.items[len(a.items)-1]
	a.items = a.items[:len(a.items)-1]
	return last
}

func newWorld(seed uint64, members int) *world {
	w := &world{rand: rand.New(rand.NewPCG(seed, 0)), weather: calm, logBytes: 1 << 20, judge: newJudge()}
	for id := range members {
		m := &machine{w: w, id: id, floorEntries: map[cosign.Head]Position{}}
		m.disk.restore(image{State: State{Vote: Vote{Term: 1}}})
		w.machines = append(w.machines, m)
	}
	return w
}

func (w *world) bootAll() {
	for _, m := range w.machines {
		m.boot()
	}
}

func (w *world) tracef(format string, args ...any) {
	if w.trace != nil {
		w.trace("%v: %s", w.now, fmt.Sprintf(format, args...))
	}
}

func (w *world) after(d time.Duration, do func()) {
	if w.agenda.serial++; w.agenda.serial > maxEvents {
		violated("a storm of messages")
	}
	heap.Push(&w.agenda, &appointment{w.now + d, w.agenda.serial, do})
}

// runUntil reports whether done came true within the limit.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for w.agenda.Len() > 0 && w.agenda.items[0].at <= end {
		if done() {
			return true
		}
		next := heap.Pop(&w.agenda).(*appointment)
		w.now = next.at
		next.do()
	}
	w.now = end
	return done()
}

func (w *world) run(d time.Duration) { w.runUntil(d, func() bool { return false }) }

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

func (w *world) delay(usual time.Duration) time.Duration {
	if w.chance(w.weather.straggle) {
		return w.upTo(2 * time.Second)
	}
	return w.upTo(usual)
}

func (w *world) oneWay() time.Duration { return w.weather.distance + w.delay(w.weather.delay) }

func (w *world) send(m Message) {
	if w.intercept != nil && w.intercept(m) || w.cut[m.From][m.To] || w.chance(w.weather.loss) {
		return
	}
	w.carry(m)
	if w.chance(w.weather.duplicate) {
		m.Raft = proto.CloneOf(m.Raft) // raft edits the messages that it is given
		w.carry(m)
	}
}

// carry delivers to whichever process runs on the machine by then, even if the
// sender has since died.
func (w *world) carry(m Message) {
	w.after(w.oneWay()+w.machines[m.From].lag+w.machines[m.To].lag, func() {
		w.machines[m.To].step(func(n *Node) { n.Receive(m) })
	})
}

func (w *world) isolate(id int) {
	for other := range w.machines {
		w.cut[id][other], w.cut[other][id] = true, true
	}
}

func (w *world) leader() *machine {
	for _, m := range w.machines {
		if m.node != nil && m.node.leading != nil {
			return m
		}
	}
	return nil
}

// heal ends every fault but a wrong clock, and requires every replica to commit
// a command of its own and then to hold the same, whole history.
func (w *world) heal() {
	w.tracef("heal")
	w.weather, w.cut, w.intercept = calm, [MaxMembers][MaxMembers]bool{}, nil
	for _, m := range w.machines {
		m.floorHangs, m.logHangs, m.applyHangs, m.blobsHang, m.listHangs = false, false, false, false, false
		m.syncTakes, m.lag = 0, 0
		m.boot()
		m.resume()
	}
	for _, m := range w.machines {
		for deadline := w.now + 20*time.Second; !m.commit(500 * time.Millisecond); {
			if w.now > deadline {
				violated("replica %d commits nothing after healing: %+v", m.id, m.node.Status())
			}
		}
	}
	history := w.judge.last
	for _, m := range w.machines {
		if !w.runUntil(5*time.Second, func() bool { return m.open() && m.disk.Applied.Index >= history }) {
			violated("replica %d does not catch up: %+v", m.id, m.node.Status())
		}
	}
	if w.notary != nil {
		w.requireCheckpoints()
	}
	if !w.logOnly {
		w.judge.checkBlobs(w.machines)
	}
}

// play runs a scenario, and returns what it violated. A panic, raft's above
// all, counts as a violation.
func (w *world) play(scenario func(*world)) (err error) {
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("at %v: %v", w.now, r)
			w.tracef("%s", debug.Stack())
			for _, m := range w.machines {
				if m.node != nil {
					w.tracef("%d has %+v, damaged %v, a snapshot at %d, and says %+v", m.id, m.disk.State, m.disk.damaged, m.disk.snapshot.Index, m.node.Status())
				}
			}
		}
	}()
	scenario(w)
	return nil
}

// fingerprint differs, in practice, between any two different runs.
func (w *world) fingerprint() uint64 {
	h := fnv.New64a()
	fmt.Fprint(h, w.now, w.agenda.serial, w.rand.Uint64(), w.judge.digests[w.judge.last])
	return h.Sum64()
}
