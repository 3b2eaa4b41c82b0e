package peer

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"
)

func TestOneProcessPerIdentity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var in inbound
		first, second := io.NopCloser(strings.NewReader("")), io.NopCloser(strings.NewReader(""))
		if !in.admit("first", first) {
			t.Fatal("the first process was refused")
		}
		if in.check("second") != http.StatusLocked || in.admit("second", second) {
			t.Fatal("a second process unseated one that is running")
		}
		time.Sleep(tenure)
		if !in.admit("second", second) {
			t.Fatal("a second process could not replace one that is silent")
		}
		if in.hear(first, time.Now()) {
			t.Error("the replaced process is still heard")
		}
		in.leave(second)
		if in.check("first") != http.StatusConflict {
			t.Error("the replaced process may come back")
		}
	})
}

func TestOutboxOfAStalledPeerIsBounded(t *testing.T) {
	o := newOutbox(t.Context())
	entries := []*raftpb.Entry{{Data: make([]byte, 1<<20)}}
	for index := range uint64(1000) {
		o.add(core.Message{Raft: &raftpb.Message{Index: &index, Entries: entries}})
	}
	full := len(o.queue)
	for range 100_000 {
		o.add(core.Message{Raft: &raftpb.Message{}})
	}
	if full > bulkyLimit>>20 || len(o.queue) == full || o.bytes > outboxLimit+messageOverhead {
		t.Errorf("it took %d bulky and %d small messages, %d bytes", full, len(o.queue)-full, o.bytes)
	}
}

func TestAnOutboxHoldsOneCopyOfALongAppend(t *testing.T) {
	o := newOutbox(t.Context())
	long := core.Message{Raft: &raftpb.Message{Entries: []*raftpb.Entry{{Data: make([]byte, 1<<20)}}}}
	o.add(long)
	o.add(long)
	if _, taken := o.take(); !taken || len(o.queue) > 0 {
		t.Errorf("it had %d copies", len(o.queue)+1)
	}
	o.add(long) // the first may have been lost on its way
	if len(o.queue) == 0 {
		t.Error("it would not send them again")
	}
}

func TestAFrameOfEmptyEntriesIsRefused(t *testing.T) {
	for count, want := range map[int]error{40_000: nil, 2_000_000: errFrame} {
		chunk := &peerpb.LogChunk{Entries: slices.Repeat([]*peerpb.Entry{{}}, count)}
		for _, m := range []core.Message{
			{Raft: &raftpb.Message{Entries: slices.Repeat([]*raftpb.Entry{{}}, count)}},
			{Control: &peerpb.Control{Kind: &peerpb.Control_LogChunk{LogChunk: chunk}}},
		} {
			frame, _ := appendFrame(nil, m)
			if _, err := (&frameReader{r: bytes.NewReader(frame)}).next(); !errors.Is(err, want) {
				t.Errorf("%d entries: %v", count, err)
			}
		}
	}
}

// One peer's word once ended the process.
func TestItTakesAMajorityToSupersedeAProcess(t *testing.T) {
	n := New(t.Context(), Config{Identities: make([]ed25519.PublicKey, 5), Configured: make([]string, 5)})
	for i, member := range []int{1, 1, 2, 2, 3} {
		if got := n.supersededAt(member); got != (member == 3) {
			t.Errorf("after %d answers it is %v", i+1, got)
		}
	}
}

func FuzzFrames(f *testing.F) {
	for _, m := range []core.Message{
		{Raft: &raftpb.Message{Term: new(uint64(3)), Entries: []*raftpb.Entry{{Data: []byte("data")}}}},
		{Control: &peerpb.Control{Kind: &peerpb.Control_Ping{Ping: &peerpb.Ping{Sent: 5}}}},
		{Raft: &raftpb.Message{}, Fences: core.Fences{Sender: core.Fence{Boot: 1, Count: 2}, Receiver: core.Fence{Boot: 3, Count: 4}}},
	} {
		frame, _ := appendMessage(nil, m)
		if got, err := (&frameReader{r: bytes.NewReader(frame)}).next(); err != nil || got.Fences != m.Fences {
			f.Errorf("%v became %v (%v)", m, got, err)
		}
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := (&frameReader{r: bytes.NewReader(data)}).next()
		if err != nil {
			return
		}
		frame, _ := appendMessage(nil, m)
		again, err := (&frameReader{r: bytes.NewReader(frame)}).next()
		if err != nil || !proto.Equal(m.Raft, again.Raft) || !proto.Equal(m.Control, again.Control) || m.Fences != again.Fences {
			t.Errorf("%v became %v (%v)", m, again, err)
		}
	})
}

