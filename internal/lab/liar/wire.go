package liar

import (
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"
)

// What replicas send each other, as an attacker would learn it from the source.
// If that changes, the attacks stop arriving, and their findings fail.
const (
	frameRaft    = 1
	frameControl = 2
	frameHeader  = 5
	maxFrame     = 8 << 20

	// A log entry is a kind, a stamp in Unix nanoseconds, and after some more its command.
	entryStamp   = 1
	entryCommand = 26
)

// A message is one frame of a stream between replicas.
type message struct {
	raft    *raftpb.Message
	control *peerpb.Control
}

func readMessage(r io.Reader) (m message, err error) {
	var header [frameHeader]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return m, err
	}
	body := make([]byte, min(binary.BigEndian.Uint32(header[1:]), maxFrame))
	if _, err := io.ReadFull(r, body); err != nil {
		return m, err
	}
	if header[0] == frameRaft {
		m.raft = new(raftpb.Message)
		return m, proto.Unmarshal(body, m.raft)
	}
	m.control = new(peerpb.Control)
	return m, proto.Unmarshal(body, m.control)
}

// commandOf returns the command in a log entry, which shares its memory.
func commandOf(entry *raftpb.Entry) []byte { return entry.Data[min(len(entry.Data), entryCommand):] }

var errNoStream = errors.New("there is no stream to that replica")

// A tap stands in one stream. What it reads it may change or drop, and it may add.
type tap struct {
	mu  sync.Mutex
	out *io.PipeWriter
	// used is set once the receiver has been sent a message.
	used atomic.Bool
}

// newTap returns the stream as its receiver is to read it. Pass reports whether a
// message goes on, and may change it.
func newTap(stream io.Reader, pass func(message) bool) (*tap, io.ReadCloser) {
	tapped, out := io.Pipe()
	t := &tap{out: out}
	go func() {
		for {
			m, err := readMessage(stream)
			if err == nil && pass(m) {
				err = t.send(m)
			}
			if err != nil {
				out.CloseWithError(err)
				return
			}
		}
	}()
	return t, tapped
}

func (t *tap) send(m message) error {
	if t == nil {
		return errNoStream
	}
	kind, body := byte(frameRaft), proto.Message(m.raft)
	if m.raft == nil {
		kind, body = frameControl, m.control
	}
	frame, err := proto.MarshalOptions{}.MarshalAppend([]byte{kind, 0, 0, 0, 0}, body)
	if err != nil {
		return err
	}
	binary.BigEndian.PutUint32(frame[1:], uint32(len(frame)-frameHeader))
	t.mu.Lock()
	defer t.mu.Unlock()
	_, err = t.out.Write(frame)
	t.used.Store(err == nil)
	return err
}
