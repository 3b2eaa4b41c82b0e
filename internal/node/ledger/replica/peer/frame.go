package peer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A stream is a run of frames: a kind, a 32-bit length and a protobuf message.
const (
	frameRaft = 1 + iota
	frameControl

	frameHeader  = 5
	maxFrameSize = 8 << 20
	// maxDecoded bounds the memory of a frame's lists. The longest that a replica sends is its MiB of ticks.
	maxDecoded = 8 << 20
)

var errFrame = errors.New("malformed frame")

// appendMessage puts a message's fences, if it has any, in a frame before its own.
func appendMessage(buffer []byte, m core.Message) (_ []byte, err error) {
	if m.Fences != (core.Fences{}) {
		fences := &peerpb.Fences{Sender: fenceToWire(m.Fences.Sender), Receiver: fenceToWire(m.Fences.Receiver)}
		control := &peerpb.Control{Kind: &peerpb.Control_Fences{Fences: fences}}
		if buffer, err = appendFrame(buffer, core.Message{Control: control}); err != nil {
			return nil, err
		}
	}
	return appendFrame(buffer, m)
}

func fenceToWire(f core.Fence) *peerpb.Fence { return &peerpb.Fence{Boot: f.Boot, Count: f.Count} }

func fenceFromWire(f *peerpb.Fence) core.Fence {
	return core.Fence{Boot: f.GetBoot(), Count: f.GetCount()}
}

func appendFrame(buffer []byte, m core.Message) ([]byte, error) {
	kind, body := byte(frameRaft), proto.Message(m.Raft)
	if m.Raft == nil {
		kind, body = frameControl, m.Control
	}
	start := len(buffer)
	buffer, err := proto.MarshalOptions{}.MarshalAppend(append(buffer, kind, 0, 0, 0, 0), body)
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(buffer[start+1:], uint32(len(buffer)-start-frameHeader))
	return buffer, nil
}

// framePiece is how much of a long frame counts as progress.
const framePiece = 16 << 10

type frameReader struct {
	r      io.Reader
	buffer []byte
	// midway, if set, is called after each piece of a frame but its last. An error ends the reading.
	midway func() error
}

func (f *frameReader) next() (core.Message, error) {
	m, err := f.frame()
	for err == nil && m.Control.GetFences() != nil {
		fences := m.Control.GetFences()
		m, err = f.frame()
		m.Fences = core.Fences{Sender: fenceFromWire(fences.GetSender()), Receiver: fenceFromWire(fences.GetReceiver())}
	}
	return m, err
}

func (f *frameReader) frame() (m core.Message, err error) {
	var header [frameHeader]byte
	if _, err := io.ReadFull(f.r, header[:]); err != nil {
		return m, err
	}
	size := binary.BigEndian.Uint32(header[1:])
	if size > maxFrameSize {
		return m, fmt.Errorf("%w: %d bytes", errFrame, size)
	}
	f.buffer = slices.Grow(f.buffer[:0], int(size))[:size]
	if err := f.fill(); err != nil {
		return m, err
	}
	switch header[0] {
	case frameRaft:
		m.Raft = new(raftpb.Message)
		return m, unmarshal(f.buffer, m.Raft)
	case frameControl:
		m.Control = new(peerpb.Control)
		return m, unmarshal(f.buffer, m.Control)
	}
	return m, fmt.Errorf("%w: kind %d", errFrame, header[0])
}

func (f *frameReader) fill() error {
	rest := f.buffer
	for ; f.midway != nil && len(rest) > framePiece; rest = rest[framePiece:] {
		if _, err := io.ReadFull(f.r, rest[:framePiece]); err != nil {
			return err
		}
		if err := f.midway(); err != nil {
			return err
		}
	}
	_, err := io.ReadFull(f.r, rest)
	return err
}

func unmarshal(data []byte, m proto.Message) error {
	if err := wire.UnmarshalWithin(data, m, maxDecoded); err != nil {
		return fmt.Errorf("%w: %w", errFrame, err)
	}
	return nil
}

const (
	// An outbox drops messages with a payload when it holds bulkyLimit bytes,
	// which leaves room for heartbeats and votes.
	bulkyLimit      = 32 << 20
	outboxLimit     = 36 << 20
	messageOverhead = 256
	// encodeBytes is how much is encoded for one write.
	encodeBytes = 256 << 10
)

// An outbox is a stream's request body. Messages are encoded as it is read,
// which keeps that work off the consensus goroutine.
type outbox struct {
	ctx   context.Context
	close context.CancelFunc
	added chan struct{}

	mu    sync.Mutex
	queue []core.Message
	bytes int

	buffer, unread []byte
}

func newOutbox(ctx context.Context) *outbox {
	o := &outbox{added: make(chan struct{}, 1)}
	o.ctx, o.close = context.WithCancel(ctx)
	return o
}

func payloadSize(m core.Message) int {
	size := len(m.Control.GetProposal().GetCommand()) + len(m.Control.GetNote().GetData())
	for _, e := range m.Raft.GetEntries() {
		size += len(e.Data)
	}
	for _, e := range m.Control.GetLogChunk().GetEntries() {
		size += len(e.Data)
	}
	return size
}

func (o *outbox) add(m core.Message) {
	size := payloadSize(m)
	o.mu.Lock()
	hasRoom := o.bytes < bulkyLimit || (size == 0 && o.bytes < outboxLimit)
	if hasRoom && (size < encodeBytes || !o.holdsCopyOf(m.Raft)) {
		o.queue = append(o.queue, m)
		o.bytes += size + messageOverhead
	}
	o.mu.Unlock()
	sleep.Wake(o.added)
}

// holdsCopyOf reports whether the same entries are waiting already. Raft repeats them for each heartbeat
// that a follower answers before it has them, and one that wakes up answers many at once.
func (o *outbox) holdsCopyOf(m *raftpb.Message) bool {
	return m != nil && slices.ContainsFunc(o.queue, func(waiting core.Message) bool {
		w := waiting.Raft
		return w.GetTerm() == m.GetTerm() && w.GetIndex() == m.GetIndex() && len(w.GetEntries()) == len(m.Entries)
	})
}

func (o *outbox) take() (m core.Message, ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.queue) == 0 {
		return m, false
	}
	m, o.queue[0] = o.queue[0], core.Message{}
	o.queue = o.queue[1:]
	o.bytes -= payloadSize(m) + messageOverhead
	return m, true
}

func (o *outbox) Read(p []byte) (n int, err error) {
	for len(o.unread) == 0 {
		if err := o.encode(); err != nil {
			return 0, err
		}
		if len(o.unread) > 0 {
			break
		}
		select {
		case <-o.added:
		case <-o.ctx.Done():
			return 0, o.ctx.Err()
		}
	}
	n = copy(p, o.unread)
	o.unread = o.unread[n:]
	return n, nil
}

func (o *outbox) encode() (err error) {
	o.buffer = o.buffer[:0]
	for err == nil && len(o.buffer) < encodeBytes {
		m, ok := o.take()
		if !ok {
			break
		}
		o.buffer, err = appendMessage(o.buffer, m)
	}
	o.unread = o.buffer
	return err
}

func (o *outbox) Close() error {
	o.close()
	return nil
}
