package sim

import (
	"fmt"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/history"
)

// starvedShare is the part of its processor that a starved machine gets: one in so many.
const starvedShare = 10

// A machine runs one process at a time.
type machine struct {
	w          *world
	name, kind string
	// id counts all machines, and index those of one kind.
	id, index int
	boot      func(*process)
	running   *process        // nil while it is down
	disk      *disk           // a replica's
	ballots   map[*vote]bool  // those that its box has synced
	openings  map[uint64]bool // the polls whose secrets its member has synced

	// These are what faults do to it.
	struck, everStruck          bool
	frozen, starved, cut, split bool
	lag                         time.Duration
	skew                        time.Duration // of its wall clock
	// A replica's writes to its two folders can hang, and so can its applying.
	data, keys, applier stall
	// arrivals has when the last message from each machine is due, since none overtakes another.
	arrivals [maxMachines]time.Duration
}

const maxMachines = 40

func (w *world) addMachine(kind, role string, index int, boot func(*process)) *machine {
	m := &machine{w: w, name: fmt.Sprint(role, "-", index+1), kind: kind, id: len(w.machines), index: index, boot: boot, ballots: map[*vote]bool{}, openings: map[uint64]bool{}}
	w.machines = append(w.machines, m)
	return m
}

func (m *machine) start() {
	m.running = &process{machine: m, started: m.w.now}
	m.boot(m.running)
}

// stop ends the process, and the system resets its connections.
func (m *machine) stop() {
	p := m.running
	m.running, p.dead = nil, true
	for _, reset := range p.resets {
		reset()
	}
}

func (m *machine) thaw() {
	m.frozen = false
	p := m.running
	due := p.due
	p.due = nil
	for _, do := range due {
		p.do(do)
	}
}

// A stall keeps work from ending for as long as it is on.
type stall struct {
	on      bool
	waiting []func()
}

// pass returns a function that calls then, once the stall is over.
func (s *stall) pass(p *process, then func()) func() {
	return func() {
		if s.on {
			s.waiting = append(s.waiting, func() { p.after(0, then) })
		} else {
			then()
		}
	}
}

func (s *stall) begin() (end func()) {
	s.on = true
	return func() {
		waiting := s.waiting
		*s = stall{}
		for _, resume := range waiting {
			resume()
		}
	}
}

// A process is what a crash destroys.
type process struct {
	*machine
	started time.Duration
	dead    bool
	called  bool // from another machine, since it last cleared this
	// due has what came up while it was frozen.
	due       []func()
	resets    []func()
	busyUntil time.Duration
}

func (p *process) do(do func()) {
	switch {
	case p.dead:
	case p.frozen:
		p.due = append(p.due, do)
	default:
		do()
	}
}

func (p *process) after(d time.Duration, do func()) { p.w.agenda.add(p.w.now+max(d, 0), p, do) }

func (p *process) every(d time.Duration, do func()) {
	var again func()
	again = func() {
		do()
		p.after(d, again)
	}
	p.after(d, again)
}

// compute has the process's one worker spend some processor time, in its turn.
func (p *process) compute(cost time.Duration, then func()) {
	if p.starved {
		cost *= starvedShare
	}
	p.busyUntil = max(p.busyUntil, p.w.now) + cost
	p.after(p.busyUntil-p.w.now, then)
}

// sync waits for the data folder's disk, and syncKeys for the keys folder's.
func (p *process) sync(then func())     { p.after(p.syncTime(), p.data.pass(p, then)) }
func (p *process) syncKeys(then func()) { p.after(p.syncTime(), p.keys.pass(p, then)) }

func (p *process) syncTime() time.Duration { return p.w.between(p.w.Disk/2, p.w.Disk) }

func (p *process) tracef(format string, args ...any) { p.w.tracef(p.name, format, args...) }

// An alarm rings at the soonest time for which it has been set since it last rang.
type alarm struct {
	in   *process
	ring func()
	due  time.Duration
}

func (a *alarm) set(after time.Duration) {
	due := a.in.w.now + max(after, time.Microsecond)
	if a.due != 0 && a.due <= due {
		return
	}
	a.due = due
	a.in.w.agenda.add(due, a.in, func() {
		if a.due == due {
			a.due = 0
			a.ring()
		}
	})
}

// setAt takes the zero time to mean never.
func (a *alarm) setAt(t time.Time) {
	if !t.IsZero() {
		a.set(t.Sub(a.in.w.time()))
	}
}

// A parcel is a message that waits for its way to be mended, as it would in TCP.
type parcel struct {
	from, to *machine
	arrive   func()
}

func apart(a, b *machine) bool {
	return a.cut || b.cut || (a.split && b.kind == history.Ledger) || (b.split && a.kind == history.Ledger)
}

func (w *world) oneWay() time.Duration {
	return history.Duration(w.Workload.Network.RoundTripMs / 2000)
}

func (w *world) arrival(from, to *machine) time.Duration {
	at := w.now + w.oneWay() + from.lag + to.lag + w.between(leastHop, mostHop)
	to.arrivals[from.id] = max(at, to.arrivals[from.id])
	return to.arrivals[from.id]
}

// A message takes this long even within one room.
const leastHop, mostHop = 100 * time.Microsecond, 500 * time.Microsecond

func (w *world) transmit(from, to *machine, arrive func()) {
	if apart(from, to) {
		w.held = append(w.held, parcel{from, to, arrive})
		return
	}
	w.agenda.add(w.arrival(from, to), nil, func() {
		if to.cut {
			w.held = append(w.held, parcel{from, to, arrive})
		} else {
			arrive()
		}
	})
}

// retransmit follows the end of a cut.
func (w *world) retransmit() {
	held := w.held
	w.held = nil
	for _, p := range held {
		w.transmit(p.from, p.to, p.arrive)
	}
}

// send is for two processes that have a connection.
func (p *process) send(to *process, do func()) {
	p.w.transmit(p.machine, to.machine, func() { to.do(do) })
}

// mourn calls broken when a connection to another process is found to be reset.
func (p *process) mourn(other *process, broken func()) {
	reset := func() { other.send(p, broken) }
	if other.dead {
		reset()
	} else {
		other.resets = append(other.resets, reset)
	}
}

var errBroken error = api.Refuse(api.Reason_REASON_UNAVAILABLE, "the connection was refused or reset")

// call asks whichever process runs on a machine when the request gets there. Only the first reply counts.
func call[T any](p *process, to *machine, serve func(reply func(T, error)), done func(T, error)) {
	p.w.transmit(p.machine, to, func() {
		replied := false
		reply := func(value T, err error) {
			if !replied {
				replied = true
				p.w.transmit(to, p.machine, func() { p.do(func() { done(value, err) }) })
			}
		}
		var none T
		server := to.running
		if server == nil {
			reply(none, errBroken)
			return
		}
		server.resets = append(server.resets, func() { reply(none, errBroken) })
		server.do(func() {
			server.called = server.called || p != server
			serve(reply)
		})
	})
}
