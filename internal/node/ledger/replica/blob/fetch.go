package blob

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peer"
)

const (
	// hedgeAfter is how long one peer gets before the next is asked as well, if somebody waits for the blob.
	hedgeAfter = 100 * time.Millisecond
	// repairPatience takes its place in the background, where second copies would only fill a thin link.
	repairPatience = 5 * time.Second
	// mostPatiences bounds for how long a peer that trickles is counted on.
	mostPatiences = 6
)

func hexOf(hash Hash) string { return hex.EncodeToString(hash[:]) }

func (s *Store) serveBlob(w http.ResponseWriter, r *http.Request) {
	hash, err := hex.DecodeString(r.PathValue("hash"))
	if err != nil || len(hash) != sha256.Size {
		http.Error(w, "not a SHA-256 hash", http.StatusBadRequest)
		return
	}
	at, _ := s.files.lookUp(Hash(hash))
	serving, size := s.shares[s.cfg.Network.Caller(r)].serving, int64(span(at.size))
	if err := serving.Acquire(r.Context(), size); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	defer serving.Release(size)
	data, err := s.readLocal(Hash(hash))
	switch {
	case errors.Is(err, errBusy):
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	case err != nil:
		http.NotFound(w, r)
	default:
		w.Header().Set("Content-Length", strconv.Itoa(len(data)))
		w.Write(data)
	}
}

func (s *Store) fetch(ctx context.Context, member int, hash Hash) ([]byte, error) {
	body, err := s.cfg.Network.Do(ctx, member, "GET", "blobs/"+hexOf(hash), nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	if body.Size < 0 || body.Size > MaxSize {
		return nil, fmt.Errorf("replica %d offered a blob of %d bytes", member+1, body.Size)
	}
	data := make([]byte, body.Size)
	if _, err := io.ReadFull(hedge.Moving(ctx, body), data); err != nil {
		return nil, err
	}
	if sha256.Sum256(data) != hash {
		return nil, fmt.Errorf("%w: replica %d's copy of blob %x is damaged", peer.ErrNotFound, member+1, hash)
	}
	return data, nil
}

// fetchAny asks the peers in turn. Each gets its patience again at a stride of any blob, since this one may wait behind it.
func (s *Store) fetchAny(ctx context.Context, hash Hash, patience time.Duration) (blob []byte, err error) {
	noted := time.Now()
	last := noted.Add(mostPatiences * patience)
	err = hedge.Run(ctx, hedge.Call[[]byte]{
		Peers: rand.Perm(len(s.peers)), Health: s.health, Patience: patience,
		Vouched: func(i int) time.Time {
			moved := s.health.MovedAt(i)
			if moved.After(noted) {
				noted = moved
				hedge.Moved(ctx) // so that the caller waits too
			}
			return slices.MinFunc([]time.Time{moved.Add(patience), last}, time.Time.Compare)
		},
		Ask: func(ctx context.Context, i int) ([]byte, error) {
			return s.fetch(hedge.OnMove(ctx, func() { s.health.Moved(i) }), s.peers[i], hash)
		},
		Weigh: func(_ int, data []byte, err error) hedge.Verdict {
			if err != nil {
				return hedge.Drop
			}
			blob = data
			return hedge.Done
		},
	})
	switch {
	case err == nil:
		return blob, nil
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	}
	return nil, ErrNotFound
}
