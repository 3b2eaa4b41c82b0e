package memnet

import (
	"slices"
	"time"
)

// A pipe is one direction of a host's thin link. Connections take turns at it, a write at a time, much as TCP shares a link.
type pipe struct {
	network        *Network
	bytesPerSecond int
	carried        int
	// turns has the connections for which packets wait. The first is being served.
	turns   []*conn
	waiting map[*conn][]packet
}

// SetRate has a host's link carry so many bytes a second, each way, between it and some others. It may be called only once.
func (h *Host) SetRate(bytesPerSecond int, far ...*Host) {
	h.network.mu.Lock()
	defer h.network.mu.Unlock()
	h.far = far
	h.up = &pipe{network: h.network, bytesPerSecond: bytesPerSecond, waiting: map[*conn][]packet{}}
	h.down = &pipe{network: h.network, bytesPerSecond: bytesPerSecond, waiting: map[*conn][]packet{}}
}

// Carried returns the bytes that have crossed a host's link since [Host.SetRate].
func (h *Host) Carried() (up, down int) {
	h.network.mu.Lock()
	defer h.network.mu.Unlock()
	return h.up.carried, h.down.carried
}

// send passes a packet to the other end. If both ends are thin, only the sender's link counts.
func (c *conn) send(p packet) {
	switch from, to := c.host, c.peer.host; {
	case slices.Contains(from.far, to):
		from.up.push(c.peer, p)
	case slices.Contains(to.far, from):
		to.down.push(c.peer, p)
	default:
		c.peer.receive(p)
	}
}

func (l *pipe) push(to *conn, p packet) {
	if l.waiting[to] = append(l.waiting[to], p); len(l.waiting[to]) > 1 {
		return
	}
	if l.turns = append(l.turns, to); len(l.turns) == 1 {
		l.serve()
	}
}

func (l *pipe) serve() {
	to := l.turns[0]
	p := l.waiting[to][0]
	time.AfterFunc(time.Duration(len(p.data))*time.Second/time.Duration(l.bytesPerSecond), func() {
		l.network.mu.Lock()
		defer l.network.mu.Unlock()
		l.carried += len(p.data)
		to.receive(p)
		if l.turns, l.waiting[to] = l.turns[1:], l.waiting[to][1:]; len(l.waiting[to]) > 0 && !to.closed {
			l.turns = append(l.turns, to)
		} else {
			delete(l.waiting, to)
		}
		if len(l.turns) > 0 {
			l.serve()
		}
	})
}
