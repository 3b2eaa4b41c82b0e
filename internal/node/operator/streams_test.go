package operator_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/stream"
	"github.com/quorumglass/quorumglass/internal/node/gateway/members"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// pose kills the last gateway, and takes the members' streams in its place.
func (n *network) pose() *members.Hub {
	if n.hub == nil {
		gateway := n.Gateways[len(n.Gateways)-1]
		gateway.Kill()
		identity, err := keyfile.Read(filepath.Join(gateway.KeysDir, "identity.key"))
		n.check(err)
		n.hub, _ = n.listen(identity, gateway.MemberAddress)
	}
	return n.hub
}

// listen returns a hub, and how a poll would name it as its gateway.
func (n *network) listen(identity ed25519.PrivateKey, address string) (*members.Hub, *api.Gateway) {
	listener, err := net.Listen("tcp", address)
	n.check(err)
	hub := members.New(members.Config{Identity: identity})
	go hub.Serve(n.ctx, listener, nil)
	return hub, &api.Gateway{Key: keyfile.Public(identity), Url: "https://own.example.org", Address: listener.Addr().String()}
}

// ready returns a member's stream to the posing gateway, once it takes the poll's batches.
func (p *testPoll) ready(node *devnet.Node) *stream.Stream { return p.readyAt(p.pose(), node) }

func (p *testPoll) readyAt(hub *members.Hub, node *devnet.Node) (s *stream.Stream) {
	p.t.Helper()
	p.eventually(node.Name+" answered a probe", func() bool {
		var err error
		s, err = hub.Stream(ed25519.PublicKey(node.Identity))
		if err == nil {
			_, err = s.Certify(p.ctx, p.id, nil)
		}
		return err == nil
	})
	return s
}

// A stranger once chose a poll's winner by declaring bodies to its members and
// sending none. Now there is nothing to connect to.
func TestOperatorsListenOnNothing(t *testing.T) {
	n := start(t, devnet.Config{}, 2)
	n.open(2, 2, time.Hour, patience).vote(1, 1)
	for _, node := range n.Operators {
		if ports := n.listening(node); len(ports) > 0 {
			t.Errorf("%s listens on %v", node.Name, ports)
		}
	}
	if ports := n.listening(n.Gateways[0]); len(ports) != 2 {
		t.Errorf("this test sees the gateway listening on %v, so it would miss an operator's port", ports)
	}
}

func (n *network) listening(node *devnet.Node) (ports []string) {
	table, err := os.ReadFile("/proc/net/tcp")
	if err != nil {
		bugtest.Lack(n.t, "/proc/net/tcp")
	}
	table6, _ := os.ReadFile("/proc/net/tcp6")
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", node.Pid()))
	for i, file := range files {
		files[i], _ = os.Readlink(file)
	}
	for line := range strings.Lines(string(table) + string(table6)) {
		const local, state, inode, listen = 1, 3, 9, "0A"
		if f := strings.Fields(line); f[state] == listen && slices.Contains(files, "socket:["+f[inode]+"]") {
			ports = append(ports, f[local])
		}
	}
	return slices.Compact(ports)
}

// A gateway that a hostile request has named gets its own poll's members to dial
// it. It must get no further, and hold up nobody by filling its window.
func TestAPollsOwnGateway(t *testing.T) {
	n := start(t, devnet.Config{}, 2)
	honest := n.open(2, 2, time.Hour, patience)
	_, identity, _ := ed25519.GenerateKey(nil)
	hub, own := n.listen(identity, "127.0.0.1:0")
	hostile := n.open(2, 2, time.Hour, patience, own)
	s := hostile.readyAt(hub, hostile.members[0])

	_, err := s.Certify(n.ctx, honest.id, [][]byte{honest.ballot(0)})
	if api.ReasonOf(err) != api.Reason_REASON_NOT_ALLOWED {
		t.Errorf("a batch for another poll was answered with %v", err)
	}
	flood := [][]byte{hostile.ballot(0)}
	if _, err := s.Certify(n.ctx, hostile.id, flood); err != nil {
		t.Errorf("a batch for its own poll was answered with %v", err)
	}
	for range 300 {
		go func() {
			for t.Context().Err() == nil {
				s.Certify(t.Context(), hostile.id, flood)
			}
		}()
	}
	honest.vote(3, 3)
}

