package sched

import (
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/hugepages"
	"github.com/quorumglass/quorumglass/internal/sys/timerslack"
)

const (
	// maxProcessors verify about five times the ballots that one job may bring.
	maxProcessors = 8

	// ballastSize is memory that the collector counts and nothing touches. An operator's live heap is only
	// a few megabytes, so without it every dealing or share would start several collections.
	ballastSize = 12 << 20

	// hugeHeap has room for a seat's work. It begins above the ballast, and so above what a resting process keeps.
	// What lies beyond is given back and taken again, which costs more in huge pages if the host has to find them.
	hugeHeap = 16 << 20

	// restAfter is how long without work before processors and memory are given
	// back. Taking memory again costs page faults, so it is not done in a hurry.
	restAfter = 15 * time.Second

	// soon is how far off work may be for memory to be kept until then. To give it
	// back and take it again costs about as much as preparing a share.
	soon = 2 * time.Minute

	// timerSlack saves whole cores across thousands of operators.
	timerSlack = 2 * time.Millisecond
)

// Slots returns how many tasks a scheduler should run at once on this machine.
func Slots() int { return min(runtime.NumCPU(), maxProcessors) }

// A Governor sizes the Go runtime to the work at hand, so that thousands of
// operators fit on one machine. Every processor that a process has ever used
// leaves a thread behind, so it has one unless a backlog calls for more.
type Governor struct {
	runtime settings
	// notNow reports whether the machine may have better things to do than to give memory back.
	notNow func() bool

	mu         sync.Mutex
	processors int
	tasks      int
	holds      int
	lastWork   time.Time
	expected   time.Time
	timer      *time.Timer // nil while at rest
}

// settings is what a Governor does to the process.
type settings struct {
	setProcessors func(int) int
	freeMemory    func()
}

// NewGovernor returns a governor of the whole process or, if there are others
// in the process to think of, one that changes nothing. It puts off resting while notNow holds.
func NewGovernor(ownsProcess bool, notNow func() bool) *Governor {
	if !ownsProcess {
		return newGovernor(settings{func(int) int { return 0 }, func() {}}, notNow)
	}
	timerslack.Allow(timerSlack)
	ballast()
	hugepages.ForHeap(hugeHeap)
	return newGovernor(settings{runtime.GOMAXPROCS, freeMemory}, notNow)
}

// ballast is made once, while the memory is new: Go would clear, and so touch, any that had been used.
var ballast = sync.OnceValue(func() []byte { return make([]byte, ballastSize) })

func newGovernor(runtime settings, notNow func() bool) *Governor {
	runtime.setProcessors(1)
	g := &Governor{runtime: runtime, notNow: notNow, processors: 1}
	g.Demand(0) // starting up leaves garbage too
	return g
}

// freeMemory collects twice, because a sync.Pool survives one collection.
func freeMemory() {
	runtime.GC()
	debug.FreeOSMemory()
}

// wakeMonitor has a long task preempted, and so keeps it from holding up the process's messages. The runtime's
// thread for that sleeps through our sockets' system calls, but no others. This one fails at once.
func wakeMonitor() { os.Stat("") }

// Demand reports how many tasks could be running now.
func (g *Governor) Demand(tasks int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.tasks == 0 && tasks > 0 {
		wakeMonitor()
	}
	g.tasks = tasks
	if wanted := min(tasks, Slots()); wanted > g.processors {
		// Each change stops the world, so take few steps.
		g.processors = min(max(wanted, 2*g.processors), Slots())
		g.runtime.setProcessors(g.processors)
	}
	g.stir()
}

// Stir reports work that needed no slot, but may have left garbage.
func (g *Governor) Stir() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stir()
}

// Expect reports work that is due after some time.
func (g *Governor) Expect(after time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if due := time.Now().Add(after); after < soon && due.After(g.expected) {
		g.expected = due
	}
}

func (g *Governor) stir() {
	g.lastWork = time.Now()
	if g.timer == nil {
		g.timer = time.AfterFunc(restAfter, g.restIfQuiet)
	}
}

// Hold keeps the process from resting, ahead of work that must be quick, until
// release is called.
func (g *Governor) Hold() (release func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.holds++
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.holds--
		g.stir()
	}
}

func (g *Governor) restIfQuiet() {
	g.mu.Lock()
	wait := restAfter - min(time.Since(g.lastWork), time.Since(g.expected))
	if wait <= 0 && g.notNow() {
		wait = rand.N(2*restAfter) + 1 // so that a machine's operators do not all rest at once afterwards
	}
	if wait > 0 {
		g.timer.Reset(wait)
		g.mu.Unlock()
		return
	}
	g.timer = nil
	quiet := g.tasks == 0 && g.holds == 0 // if not, their end stirs the timer
	if quiet && g.processors > 1 {
		g.processors = 1
		g.runtime.setProcessors(1)
	}
	g.mu.Unlock()
	if quiet {
		g.runtime.freeMemory()
	}
}
