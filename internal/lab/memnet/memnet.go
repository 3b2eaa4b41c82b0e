// Package memnet is a network in memory, with a round trip and partitions. It waits only in ways that
// [testing/synctest] knows, so real servers and clients can use it on simulated time.
//
// A write never waits, even on a thin link. TLS and HTTP/2 write while they hold
// a mutex, and simulated time stands still for as long as anybody waits for one of those.
package memnet

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"
)

// A Network joins hosts. It and all its parts are safe for concurrent use.
type Network struct {
	oneWay time.Duration

	mu        sync.Mutex // guards the hosts, listeners and connections too
	changed   *sync.Cond // wakes those who dial or accept
	hosts     []*Host
	sides     int
	listeners map[string]*listener // the last at each address, even if closed
	// conns are by number, since an order that went by addresses would keep a run from replaying.
	conns   map[int]*conn
	dialled int
}

// New returns a network in which any two hosts are roundTrip apart.
func New(roundTrip time.Duration) *Network {
	n := &Network{oneWay: roundTrip / 2, listeners: map[string]*listener{}, conns: map[int]*conn{}}
	n.changed = sync.NewCond(&n.mu)
	return n
}

// A Host is one machine.
type Host struct {
	network  *Network
	ip       netip.Addr
	lastPort uint16
	side     int // it reaches the hosts of the same side
	shunned  []*Host
	paused   bool
	lag      time.Duration
	up, down *pipe   // nil unless its link is thin
	far      []*Host // those beyond that link
}

// NewHost adds a machine. Servers see its calls come from an IP address of its own.
func (n *Network) NewHost() *Host {
	n.mu.Lock()
	defer n.mu.Unlock()
	i := len(n.hosts) + 1
	h := &Host{network: n, ip: netip.AddrFrom4([4]byte{127, byte(i >> 8), byte(i), 1})}
	n.hosts = append(n.hosts, h)
	return h
}

// Cut parts these hosts from all others, though not from each other. As with
// TCP, what is sent across a cut waits until it heals, and nobody is told.
func (n *Network) Cut(hosts ...*Host) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sides++
	n.move(hosts, n.sides)
}

// Heal puts hosts back among those that were never cut off.
func (n *Network) Heal(hosts ...*Host) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.move(hosts, 0)
}

// Shun parts a host from just some others, in place of any that it shunned before.
func (h *Host) Shun(others ...*Host) {
	h.network.mu.Lock()
	defer h.network.mu.Unlock()
	h.shunned = others
	h.network.reroute()
}

// SetPaused has a host look as if its process were stopped: it takes connections, but makes none, and nothing passes on any.
func (h *Host) SetPaused(paused bool) {
	h.network.mu.Lock()
	defer h.network.mu.Unlock()
	h.paused = paused
	h.network.reroute()
}

// SetLag adds to the time that a host's packets take, each way.
func (h *Host) SetLag(lag time.Duration) {
	h.network.mu.Lock()
	defer h.network.mu.Unlock()
	h.lag = lag
}

func (h *Host) reaches(other *Host) bool {
	return h == other || (h.side == other.side && !slices.Contains(h.shunned, other) && !slices.Contains(other.shunned, h))
}

func (n *Network) move(hosts []*Host, side int) {
	for _, h := range hosts {
		h.side = side
	}
	n.reroute()
}

func (n *Network) reroute() {
	for _, c := range n.conns {
		c.reroute()
	}
	n.changed.Broadcast()
}

// Close closes every listener and connection.
func (n *Network) Close() { n.closeAt(func(*Host) bool { return true }) }

// Reset closes a host's listeners and connections, as the end of its process would.
func (h *Host) Reset() { h.network.closeAt(func(other *Host) bool { return other == h }) }

func (n *Network) closeAt(chosen func(*Host) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, l := range n.listeners {
		if chosen(l.host) {
			l.close()
		}
	}
	for _, c := range n.conns {
		if chosen(c.host) {
			c.close()
		}
	}
}

// wake takes the lock, so that it cannot fall between a waiter's check and its wait.
func wake(waiters *sync.Cond) {
	waiters.L.Lock()
	defer waiters.L.Unlock()
	waiters.Broadcast()
}

// Dial takes a round trip, and across a cut waits until that heals or ctx ends. It is a transport.Network.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	n := h.network
	answered := time.Now().Add(2 * n.oneWay)
	defer time.AfterFunc(2*n.oneWay, func() { wake(n.changed) }).Stop()
	defer context.AfterFunc(ctx, func() { wake(n.changed) })()
	n.mu.Lock()
	defer n.mu.Unlock()
	for {
		switch l := n.listeners[address]; {
		case ctx.Err() != nil:
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
		case time.Now().Before(answered) || h.paused || (l != nil && !h.reaches(l.host)):
			n.changed.Wait()
		case l == nil || l.closed:
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
		default:
			h.lastPort++
			near, far := h.newConn(netip.AddrPortFrom(h.ip, h.lastPort)), l.host.newConn(l.address)
			near.peer, far.peer = far, near
			l.backlog = append(l.backlog, far)
			n.changed.Broadcast()
			return near, nil
		}
	}
}

// Listen takes any free "ip:port", so that a host can stand wherever a genesis says.
func (h *Host) Listen(address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	n := h.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if l := n.listeners[address]; l != nil && !l.closed {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: l.Addr(), Err: syscall.EADDRINUSE}
	}
	n.listeners[address] = &listener{host: h, address: parsed}
	return n.listeners[address], nil
}

type listener struct {
	host    *Host
	address netip.AddrPort
	backlog []*conn
	closed  bool
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }

func (l *listener) Accept() (net.Conn, error) {
	n := l.host.network
	n.mu.Lock()
	defer n.mu.Unlock()
	for len(l.backlog) == 0 {
		if l.closed {
			return nil, net.ErrClosed
		}
		n.changed.Wait()
	}
	c := l.backlog[0]
	l.backlog = l.backlog[1:]
	return c, nil
}

func (l *listener) Close() error {
	l.host.network.mu.Lock()
	defer l.host.network.mu.Unlock()
	l.close()
	return nil
}

func (l *listener) close() {
	for _, c := range l.backlog {
		c.close()
	}
	l.closed, l.backlog = true, nil
	l.host.network.changed.Broadcast()
}