// After its poll a member keeps two streams, and every gateway can still give the ballots.
func TestGatewaysRelayToAMembersTwoHomes(t *testing.T) {
	n := start(t, devnet.Config{Gateways: 4}, 5)
	p := n.open(5, 5, briefly, patience)
	p.vote(2, 2)
	p.expectTally()

	hub, posing := n.pose(), n.Gateways[3]
	n.eventually("just those members had a stream whose home it is", func() bool {
		return !slices.ContainsFunc(p.members, func(node *devnet.Node) bool {
			homes := stream.Rank(node.Identity, records.Gateways(n.Genesis.Gateways, nil))[:stream.Homes]
			isHome := slices.ContainsFunc(homes, func(g *api.Gateway) bool { return bytes.Equal(g.Key, posing.Identity) })
			return hub.Connected(ed25519.PublicKey(node.Identity)) != isHome
		})
	})
	expectBallotsAt := func(gateways []*devnet.Node) {
		for _, gateway := range gateways {
			alone, err := client.New(client.Config{Genesis: n.Genesis, Gateways: []string{"http://" + gateway.Address}})
			n.check(err)
			defer alone.Close()
			for _, batch := range p.batches() {
				n.eventually(gateway.Name+" gave a batch", func() bool {
					_, err := alone.Ballots(n.ctx, p.id, batch)
					return err == nil
				})
			}
		}
	}
	// Two pieces make a batch. Leave just two members, whose first homes will differ from some gateway's.
	for _, node := range p.members[2:] {
		node.Kill()
	}
	expectBallotsAt(n.Gateways[:3])
	n.Gateways[0].Kill()
	n.Gateways[1].Kill()
	expectBallotsAt(n.Gateways[2:3])
}

// A poll's two own gateways have a member store one voter number in more batches than both together may.
func TestBugTwoOwnGatewaysCannotPassTheQuota(t *testing.T) {
	bugtest.Heavy(t)
	n := start(t, devnet.Config{}, 2)
	_, firstKey, _ := ed25519.GenerateKey(nil)
	_, secondKey, _ := ed25519.GenerateKey(nil)
	firstHub, firstGateway := n.listen(firstKey, "127.0.0.1:0")
	secondHub, secondGateway := n.listen(secondKey, "127.0.0.1:0")
	p := n.open(2, 2, time.Hour, patience, firstGateway, secondGateway)
	member := p.members[0]
	first, second := p.readyAt(firstHub, member), p.readyAt(secondHub, member)
	signs := func(s *stream.Stream, batch [][]byte) bool {
		_, err := s.Certify(n.ctx, p.id, batch)
		return err == nil
	}

	const each = 12 // docs/streams.md
	stored := 0
	for round := range 4 {
		if round > 0 {
			time.Sleep(32 * time.Second) // an idle file is closed after 30
		}
		for i := range each + 4 {
			batch := [][]byte{p.ballot(0)}
			if i%2 == 0 {
				batch = append(batch, p.ballot(1))
			}
			if signs(first, batch) {
				stored++
				signs(second, batch)
			}
		}
		info, err := os.Stat(n.files(member)[0])
		n.check(err)
		t.Logf("round %d: voter 0 is in %d stored batches, and the file has %d bytes", round+1, stored, info.Size())
	}
	if gateways := len(p.job().Requested.Gateways); stored > each*gateways {
		t.Fatalf("one gateway had voter 0 stored in %d batches; all %d of the poll's gateways may have %d", stored, gateways, each*gateways)
	}
}
