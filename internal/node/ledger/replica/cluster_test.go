package replica

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/internal/net/transport"
)

// notebook is an Application that numbers its commands and stores each one.
// A command is a verb byte and its argument.
type notebook struct {
	mu       sync.Mutex
	db       *pebble.DB
	count    uint64
	deadline time.Time
	fired    time.Time
	outage   time.Duration
	loads    int
	largest  int // the most entries in one Apply
	// failure, if set, is what Apply fails with.
	failure error
}

const (
	verbNote     = 'n'
	verbCount    = 'c' // counted but not stored
	verbKeep     = 'k'
	verbRelease  = 'r'
	verbDeadline = 'd'
)

var countKey = []byte{FirstKeyByte}

func noteKey(number uint64) []byte { return binary.BigEndian.AppendUint64([]byte{LastKeyByte}, number) }

func (b *notebook) Load(db *pebble.DB) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.db, b.count = db, 0
	b.loads++
	value, closer, err := db.Get(countKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	b.count = binary.BigEndian.Uint64(value)
	return closer.Close()
}

func (b *notebook) Apply(tx *Tx, entries []Entry) ([]any, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.failure != nil {
		return nil, b.failure
	}
	b.largest = max(b.largest, len(entries))
	results := make([]any, len(entries))
	for i, e := range entries {
		b.outage = max(b.outage, e.Outage)
		if !b.deadline.IsZero() && !e.Time.Before(b.deadline) {
			b.deadline, b.fired = time.Time{}, e.Time
		}
		if len(e.Command) == 0 {
			continue
		}
		b.count++
		results[i] = b.count
		if err := b.obey(tx, e.Command[0], e.Command[1:]); err != nil {
			return nil, err
		}
	}
	return results, tx.Set(countKey, binary.BigEndian.AppendUint64(nil, b.count), nil)
}

func (b *notebook) obey(tx *Tx, verb byte, argument []byte) error {
	switch verb {
	case verbNote:
		return tx.Set(noteKey(b.count), argument, nil)
	case verbKeep:
		return tx.KeepBlob(Hash(argument))
	case verbRelease:
		return tx.ReleaseBlob(Hash(argument))
	case verbDeadline:
		return b.deadline.UnmarshalBinary(argument)
	}
	return nil
}

func (b *notebook) Applied() {}
func (b *notebook) Unload()  {}

func (b *notebook) NextDeadline() time.Time { return locked(b, &b.deadline) }

func locked[T any](b *notebook, field *T) T {
	b.mu.Lock()
	defer b.mu.Unlock()
	return *field
}

// A process is one run of a replica, with its own server.
type process struct {
	*Replica
	book   *notebook
	cancel func()
	done   chan struct{}
	err    error
}

func (p *process) halt() error {
	p.cancel()
	<-p.done
	return p.err
}

// A cluster is real replicas on loopback, with real folders.
type cluster struct {
	t         testing.TB
	keys      []ed25519.PrivateKey
	configs   []Config
	processes []*process
	skews     []atomic.Int64

	mu    sync.Mutex
	notes map[uint64][]byte // all that was confirmed
}

func newCluster(t testing.TB, size int, adjust ...func(*Config)) *cluster {
	c := &cluster{t: t, processes: make([]*process, size), skews: make([]atomic.Int64, size), notes: map[uint64][]byte{}}
	var members []Member
	for range size {
		public, key, _ := ed25519.GenerateKey(nil)
		c.keys = append(c.keys, key)
		members = append(members, Member{Identity: public, Address: freeAddress(t)})
	}
	for i, member := range members {
		cfg := Config{
			Dir:       t.TempDir() + "/data",
			Network:   [32]byte{1},
			Members:   members,
			Identity:  member.Identity,
			Key:       c.keys[i],
			Address:   member.Address,
			NewClient: transport.Dialer{Identity: c.keys[i]}.Client,
			Logger:    slog.New(slog.DiscardHandler),
			WallClock: func() time.Time { return time.Now().Add(time.Duration(c.skews[i].Load())) },
		}
		if _, testing := t.(*testing.T); testing {
			cfg.Logger = slog.New(slog.NewTextHandler(t.Output(), nil)).With("self", i)
		}
		for _, f := range adjust {
			f(&cfg)
		}
		if err := Found(cfg); err != nil {
			t.Fatal(err)
		}
		c.configs = append(c.configs, cfg)
	}
	for i := range members {
		c.start(i)
	}
	c.check()
	return c
}

