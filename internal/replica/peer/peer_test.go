package peer

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/internal/replica/core"
	"github.com/quorumglass/quorumglass/internal/replica/peerpb"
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
	bulky := core.Message{Raft: &raftpb.Message{Entries: []*raftpb.Entry{{Data: make([]byte, 1<<20)}}}}
	for range 1000 {
		o.add(bulky)
	}
	full := len(o.queue)
	for range 100_000 {
		o.add(core.Message{Raft: &raftpb.Message{}})
	}
	if full > bulkyLimit>>20 || len(o.queue) == full || o.bytes > outboxLimit+messageOverhead {
		t.Errorf("it took %d bulky and %d small messages, %d bytes", full, len(o.queue)-full, o.bytes)
	}
}

func FuzzFrames(f *testing.F) {
	for _, m := range []core.Message{
		{Raft: &raftpb.Message{Term: new(uint64(3)), Entries: []*raftpb.Entry{{Data: []byte("data")}}}},
		{Control: &peerpb.Control{Kind: &peerpb.Control_Ping{Ping: &peerpb.Ping{Sent: 5}}}},
	} {
		frame, _ := appendFrame(nil, m)
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := (&frameReader{r: bytes.NewReader(data)}).next()
		if err != nil {
			return
		}
		frame, _ := appendFrame(nil, m)
		again, err := (&frameReader{r: bytes.NewReader(frame)}).next()
		if err != nil || !proto.Equal(m.Raft, again.Raft) || !proto.Equal(m.Control, again.Control) {
			t.Errorf("%v became %v (%v)", m, again, err)
		}
	})
}
