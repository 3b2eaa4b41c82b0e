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

type frameReader struct {
	r      io.Reader
	buffer []byte
}

func (f *frameReader) next() (m core.Message, err error) {
	var header [frameHeader]byte
	if _, err := io.ReadFull(f.r, header[:]); err != nil {
		return m, err
	}
	size := binary.BigEndian.Uint32(header[1:])
	if size > maxFrameSize {
		return m, fmt.Errorf("%w: %d bytes", errFrame, size)
	}
	f.buffer = slices.Grow(f.buffer[:0], int(size))[:size]
	if _, err := io.ReadFull(f.r, f.buffer); err != nil {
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
	if o.bytes < bulkyLimit || size == 0 && o.bytes < outboxLimit {
		o.queue = append(o.queue, m)
		o.bytes += size + messageOverhead
	}
	o.mu.Unlock()
	sleep.Wake(o.added)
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
		o.buffer, err = appendFrame(o.buffer, m)
	}
	o.unread = o.buffer
	return err
}

func (o *outbox) Close() error {
	o.close()
	return nil
}
