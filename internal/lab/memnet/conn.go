package memnet

import (
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// A packet is one write, or the news that the sender has closed.
type packet struct {
	data    []byte
	last    bool
	arrives time.Time // zero while a cut holds it up
}

func passed(moment time.Time) bool { return !moment.IsZero() && !time.Now().Before(moment) }

// A conn is one end of a connection.
type conn struct {
	number  int
	host    *Host
	address netip.AddrPort
	peer    *conn

	changed         *sync.Cond // wakes readers; its lock is the network's
	inbox           []packet
	closed          bool
	readBy, writeBy time.Time
}

func (h *Host) newConn(address netip.AddrPort) *conn {
	h.network.dialled++
	c := &conn{number: h.network.dialled, host: h, address: address, changed: sync.NewCond(&h.network.mu)}
	h.network.conns[c.number] = c
	return c
}

// arrival is when a packet that sets out now will be here.
func (c *conn) arrival() time.Time {
	if !c.host.reaches(c.peer.host) || c.host.paused || c.peer.host.paused {
		return time.Time{}
	}
	return time.Now().Add(c.host.network.oneWay + c.host.lag + c.peer.host.lag)
}

func (c *conn) receive(p packet) {
	if !c.closed {
		p.arrives = c.arrival()
		c.inbox = append(c.inbox, p)
		c.changed.Broadcast()
	}
}

// reroute holds up the packets that a new cut has caught on their way, or sends again those that it held.
func (c *conn) reroute() {
	arrival := c.arrival()
	for i, p := range c.inbox {
		if p.arrives.IsZero() || (arrival.IsZero() && !passed(p.arrives)) {
			c.inbox[i].arrives = arrival
		}
	}
	c.changed.Broadcast()
}

func (c *conn) Read(buffer []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for {
		switch {
		case c.closed:
			return 0, net.ErrClosed
		case passed(c.readBy):
			return 0, os.ErrDeadlineExceeded
		case len(c.inbox) == 0:
			c.wait(c.readBy)
		case !passed(c.inbox[0].arrives):
			c.wait(c.readBy, c.inbox[0].arrives)
		case c.inbox[0].last:
			return 0, io.EOF
		default:
			first := &c.inbox[0]
			n := copy(buffer, first.data)
			if first.data = first.data[n:]; len(first.data) == 0 {
				first.data, c.inbox = nil, c.inbox[1:]
			}
			return n, nil
		}
	}
}

// wait returns at a change, or at the first of these moments that is set.
func (c *conn) wait(moments ...time.Time) {
	for _, moment := range moments {
		if !moment.IsZero() {
			defer time.AfterFunc(time.Until(moment), func() { wake(c.changed) }).Stop()
		}
	}
	c.changed.Wait()
}

func (c *conn) Write(data []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	switch {
	case c.closed:
		return 0, net.ErrClosed
	case passed(c.writeBy):
		return 0, os.ErrDeadlineExceeded
	case c.peer.closed && len(c.inbox) > 0 && passed(c.inbox[len(c.inbox)-1].arrives):
		return 0, &net.OpError{Op: "write", Net: "tcp", Err: syscall.EPIPE}
	case len(data) > 0:
		c.send(packet{data: slices.Clone(data)})
	}
	return len(data), nil
}

func (c *conn) close() {
	if !c.closed {
		c.closed, c.inbox = true, nil
		delete(c.host.network.conns, c.number)
		c.send(packet{last: true})
		c.changed.Broadcast()
	}
}

func (c *conn) change(do func()) error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	do()
	c.changed.Broadcast()
	return nil
}

func (c *conn) Close() error                       { return c.change(c.close) }
func (c *conn) SetDeadline(t time.Time) error      { return c.change(func() { c.readBy, c.writeBy = t, t }) }
func (c *conn) SetReadDeadline(t time.Time) error  { return c.change(func() { c.readBy = t }) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.change(func() { c.writeBy = t }) }
func (c *conn) LocalAddr() net.Addr                { return net.TCPAddrFromAddrPort(c.address) }
func (c *conn) RemoteAddr() net.Addr               { return c.peer.LocalAddr() }
