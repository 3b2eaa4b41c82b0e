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
	"time"
)

// A push is one request with as many blobs as were waiting, each after its hash
// and its 32-bit length. The answer says that all of them are durable.
const (
	pushHeader     = sha256.Size + 4
	pushBytes      = 2 << 20
	pushesInFlight = 8
)

func (s *Store) push(ctx context.Context, member int, batch []*put) error {
	body := make(net.Buffers, 0, 2*len(batch))
	for _, blob := range batch {
		header := append(make([]byte, 0, pushHeader), blob.hash[:]...)
		body = append(body, binary.BigEndian.AppendUint32(header, uint32(len(blob.data))), blob.data)
	}
	answer, err := s.cfg.Network.Do(ctx, member, "POST", "blobs", &body)
	if err == nil {
		answer.Close()
	}
	return err
}

var pushBuffers = sync.Pool{New: func() any { return new([]byte) }}

// servePush does not hash the blobs again: replicas do not lie, and TLS has
// checked the bytes.
func (s *Store) servePush(w http.ResponseWriter, r *http.Request) {
	if !s.cfg.Open() {
		http.Error(w, "at the recovery gate", http.StatusServiceUnavailable)
		return
	}
	if err := s.savePushed(r.Context(), r.Body); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

func (s *Store) savePushed(ctx context.Context, body io.Reader) error {
	var buffers []*[]byte
	var durable <-chan struct{}
	for {
		buffer := pushBuffers.Get().(*[]byte)
		buffers = append(buffers, buffer)
		hash, err := readPushed(body, buffer)
		if err == io.EOF && durable != nil {
			break
		}
		if err != nil {
			return err
		}
		s.burst.add(time.Now(), len(*buffer))
		if durable, err = s.files.add(ctx, hash, *buffer); err != nil {
			return err
		}
	}
	if err := await(ctx, durable); err != nil {
		return err
	}
	// Only now is it certain that the disk has no more use for them.
	for _, buffer := range buffers {
		pushBuffers.Put(buffer)
	}
	return nil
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
