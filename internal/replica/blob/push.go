package blob

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/internal/replica/peer"
)

// A push is one request with as many blobs as were waiting, each after its hash
// and its 32-bit length. The answer says that all of them are durable.
const (
	pushHeader     = sha256.Size + 4
	pushBytes      = 2 << 20
	pushesInFlight = 8
	pushRetry      = 50 * time.Millisecond
	// spareBytes bounds what waits for a peer that no Put is waiting for. The
	// peer fetches what is dropped, once it learns that the blob is kept.
	spareBytes = 64 << 20
)

// A put is a blob on its way to the peers.
type put struct {
	hash       Hash
	data       []byte
	needed     atomic.Int32 // acknowledgements to go
	replicated chan struct{}
	settled    atomic.Bool // nobody waits for it any more
}

func newPut(data []byte, needed int) *put {
	p := &put{hash: sha256.Sum256(data), data: data, replicated: make(chan struct{})}
	p.needed.Store(int32(needed))
	if needed == 0 {
		close(p.replicated)
	}
	return p
}

func (p *put) size() int { return len(p.data) + putOverhead }

// A pusher sends blobs to one peer.
type pusher struct {
	network *peer.Network
	member  int
	added   chan struct{}

	mu    sync.Mutex
	queue []*put
	bytes int
}

func newPusher(network *peer.Network, member int) *pusher {
	return &pusher{network: network, member: member, added: make(chan struct{}, 1)}
}

func (p *pusher) add(blob *put) {
	p.mu.Lock()
	p.queue = append(p.queue, blob)
	p.bytes += blob.size()
	for p.bytes > spareBytes && p.queue[0].settled.Load() {
		p.pop()
	}
	p.mu.Unlock()
	signal(p.added)
}

func (p *pusher) pop() *put {
	blob := p.queue[0]
	p.queue[0] = nil
	p.queue = p.queue[1:]
	p.bytes -= blob.size()
	return blob
}

func (p *pusher) take() (batch []*put) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for size := 0; size < pushBytes && len(p.queue) > 0; {
		blob := p.pop()
		batch = append(batch, blob)
		size += blob.size()
	}
	if len(p.queue) > 0 {
		signal(p.added)
	}
	return batch
}

// run makes one push after another. Several run at once for each peer.
func (p *pusher) run(ctx context.Context) {
	for await(ctx, p.added) == nil {
		batch := p.take()
		for len(batch) > 0 && p.push(ctx, batch) != nil {
			if sleep(ctx, pushRetry) != nil {
				return
			}
			batch = slices.DeleteFunc(batch, func(blob *put) bool { return blob.settled.Load() })
		}
	}
}

func (p *pusher) push(ctx context.Context, batch []*put) error {
	body := make(net.Buffers, 0, 2*len(batch))
	for _, blob := range batch {
		header := append(make([]byte, 0, pushHeader), blob.hash[:]...)
		body = append(body, binary.BigEndian.AppendUint32(header, uint32(len(blob.data))), blob.data)
	}
	answer, err := p.network.Do(ctx, p.member, "POST", "blobs", &body)
	if err != nil {
		return err
	}
	answer.Close()
	for _, blob := range batch {
		if blob.needed.Add(-1) == 0 {
			close(blob.replicated)
		}
	}
	return nil
}

var pushBuffers = sync.Pool{New: func() any { return new([]byte) }}

// servePush does not hash the blobs again: replicas do not lie, and TLS has
// checked the bytes.
func (s *Store) servePush(w http.ResponseWriter, r *http.Request) {
	if !s.cfg.Open() {
		http.Error(w, "at the recovery gate", http.StatusServiceUnavailable)
		return
	}
	buffer := pushBuffers.Get().(*[]byte)
	defer pushBuffers.Put(buffer)
	var durable <-chan struct{}
	for {
		hash, err := readPushed(r.Body, buffer)
		if err == io.EOF && durable != nil {
			break
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		durable = s.files.add(hash, *buffer)
	}
	if err := await(r.Context(), durable); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// readPushed returns io.EOF only between blobs.
func readPushed(r io.Reader, buffer *[]byte) (Hash, error) {
	var header [pushHeader]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return Hash{}, err
	}
	size := binary.BigEndian.Uint32(header[sha256.Size:])
	if size > MaxSize {
		return Hash{}, errors.New("the blob is too large")
	}
	*buffer = slices.Grow((*buffer)[:0], int(size))[:size]
	if _, err := io.ReadFull(r, *buffer); err != nil {
		return Hash{}, io.ErrUnexpectedEOF
	}
	return Hash(header[:]), nil
}