// freeAddress picks a port below the range that the system gives to outgoing
// connections, one of which could otherwise take it while its replica is down.
// On some systems that range begins at 16,000.
func freeAddress(t testing.TB) string {
	for range 1000 {
		address := fmt.Sprintf("127.0.0.1:%d", 10_000+nextPort.Add(1)%6_000)
		if listener, err := net.Listen("tcp", address); err == nil {
			listener.Close()
			return address
		}
	}
	t.Fatal("no free port")
	return ""
}

var nextPort = func() *atomic.Int64 {
	port := new(atomic.Int64)
	port.Store(time.Now().UnixMicro())
	return port
}()

func (c *cluster) start(i int) { c.processes[i] = c.launch(i, c.configs[i]) }

func (c *cluster) launch(i int, cfg Config) *process {
	c.t.Helper()
	p := &process{book: new(notebook), done: make(chan struct{})}
	cfg.Application = p.book
	listener, err := net.Listen("tcp", cfg.Address)
	if err == nil {
		p.Replica, err = Open(context.Background(), cfg)
	}
	if err != nil {
		c.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	p.cancel = cancel
	server := transport.NewServer(p.Handler(), c.keys[i])
	go server.ServeTLS(listener, "", "")
	go func() {
		defer close(p.done)
		p.err = p.Run(ctx)
		server.Close()
		listener.Close()
	}()
	c.t.Cleanup(func() { p.halt() })
	return p
}

func (c *cluster) stop(members ...int) {
	c.t.Helper()
	for _, i := range members {
		if err := c.processes[i].halt(); err != nil {
			c.t.Fatalf("replica %d: %v", i, err)
		}
		c.processes[i] = nil
	}
}

func (c *cluster) wipe(i int) {
	if err := os.RemoveAll(c.configs[i].Dir); err != nil {
		c.t.Fatal(err)
	}
}

// persist calls f until it succeeds, for far longer than a loaded machine should need.
func persist(f func() error) error {
	for deadline := time.Now().Add(60 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if err := f(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// eventually is persist for the test's own goroutine.
func (c *cluster) eventually(what string, f func() error) {
	c.t.Helper()
	if err := persist(f); err != nil {
		c.t.Fatalf("%s: %v", what, err)
	}
}

func unless(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

func (c *cluster) propose(i int, verb byte, argument []byte) (number uint64) {
	c.t.Helper()
	c.eventually("proposing", func() error {
		result, err := c.processes[i].Propose(c.t.Context(), append([]byte{verb}, argument...))
		number, _ = result.(uint64)
		return err
	})
	return number
}

// write adds notes through one replica, and remembers them as confirmed.
func (c *cluster) write(i, count, size int) {
	c.t.Helper()
	for range count {
		note := randomBytes(size)
		c.confirm(c.propose(i, verbNote, note), note)
	}
}

func (c *cluster) confirm(number uint64, note []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.notes[number] != nil {
		c.t.Errorf("two notes were confirmed as number %d", number)
	}
	c.notes[number] = note
}

// check requires every running replica to serve every confirmed note.
func (c *cluster) check() {
	c.t.Helper()
	for i, p := range c.processes {
		if p == nil {
			continue
		}
		c.eventually(fmt.Sprint("reading replica ", i), func() error {
			if err := p.Barrier(c.t.Context()); err != nil {
				return fmt.Errorf("%w (%s)", err, p.Status().Waiting)
			}
			return nil
		})
		for number, want := range c.notes {
			got, closer, err := locked(p.book, &p.book.db).Get(noteKey(number))
			if err != nil || !bytes.Equal(got, want) {
				c.t.Fatalf("replica %d has lost note %d (%v)", i, number, err)
			}
			closer.Close()
		}
	}
}

func (c *cluster) leader() (leader int) {
	c.eventually("finding the leader", func() error {
		for i, p := range c.processes {
			if p != nil && p.Status().Leader == i {
				leader = i
				return nil
			}
		}
		return errors.New("none")
	})
	return leader
}

func randomBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}
