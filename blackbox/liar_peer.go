//go:build linux

package main

import (
	"bufio"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"regexp"
	"slices"
	"sync"
	"syscall"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// In a run with "lie" faults, replicas reach each other through proxies that have their keys (socks.go). Those pass all on, until a replica
// is to lie: they then rewrite the frames of its streams. A frame is a kind, a length in four bytes, and a message of raft's or of peer.proto.

const (
	peersPort = ":27405"
	raftFrame = 1
	// An entry is a kind, a stamp in milliseconds, 17 bytes that say who proposed it, and a command.
	stampAt, commandAt = 1, 26
	// The victim of this lie has just lost its disk. All that it copies from the liar is spoilt, as is every blob that the liar sends anybody.
	misleads = "misleads a newcomer"
)

// A deceit is one way of lying. Some single out a victim, and all leave the other honest replicas with one log.
type deceit struct {
	name   string
	victim *node

	mu       sync.Mutex
	commands [][]byte          // entries that it has seen
	forged   map[uint64][]byte // by index, so that it keeps to its story
	notes    [][]byte
}

var (
	leadersLies   = []string{"forks one", "forks all", "stamps early", "starves one", "garbles raft", "garbles notes", misleads}
	followersLies = []string{"garbles raft", "garbles notes", "boasts", misleads}
	astray        = regexp.MustCompile(`does not extend|is not the one by which|another log|another state|has signed for|contradicts`)
)

// lieToPeers excuses lateness at every replica, as docs/promises.md does, until the keepers have done what the runbook says.
func lieToPeers(s *strike, n *node) (heal func()) {
	order := s.leaderFirst()
	honest := slices.DeleteFunc(slices.Clone(order), func(m *node) bool { return m == n })
	d := &deceit{name: pick(s.rng, followersLies...), victim: honest[len(honest)-1], forged: map[uint64][]byte{}}
	if order[0] == n {
		d.name = leadersLies[(*seed+s.leadersLied.Add(1))%uint64(len(leadersLies))]
	}
	s.record(func() { s.Detail = fmt.Sprintf(" (%s %s; victim %s)", n.name, d.name, d.victim.name) })
	s.count("a replica that " + d.name)
	var spans []*Span
	for _, m := range s.replicas() {
		spans = append(spans, s.begin(m.name, "doubt"))
	}
	s.peerLiedUntil.Store(forever)
	n.deceit.Store(d)
	if d.name == misleads {
		wipe(s, d.victim)()
	}
	return func() {
		n.kill(syscall.SIGKILL)
		n.deceit.Store(nil)
		s.mend(honest, n)
		if n.pid() == 0 {
			n.startAfresh()
		}
		ready([]*node{n}, 30_000)
		s.peerLiedUntil.Store(now())
		s.end(spans...)
	}
}

// mend follows "A replica that has gone astray", once the liar has been stopped. If too few are left to serve, that takes a reset.
func (s *strike) mend(honest []*node, liar *node) {
	nap(1500)
	for until := now() + 20_000; ready(honest, 200) != nil && now() < until; {
		at := slices.IndexFunc(honest, func(m *node) bool { return astray.MatchString(m.readyz()) })
		if at < 0 {
			continue
		}
		others := slices.Delete(slices.Clone(honest), at, at+1)
		if len(others) < s.Signers {
			honest[at].kill(syscall.SIGKILL)
			os.Remove(honest[at].path("keys/floor")) // the keepers know who lied, so they need no loss
			s.resetWithout(liar, others[0], honest)
			break
		}
		if ready(others, 5000) == nil {
			s.count("replicas that a liar led astray")
			honest[at].startAfresh()
		}
	}
	if m := ready(honest, 1000); m != nil {
		s.alarm("P41: %s is not ready, though %s%s was stopped and the runbook followed: %s", m.name, s.Name, s.Detail, m.readyz())
	}
}

// resetWithout bars the liar for a reset, and then lifts the bar, one replica at a time.
func (s *strike) resetWithout(liar, copy *node, honest []*node) {
	s.count("resets after a liar")
	each(honest, 8, func(m *node) { m.kill(syscall.SIGKILL) })
	s.applyReset(s.planReset(copy, honest), honest)
	startWithout(liar, honest)
	liar.startAfresh()
	liftBars(honest)
}

func (n *node) startAfresh() {
	span := n.begin(n.name, "disk")
	n.kill(syscall.SIGKILL)
	os.RemoveAll(n.path("data"))
	os.Remove(n.path("keys/floor"))
	n.start()
	n.end(span)
}

// servePeers passes on to a replica what the others send it.
func (n *node) servePeers() {
	l := newLiar(n)
	n.impersonate(peersPort, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		key := hex.EncodeToString(r.TLS.PeerCertificates[0].PublicKey.(ed25519.PublicKey))
		sender, proxy := n.replicas()[slices.IndexFunc(n.replicas(), func(m *node) bool { return m.key == key })], n.proxy(l.transport(r))
		if path.Base(r.URL.Path) == "stream" {
			r.Body = &frames{from: sender, to: n, Closer: r.Body, stream: bufio.NewReader(r.Body)}
		} else {
			r.Body = bulk{r.Body, sender}
			proxy.ModifyResponse = func(reply *http.Response) error { reply.Body = bulk{reply.Body, n}; return nil }
		}
		proxy.ServeHTTP(w, r)
	}))
}