type answering func(*http.Request) *http.Response

func (a answering) RoundTrip(r *http.Request) (*http.Response, error) { return a(r), nil }

// The gate takes a blob that is not found for one that is no longer wanted. It must
// not hear that from a process that has started since, on an empty disk.
func TestBulkAnswersComeFromOneProcess(t *testing.T) {
	n := New(t.Context(), Config{Identities: make([]ed25519.PublicKey, 2), Configured: []string{"here:1", "there:1"}})
	answerer := "a"
	connect := func(boot uint64) {
		n.links[1].session.Store(&session{ctx: t.Context(), address: "there:1", boot: boot, bulk: &http.Client{
			Transport: answering(func(*http.Request) *http.Response {
				return &http.Response{StatusCode: http.StatusNotFound, Header: http.Header{bootHeader: {answerer}}, Body: http.NoBody}
			}),
		}})
	}
	copyWhile := func(meanwhile func()) (map[int]uint64, error) {
		return n.Throughout([]int{1}, func() error {
			meanwhile()
			if _, err := n.Do(t.Context(), 1, "GET", "blobs/00", nil); !errors.Is(err, ErrNotFound) {
				return err
			}
			return nil
		})
	}
	connect(0xa)
	if boots, err := copyWhile(func() {}); err != nil || boots[1] != 0xa {
		t.Errorf("got %v, %v", boots, err)
	}
	if _, err := copyWhile(func() { answerer = "b" }); err == nil {
		t.Error("a successor answered in its predecessor's session")
	}
	if _, err := copyWhile(func() { connect(0xb) }); err == nil {
		t.Error("a new session went unnoticed")
	}
}

func TestOnlyAnUploadThatStallsIsEnded(t *testing.T) {
	for _, pause := range []time.Duration{stallAfter - time.Second, stallAfter + time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var ended bool
			n := New(t.Context(), Config{Identities: make([]ed25519.PublicKey, 2), Configured: []string{"here:1", "there:1"}})
			n.links[1].session.Store(&session{ctx: t.Context(), address: "there:1", boot: 0xa, bulk: &http.Client{
				Transport: answering(func(r *http.Request) *http.Response {
					for range 3 {
						r.Body.Read(make([]byte, 1))
						time.Sleep(pause)
					}
					ended = r.Context().Err() != nil
					return &http.Response{StatusCode: http.StatusNotFound, Header: http.Header{bootHeader: {"a"}}, Body: http.NoBody}
				}),
			}})
			n.Do(t.Context(), 1, "POST", "blobs", strings.NewReader("abc"))
			if ended != (pause > stallAfter) {
				t.Errorf("with a byte taken every %v, ended is %v", pause, ended)
			}
		})
	}
}

func TestOnlyPlainAddressesAreKept(t *testing.T) {
	configured := []string{"a:1", "b:1", "c:1"}
	for _, bad := range []string{"", "\xff:1", "a b:1", "a\n:1", strings.Repeat("a", maxAddress) + ":1"} {
		b := newBook(Config{Configured: configured, Saved: []string{"a:1", bad, "c:1"}, Logger: slog.New(slog.DiscardHandler)})
		b.learn(2, []string{bad, bad, bad})
		if !slices.Equal(b.current(), configured) || len(b.candidates(1)) != 1 {
			t.Errorf("told of %.20q, it has %.20q", bad, b.current())
		}
	}
	b := newBook(Config{Configured: configured, Saved: []string{"a:2", "b:2", "c:2"}, Barred: []int{2}})
	if got := b.current(); !slices.Equal(got, []string{"a:1", "b:2", "c:1"}) {
		t.Errorf("with the third barred, it starts from %q", got)
	}
}
