package blob

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peer"
)

const (
	// hedgeAfter is how long one peer gets before the next is asked as well.
	hedgeAfter = 100 * time.Millisecond
	// copiesInFlight is for each peer. Most of them are waiting for one fsync.
	copiesInFlight = 48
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

// serveList sends the hash of every blob held, whether or not the log names it.
func (s *Store) serveList(w http.ResponseWriter, r *http.Request) {
	if err := await(r.Context(), s.files.flush()); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	for hash, at := range s.files.all() {
		if !s.files.present(at) {
			continue
		}
		if _, err := w.Write(hash[:]); err != nil {
			return
		}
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
	if _, err := io.ReadFull(body, data); err != nil {
		return nil, err
	}
	if sha256.Sum256(data) != hash {
		return nil, fmt.Errorf("%w: replica %d's copy of blob %x is damaged", peer.ErrNotFound, member+1, hash)
	}
	return data, nil
}

// fetchAny asks the peers in turn, without waiting long for a slow one.
func (s *Store) fetchAny(ctx context.Context, hash Hash) (blob []byte, err error) {
	err = hedge.Run(ctx, hedge.Call[[]byte]{
		Peers: rand.Perm(len(s.peers)), Health: s.health, Patience: hedgeAfter,
		Ask: func(ctx context.Context, i int) ([]byte, error) { return s.fetch(ctx, s.peers[i], hash) },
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

// CopyFrom makes durable here every blob that the given peers hold. They are all
// asked at once, and share the work: after a power cut the whole ledger waits for this.
func (s *Store) CopyFrom(ctx context.Context, members []int) error {
	c := &copying{Store: s}
	copies, together := errgroup.WithContext(ctx)
	for _, member := range members {
		copies.Go(func() error { return c.copyFrom(together, member) })
	}
	if err := copies.Wait(); err != nil || !c.missed.Load() {
		return err
	}
	// Another peer may have a good copy, and have passed over it. Now none can.
	for _, member := range members {
		if err := c.copyFrom(ctx, member); err != nil {
			return err
		}
	}
	return nil
}

// A copying is one call of CopyFrom.
type copying struct {
	*Store
	// claimed holds the hashes that are on their way. The peers' lists are much the
	// same, so each blob comes from whichever gets to it first, and the rest pass on.
	claimed sync.Map
	// missed is set if a blob was swept or found damaged after it was listed.
	missed atomic.Bool
}

func (c *copying) copyFrom(ctx context.Context, member int) error {
	if err := c.copyListed(ctx, member); err != nil {
		return &core.BlobsError{Member: member, Err: err}
	}
	return nil
}

func (c *copying) copyListed(ctx context.Context, member int) error {
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(copiesInFlight)
	body, err := c.cfg.Network.Do(ctx, member, "GET", "blobs", nil)
	if err != nil {
		return err
	}
	defer body.Close()
	list := bufio.NewReader(body)
	for {
		var hash Hash
		if _, err := io.ReadFull(list, hash[:]); err == io.EOF {
			return fetches.Wait()
		} else if err != nil {
			return errors.Join(fetches.Wait(), err)
		}
		if c.files.has(hash) {
			continue
		}
		if _, taken := c.claimed.LoadOrStore(hash, true); !taken {
			fetches.Go(func() error {
				defer c.claimed.Delete(hash)
				return c.copyOne(ctx, member, hash)
			})
		}
	}
}

func (c *copying) copyOne(ctx context.Context, member int, hash Hash) error {
	data, err := c.fetch(ctx, member, hash)
	if errors.Is(err, peer.ErrNotFound) {
		c.missed.Store(true)
		return nil
	}
	if err != nil {
		return err
	}
	return c.files.save(ctx, hash, data)
}
