// Package peer connects a replica to the other members over HTTP/2.
//
// Each replica keeps one stream open to each peer and sends its small messages
// down it, dropping them when the peer does not keep up. Blobs and snapshots go
// as plain requests over a second connection. Neither uses an RPC framework,
// which would copy every blob twice more.
package peer

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

// Path is the URL prefix of all that replicas ask of each other.
const Path = "/quorumglass.peer.v1/"

const (
	networkHeader   = "Quorumglass-Network"
	bootHeader      = "Quorumglass-Boot"      // random for each process
	addressesHeader = "Quorumglass-Addresses" // where the sender believes each member to be
)

// Each end of a stream gives the number of its protocol. Version 3.1 gives none, which counts as zero.
// Raise protocol when replicas come to rely on something new in each other, and leastProtocol only when
// to work beside an earlier one would be unsafe.
const (
	protocolHeader = "Quorumglass-Protocol"

	protocol, leastProtocol = 1, 0
)

// checkProtocol refuses a peer whose number is below the least.
func checkProtocol(header http.Header, least int) error {
	number, err := strconv.Atoi(cmp.Or(header.Get(protocolHeader), "0"))
	if err != nil || number < least {
		return fmt.Errorf("replicas must speak protocol %d or later, and one speaks %q; upgrade it", least, header.Get(protocolHeader))
	}
	return nil
}

// maxRequests bounds those of one peer that are being served. It is two connections' worth.
const maxRequests = 4096

var (
	// ErrSuperseded means that peers have accepted a newer process as this member.
	ErrSuperseded = errors.New("replica: another process has taken over this identity")
	// ErrUnreachable means that there is no working connection to the peer.
	ErrUnreachable = errors.New("the replica is unreachable")
)

// Config describes the members, in the order of their seats.
type Config struct {
	Network    [32]byte // the id of the era, which in the first is the network's
	Self       int
	Boot       uint64 // random for each process
	Identities []ed25519.PublicKey
	Barred     []int    // members that are neither called nor served
	Configured []string // the addresses in the settings; Self's is announced
	Saved      []string // the addresses that Save was last given, if any
	NewClient  func(peer ed25519.PublicKey) *http.Client
	Logger     *slog.Logger

	// Save is told the members' addresses whenever they change.
	Save func(addresses []string)
	// Receive is given each peer's messages. It may block to slow them down.
	Receive func(core.Message)
	// Arriving is told, now and then, that a peer's long message is still coming in.
	Arriving func(peer int)
	// Connected is told when a process of a peer accepts this one's stream.
	Connected func(peer int, boot uint64)
	// Disconnected is told when a peer's stream ends.
	Disconnected func(peer int)
}

// A Network is one replica's connections.
type Network struct {
	cfg     Config
	id      string
	boot    string
	book    *book
	links   []*link    // by member, with nil for this one
	callers []*inbound // the same
	// superseded has a bit for each peer that says it has accepted a newer process.
	superseded atomic.Uint32
	mux        *http.ServeMux
	ctx        context.Context
}

// New prepares a Network. Its handlers are cut short when ctx ends.
func New(ctx context.Context, cfg Config) *Network {
	n := &Network{
		cfg:     cfg,
		id:      hex.EncodeToString(cfg.Network[:]),
		boot:    strconv.FormatUint(cfg.Boot, 16),
		book:    newBook(cfg),
		links:   make([]*link, len(cfg.Identities)),
		callers: make([]*inbound, len(cfg.Identities)),
		mux:     http.NewServeMux(),
		ctx:     ctx,
	}
	for _, member := range n.Peers() {
		n.links[member], n.callers[member] = newLink(n, member), new(inbound)
	}
	n.Handle("POST", "stream", n.serveStream)
	n.Handle("GET", "nothing", func(http.ResponseWriter, *http.Request) {})
	return n
}

// Run keeps the streams up until New's context ends. It calls fail with
// ErrSuperseded if enough peers say that this process has been replaced.
func (n *Network) Run(fail func(error)) {
	var running sync.WaitGroup
	for _, member := range n.Peers() {
		if !n.barred(member) {
			running.Go(func() { n.links[member].run(fail) })
		}
	}
	running.Wait()
}

