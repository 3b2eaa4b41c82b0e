package limit

// A handshake is half of what a voter costs a gateway. If a crowd's handshakes take turns with all else, each caller waits
// behind the whole crowd at every step, gives up and dials again, and the processors do nothing but handshakes.
// So handshakes begin only as fast as those who are already inside are served. See journal/the-lobby.md.

import (
	"container/list"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// fewInLobby is what one device may have waiting: its connection, and some that it has given up.
	fewInLobby = 4
	// longestAtTheDoor keeps a flood from many addresses, or the next caller's own backlog, from shutting the lobby.
	longestAtTheDoor = 20 * time.Millisecond
	// Once the wait is over inOrderUpTo, lots are drawn. A line would grow until it was as long as callers'
	// patience, which is 10 s or more, and each handshake would then go to one who was just giving up.
	inOrderUpTo = 5 * time.Second
	// sweptAtOnce is how many connections a full lobby looks at for each that wants a place.
	sweptAtOnce = 8
)

// ListenWithLobby is [ListenWith] for a server of TLS. A new connection first has a place in waiting, where it costs no
// goroutine and no processor time. It can have sent no request yet, so there is nothing to date.
func ListenWithLobby(inner net.Listener, waiting, strangers *Budget, input *Input) net.Listener {
	l := &lobby{
		listener: newListener(inner, strangers, input), places: waiting, guests: map[*Conn]*list.Element{},
		entered: make(chan struct{}, 1), left: make(chan struct{}, 1), failed: make(chan error), closed: make(chan struct{}),
	}
	input.lobby.Store(l)
	go l.receive()
	return l
}

type lobby struct {
	*listener
	places *Budget
	// entered and left are woken for each connection.
	entered, left chan struct{}
	failed        chan error
	closed        chan struct{}
	closing       sync.Once

	mu sync.Mutex
	// order has callers take turns. arrivals has the same connections, as a guest each, the oldest first.
	order     turns
	arrivals  list.List
	guests    map[*Conn]*list.Element
	newcomers newcomers
}

type guest struct {
	conn *Conn
	came time.Time
}

// receive takes connections from the kernel until the listener is closed.
func (l *lobby) receive() {
	defer l.dismiss()
	for {
		c, err := l.take()
		if err == nil {
			l.seat(c)
			continue
		}
		select {
		case l.failed <- err:
		case <-l.closed:
			return
		}
		if errors.Is(err, net.ErrClosed) {
			return
		}
	}
}

// seat waits for a place if the lobby is full of different callers. The rest of the crowd then stays in the kernel's
// queue, or is put off by TCP. That costs nothing, whereas each who was turned away would be back within a second.
// It never waits while somebody holds many places, or one flooder could keep everybody else in that queue.
func (l *lobby) seat(c *Conn) {
	c.claim.waits.Add(1)
	for l.places.borrow(); !c.move(l.places, c.caller); l.places.borrow() {
		if l.sweep() {
			continue
		}
		if l.places.mostHeld() > fewInLobby {
			l.input.delays.turnAway()
			c.Close()
			return
		}
		select {
		case <-l.left:
		case <-l.closed:
			c.Close()
			return
		}
	}
	now := time.Now()
	l.mu.Lock()
	if l.order.branches[c.caller] == nil {
		l.newcomers.add(guest{c, now})
	}
	l.order.push(c.caller, c).newUntil = now.Add(stale)
	l.guests[c] = l.arrivals.PushBack(guest{c, now})
	l.mu.Unlock()
	c.OnClose(func() { l.forget(c) })
	sleep.Wake(l.entered)
}

// sweep looks at a few connections, and reports whether it has closed any for having hung up.
// In a long wait most have, and they would keep those who are still there in the kernel's queue.
func (l *lobby) sweep() (madeRoom bool) {
	l.mu.Lock()
	var some []*Conn
	for c := range l.guests {
		if some = append(some, c); len(some) == sweptAtOnce {
			break
		}
	}
	l.mu.Unlock()
	for _, c := range some {
		madeRoom = l.closeIfHungUp(c) || madeRoom
	}
	return madeRoom
}

func (l *lobby) closeIfHungUp(c *Conn) bool {
	if !hasHungUp(c.Conn) {
		return false
	}
	l.mu.Lock()
	l.newcomers.noteGaveUp(c.caller)
	l.mu.Unlock()
	c.Close()
	return true
}

// forget is for a connection that has been closed, as one is whose place goes to another caller.
func (l *lobby) forget(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if arrival := l.guests[c]; arrival != nil {
		l.order.remove(c.caller, c)
		l.arrivals.Remove(arrival)
		delete(l.guests, c)
	}
}

// next removes the connection whose turn it is. It returns nil if none waits.
func (l *lobby) next() (c *Conn, waited time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.guests) == 0 {
		l.newcomers = newcomers{}
		return nil, 0
	}
	if c = l.newcomers.next(func(c *Conn) bool { return l.guests[c] != nil }); c != nil {
		l.order.remove(c.caller, c)
	} else {
		if time.Since(l.arrivals.Front().Value.(guest).came) > inOrderUpTo {
			l.order.draw()
		}
		c = l.order.pop().(*Conn)
	}
	came := l.arrivals.Remove(l.guests[c]).(guest).came
	delete(l.guests, c)
	return c, time.Since(came)
}

// longestWait is that of the connections which wait now. The nil lobby has none.
func (l *lobby) longestWait() (wait time.Duration, isOccupied bool) {
	if l == nil {
		return 0, false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if first := l.arrivals.Front(); first != nil {
		return time.Since(first.Value.(guest).came), true
	}
	return 0, false
}

// Accept returns a [*Conn] once the process has time for it. It passes over those who
// have hung up, as do all who dialled several gateways and were served by another.
func (l *lobby) Accept() (net.Conn, error) {
	for {
		c, waited := l.next()
		if c == nil {
			select {
			case <-l.entered:
				continue
			case err := <-l.failed:
				return nil, err
			case <-l.closed:
				return nil, net.ErrClosed
			}
		}
		l.input.delays.note(waited)
		isAdmitted := (waited < aheadEvery || !l.closeIfHungUp(c)) && l.admit(c)
		if !isAdmitted {
			c.Close()
		}
		if sleep.Wake(l.left); isAdmitted {
			return c, nil
		}
	}
}

// admit waits for a turn, as a read would. Since only one connection does so at a time, the whole lobby
// counts as one caller: the more there are inside who wait, the fewer are let in.
func (l *lobby) admit(c *Conn) bool {
	ctx, cancel := context.WithTimeout(context.Background(), longestAtTheDoor)
	defer cancel()
	l.input.queue.wait(ctx, nil, c.caller, 0)
	c.noteAnswered() // or the age of its first bytes would pass for a backlog inside
	c.claim.renew()
	c.claim.waits.Add(-1)
	return c.move(l.strangers, c.caller)
}

func (l *lobby) dismiss() {
	for c, _ := l.next(); c != nil; c, _ = l.next() {
		c.Close()
	}
}

// Close closes the connections that wait, too.
func (l *lobby) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return l.listener.Close()
}
