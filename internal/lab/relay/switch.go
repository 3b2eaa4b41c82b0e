package relay

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// dialTimeout is longer than any node waits for a connection.
const dialTimeout = 10 * time.Second

// Switch is the SOCKS server in a child process. It is exported for net/rpc.
type Switch struct {
	oneWay  time.Duration
	relayed atomic.Uint64
	cut     atomic.Pointer[cutSet]

	mu      sync.Mutex
	links   map[*link]bool
	detours map[string]map[string]string // by source, then by destination
}

type cutSet struct {
	ends     map[string]bool
	replaced chan struct{}
}

// A link is one relayed connection.
type link struct {
	source, destination string
	path                string
	drop                context.CancelFunc
}

// Path names the connections from one node to one address, for [Relay.SetCut].
func Path(name, address string) string { return name + " " + address }

func newSwitch() *Switch {
	s := &Switch{links: map[*link]bool{}, detours: map[string]map[string]string{}}
	s.cut.Store(&cutSet{replaced: make(chan struct{})})
	return s
}

// Listen starts the server.
func (s *Switch) Listen(roundTrip time.Duration, address *string) error {
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	s.oneWay, *address = roundTrip/2, listener.Addr().String()
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				// To carry on would be a fault that the history does not show.
				fmt.Fprintln(os.Stderr, "relay:", err)
				os.Exit(1)
			}
			go s.serve(conn.(*net.TCPConn))
		}
	}()
	return nil
}

// SetCut serves Relay.SetCut.
func (s *Switch) SetCut(ends []string, _ *bool) error {
	next := &cutSet{ends: map[string]bool{}, replaced: make(chan struct{})}
	for _, end := range ends {
		next.ends[end] = true
	}
	close(s.cut.Swap(next).replaced)
	return nil
}

// Diversion sends a node's connections to some addresses to others instead.
type Diversion struct {
	Source  string
	Detours map[string]string
}

// Divert serves Relay.Inspect.
func (s *Switch) Divert(d Diversion, _ *bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.detours[d.Source] != nil {
		return nil
	}
	s.detours[d.Source] = d.Detours
	for l := range s.links {
		if l.source == d.Source && d.Detours[l.destination] != "" {
			l.drop()
		}
	}
	return nil
}

// Relayed serves Relay.Relayed.
func (s *Switch) Relayed(_ bool, bytes *uint64) error {
	*bytes = s.relayed.Load()
	return nil
}

// add registers a link and returns the address to dial for it.
func (s *Switch) add(l *link) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.links[l] = true
	if detour := s.detours[l.source][l.destination]; detour != "" {
		return detour
	}
	return l.destination
}

func (s *Switch) remove(l *link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.links, l)
}

// passable waits until neither end of a link is cut off, or ctx ends.
func (s *Switch) passable(ctx context.Context, l *link) bool {
	for {
		cut := s.cut.Load()
		if !cut.ends[l.source] && !cut.ends[l.destination] && !cut.ends[l.path] {
			return true
		}
		select {
		case <-cut.replaced:
		case <-ctx.Done():
			return false
		}
	}
}

func (s *Switch) serve(near *net.TCPConn) {
	defer near.Close()
	source, destination, err := readRequest(near)
	if err != nil {
		return
	}
	ctx, drop := context.WithCancel(context.Background())
	defer drop()
	l := &link{source, destination, Path(source, destination), drop}
	address := s.add(l)
	defer s.remove(l)

	dialing, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if !s.passable(dialing, l) {
		return
	}
	time.Sleep(2 * s.oneWay) // TCP's own handshake
	far, err := (&net.Dialer{KeepAlive: -1}).DialContext(dialing, "tcp", address)
	if err != nil {
		writeReply(near, replyRefused)
		return
	}
	defer far.Close()
	if writeReply(near, replyOK) != nil {
		return
	}
	go s.pump(ctx, l, near, far.(*net.TCPConn))
	go s.pump(ctx, l, far.(*net.TCPConn), near)
	<-ctx.Done()
}