// supersededAt notes a peer's word that this process has been replaced, and reports
// whether to believe it. That takes more peers than can be lying.
func (n *Network) supersededAt(member int) bool {
	saying := bits.OnesCount32(n.superseded.Or(1<<member) | 1<<member)
	return saying > len(n.links)/2
}

func (n *Network) barred(member int) bool { return slices.Contains(n.cfg.Barred, member) }

// Peers lists the other members.
func (n *Network) Peers() (peers []int) {
	for member := range n.cfg.Identities {
		if member != n.cfg.Self {
			peers = append(peers, member)
		}
	}
	return peers
}

// Addresses returns the members' current addresses.
func (n *Network) Addresses() []string { return n.book.current() }

// Send queues a message, or drops it. It never blocks.
func (n *Network) Send(m core.Message) {
	if s := n.links[m.To].session.Load(); s != nil {
		s.outbox.add(m)
	}
}

// Handle adds a request that peers may make with Do.
func (n *Network) Handle(method, name string, handler http.HandlerFunc) {
	n.mux.HandleFunc(method+" "+Path+name, handler)
}

// HandleLatest is Handle for a long reply of which a peer needs one at a time. A new
// request ends that peer's last, which may be a dead process's, and waits for it to go.
func (n *Network) HandleLatest(method, name string, handler http.HandlerFunc) {
	turns := make([]struct {
		serving sync.Mutex
		end     atomic.Pointer[context.CancelFunc]
	}, len(n.links))
	n.Handle(method, name, func(w http.ResponseWriter, r *http.Request) {
		turn := &turns[n.Caller(r)]
		life, end := context.WithCancel(context.Background())
		defer end()
		if last := turn.end.Swap(&end); last != nil {
			(*last)()
		}
		turn.serving.Lock()
		defer turn.serving.Unlock()
		serveUntil(life, handler, w, r)
		if life.Err() != nil {
			panic(http.ErrAbortHandler) // half a reply must not pass for a whole one
		}
	})
}

// ServeHTTP serves the other members of this network, and nobody else.
func (n *Network) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if n.Caller(r) < 0 {
		http.Error(w, "only the network's other replicas may call here", http.StatusForbidden)
		return
	}
	if r.Header.Get(networkHeader) != n.id {
		http.Error(w, "this replica belongs to the network or era "+n.id, http.StatusMisdirectedRequest)
		return
	}
	requests := &n.callers[n.Caller(r)].requests
	defer requests.Add(-1)
	if requests.Add(1) > maxRequests {
		http.Error(w, "too many of your requests are unfinished", http.StatusServiceUnavailable)
		return
	}
	w.Header().Set(bootHeader, n.boot)
	serveUntil(n.ctx, n.mux, w, r)
}

// serveUntil cuts a handler short when life ends, whether it is waiting, reading or writing.
func serveUntil(life context.Context, handler http.Handler, w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	interrupted := make(chan struct{})
	stop := context.AfterFunc(life, func() {
		defer close(interrupted)
		cancel()
		r.Body.Close()
		http.NewResponseController(w).SetWriteDeadline(time.Unix(1, 0))
	})
	defer func() {
		if !stop() {
			<-interrupted // w must not be touched after the handler returns
		}
	}()
	handler.ServeHTTP(w, r.WithContext(ctx))
}

// Caller returns the peer that sent r, or -1.
func (n *Network) Caller(r *http.Request) int {
	proved := transport.Caller(r)
	member := slices.IndexFunc(n.cfg.Identities, func(id ed25519.PublicKey) bool { return id.Equal(proved) })
	if member == n.cfg.Self || n.barred(member) {
		return -1
	}
	return member
}

// introduce adds what both ends of a stream say about themselves.
func (n *Network) introduce(header http.Header) {
	header.Set(bootHeader, n.boot)
	header.Set(protocolHeader, strconv.Itoa(protocol))
	header[addressesHeader] = n.book.current()
}
