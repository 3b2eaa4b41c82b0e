package liar

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/relay"
)

// A switchboard is the proxy of the liars' processes, the operators and the gateways.
//
// It can herd the latter: cut them off from every honest replica. A liar has
// subtler ways to be the one that they ask, but none that gains it more.
type switchboard struct {
	town    *town
	address string

	mu     sync.Mutex
	herded []devnet.Kind
	// toHonest has the open connections to honest replicas, and what kind of node made each.
	toHonest map[net.Conn]devnet.Kind
}

func (t *town) newSwitchboard(ctx context.Context) (*switchboard, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	s := &switchboard{town: t, address: listener.Addr().String(), toHonest: map[net.Conn]devnet.Kind{}}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go s.connect(conn)
		}
	}()
	return s, nil
}

func (s *switchboard) proxyFor(node *devnet.Node) string {
	return "socks5://" + node.Name + ":-@" + s.address
}

func (s *switchboard) connect(caller net.Conn) {
	defer caller.Close()
	defer s.forget(caller)
	callee, err := relay.Connect(caller, func(user, address string) (string, error) { return s.route(caller, user, address) })
	if err != nil {
		return
	}
	defer callee.Close()
	go func() {
		io.Copy(callee, caller)
		callee.Close()
	}()
	io.Copy(caller, callee)
}

func (s *switchboard) route(conn net.Conn, user, address string) (string, error) {
	nodes := s.town.Nodes()
	at := slices.IndexFunc(nodes, func(n *devnet.Node) bool { return n.Name == user })
	switch {
	case at < 0:
		return "", errors.New("no such node")
	case nodes[at].Kind == devnet.Ledger:
		return s.town.masks[nodes[at].Index].route(address)
	case !slices.ContainsFunc(s.town.honest(), func(n *devnet.Node) bool { return n.Address == address }):
		return address, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(s.herded, nodes[at].Kind) {
		return "", errors.New("herded")
	}
	s.toHonest[conn] = nodes[at].Kind
	return address, nil
}

func (s *switchboard) forget(conn net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.toHonest, conn)
}

// herd leaves these kinds of node only the liars to talk to, and frees the others.
func (s *switchboard) herd(kinds ...devnet.Kind) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.herded = kinds
	for conn, kind := range s.toHonest {
		if slices.Contains(kinds, kind) {
			conn.Close()
		}
	}
}
