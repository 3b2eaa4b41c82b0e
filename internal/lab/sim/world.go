package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/history"
)

// bigBang is when every simulation switches its machines on.
var bigBang = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// A world is one run. All of it happens on one goroutine, and all its chance comes from one seed.
type world struct {
	*Schedule
	*network
	rand  *rand.Rand
	trace io.Writer

	now    time.Duration // since bigBang
	agenda agenda
	// clock gives the history's times, which start once the network is up.
	clock history.Clock

	machines []*machine
	held     []parcel
	// These have the latest process of each machine, which may be dead.
	replicas  []*replica
	gateways  []*gateway
	members   []*member
	boxes     [][]*box // by shard
	public    *process // voters, the requester and the registrar
	organiser *pool
	commands  commands

	polls []*poll
	record
}

func (w *world) time() time.Time  { return bigBang.Add(w.now) }
func (w *world) seconds() float64 { return w.clock.Of(w.time()) }

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.rand.Int64N(int64(most-least)+1))
}

func (w *world) tracef(who, format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%8.3f  %-11s %s\n", w.seconds(), who, fmt.Sprintf(format, args...))
	}
}

// after runs something that belongs to no process.
func (w *world) after(d time.Duration, do func()) { w.agenda.add(w.now+max(d, 0), nil, do) }

// at takes a time of the history.
func (w *world) at(seconds float64, do func()) { w.after(w.clock.Time(seconds).Sub(w.time()), do) }

// runUntil reports whether done came true within a limit.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	const lookEvery = 50 * time.Millisecond
	for end := w.now + limit; !done(); {
		if w.now >= end {
			return false
		}
		w.runFor(lookEvery)
	}
	return true
}

func (w *world) runFor(d time.Duration) {
	end := w.now + d
	for len(w.agenda.heap) > 0 && w.agenda.heap[0].at <= end {
		next := w.agenda.next()
		w.now = next.at
		if next.in == nil {
			next.do()
		} else {
			next.in.do(next.do)
		}
	}
	w.now = end
}

// maxEvents is many times what any schedule needs.
const maxEvents = 5_000_000

type appointment struct {
	at     time.Duration
	serial int
	in     *process
	do     func()
}

func (a *appointment) before(b *appointment) bool {
	return a.at < b.at || (a.at == b.at && a.serial < b.serial)
}

// An agenda is a binary heap. That of container/heap would allocate for every event.
type agenda struct {
	heap   []appointment
	events int
}

func (a *agenda) add(at time.Duration, in *process, do func()) {
	a.events++
	if a.events > maxEvents {
		panic("a storm of events")
	}
	a.heap = append(a.heap, appointment{at, a.events, in, do})
	for h, i := a.heap, len(a.heap)-1; i > 0 && h[i].before(&h[(i-1)/2]); i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
}

func (a *agenda) next() appointment {
	first, last := a.heap[0], len(a.heap)-1
	a.heap[0] = a.heap[last]
	a.heap = a.heap[:last]
	for h, i := a.heap, 0; 2*i+1 < last; {
		child := 2*i + 1
		if child+1 < last && h[child+1].before(&h[child]) {
			child++
		}
		if !h[child].before(&h[i]) {
			break
		}
		h[i], h[child], i = h[child], h[i], child
	}
	return first
}