// bulk is a blob, a snapshot or a list, as its sender would have it read.
type bulk struct {
	io.ReadCloser
	from *node
}

func (b bulk) Read(p []byte) (int, error) {
	size, err := b.ReadCloser.Read(p)
	if d := b.from.deceit.Load(); d != nil && d.name == misleads && size > 0 && rand.IntN(2) == 0 {
		p[rand.IntN(size)] ^= 1
	}
	return size, err
}

// frames is a stream as its sender would have it read.
type frames struct {
	io.Closer
	from, to *node
	stream   *bufio.Reader
	unread   []byte
}

func (f *frames) Read(p []byte) (int, error) {
	for len(f.unread) == 0 || (f.stream.Buffered() > 0 && len(f.unread) < len(p)) {
		kind, message, err := nextFrame(f.stream)
		if err != nil {
			return 0, err
		}
		if d := f.from.deceit.Load(); d != nil {
			message = d.tell(f.to, kind, message)
		}
		if message != nil {
			f.unread = append(append(f.unread, kind), framed(message)[1:]...)
		}
	}
	size := copy(p, f.unread)
	f.unread = f.unread[size:]
	return size, nil
}

// tell returns what a peer is sent in place of a message, or nil.
func (d *deceit) tell(to *node, kind byte, message []byte) []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	if kind != raftFrame {
		return d.control(to, message)
	}
	m := new(raftpb.Message)
	must(0, proto.Unmarshal(message, m))
	switch {
	case d.name == "starves one" && to == d.victim && m.GetType() == raftpb.MessageType_MsgApp:
		return nil
	case d.name == "boasts" && m.GetType() == raftpb.MessageType_MsgAppResp: // of entries that it does not have
		m.Index, m.Reject = proto.Uint64(m.GetIndex()+rand.Uint64N(4)), nil
	case d.name == "garbles raft" && to == d.victim && rand.IntN(10) == 0:
		return garbled(message)
	case d.name == "forks all", d.name == "stamps early", d.name == "forks one" && to == d.victim:
		for _, e := range m.Entries {
			if d.forged[e.GetIndex()] == nil {
				d.forged[e.GetIndex()] = d.forge(e.Data)
			}
			e.Data = d.forged[e.GetIndex()]
		}
	}
	return must(proto.Marshal(m))
}

// forge stamps an entry early, or now and then gives it a command that was garbled, an earlier one's, or none that can be read.
func (d *deceit) forge(entry []byte) []byte {
	entry = slices.Clone(entry)
	switch {
	case len(entry) >= commandAt && d.name == "stamps early":
		binary.BigEndian.PutUint64(entry[stampAt:], binary.BigEndian.Uint64(entry[stampAt:])-3000)
	case len(entry) > commandAt && d.name != "stamps early":
		command := entry[commandAt:]
		d.commands = append(d.commands, command)
		return slices.Concat(entry[:commandAt], anyOf(command, command, command, garbled(command), anyOf(d.commands...), command[1:]))
	}
	return entry
}

// control garbles, repeats and drops signatures, parts of beacons, lapses, clock readings, statuses, proposals and copies of the log.
func (d *deceit) control(to *node, message []byte) []byte {
	if d.name != "garbles notes" && (d.name != misleads || to != d.victim) {
		return message
	}
	d.notes = append(d.notes, message)
	return anyOf(message, garbled(message), garbled(message), anyOf(d.notes...), nil)
}

// garbled changes one field of an encoded message, at any depth, without knowing its type.
func garbled(message []byte) []byte {
	var fields [][]byte
	for rest := message; len(rest) > 0; {
		_, _, size := protowire.ConsumeField(rest)
		if size < 0 { // these are plain bytes
			flipped := slices.Clone(message)
			flipped[rand.IntN(len(flipped))] ^= 1
			return flipped
		}
		fields, rest = append(fields, rest[:size]), rest[size:]
	}
	if len(fields) == 0 {
		return message
	}
	at := rand.IntN(len(fields))
	number, kind, size := protowire.ConsumeTag(fields[at])
	value := fields[at][size:]
	fields[at] = protowire.AppendTag(nil, number, kind)
	switch kind {
	case protowire.VarintType:
		v, _ := protowire.ConsumeVarint(value)
		fields[at] = protowire.AppendVarint(fields[at], anyOf(v+1, v-1, v+20, v*1000, 0))
	case protowire.BytesType:
		v, _ := protowire.ConsumeBytes(value)
		fields[at] = protowire.AppendBytes(fields[at], garbled(v))
	default:
		fields[at] = nil
	}
	return slices.Concat(fields...)
}
