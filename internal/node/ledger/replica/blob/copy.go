package blob

import (
	"bufio"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peer"
)

// copiesInFlight is for each peer. Most of them are waiting for one fsync.
const copiesInFlight = 48

// CopyFrom makes durable here every blob that the given peers list, for at least as long as any of them keeps it.
// They are all asked at once, and share the work: after a power cut the whole ledger waits for this.
func (s *Store) CopyFrom(ctx context.Context, members []int) error {
	now, applied := s.cfg.Now(), s.cfg.Applied()
	c := &copying{Store: s, applied: applied, latest: now.Add(s.cfg.Grace + s.cfg.Lifetime), claimed: map[Hash]int64{}}
	defer c.syncDates()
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

// A copying is one call of CopyFrom. Its copies take their dates from the lists. With new ones, an
// unwanted blob would outlive its other copies, and be copied back by each replica that restarts.
type copying struct {
	*Store
	// applied is the time that the log here has reached, and latest the date that its next sweep would give.
	applied, latest time.Time
	// missed is set if a blob was swept or found damaged after it was listed.
	missed atomic.Bool
	// prolonged is set if a date has been put off, which is synced only at the end.
	prolonged atomic.Bool

	mu sync.Mutex
	// claimed holds the blobs that are on their way, with their latest dates. The peers' lists are much
	// the same, so each blob comes from whichever gets to it first, and the rest pass on.
	claimed map[Hash]int64
}

func (c *copying) syncDates() {
	if c.prolonged.Load() {
		c.files.check(c.files.db.LogData(nil, pebble.Sync))
	}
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
	body, size, err := c.askList(ctx, member)
	if err != nil {
		return err
	}
	defer body.Close()
	list := bufio.NewReader(body)
	for {
		blob, err := readListed(list, size, c.latest)
		if err == io.EOF {
			return fetches.Wait()
		} else if err != nil {
			return errors.Join(fetches.Wait(), err)
		}
		if !c.prolong(blob) && c.claim(blob) {
			fetches.Go(func() error {
				defer func() { c.prolong(c.release(blob.hash)) }()
				return c.copyOne(ctx, member, blob)
			})
		}
	}
}

// prolong makes the copy here last as long as a peer's. It reports whether there is a sound one.
func (c *copying) prolong(blob listed) bool {
	at, held := c.files.lookUp(blob.hash)
	if held && !expired(blob.namedByMs, c.applied) && later(at.namedByMs, blob.namedByMs) != at.namedByMs {
		c.files.prolong(blob)
		c.prolonged.Store(true)
		at, held = c.files.lookUp(blob.hash) // a sweep may have come first
	}
	return held && c.files.sound(at)
}

// claim reports whether it falls to the caller to fetch a blob.
func (c *copying) claim(blob listed) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	date, taken := c.claimed[blob.hash]
	if taken {
		blob.namedByMs = later(blob.namedByMs, date)
	}
	c.claimed[blob.hash] = blob.namedByMs
	return !taken
}

func (c *copying) release(hash Hash) listed {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer delete(c.claimed, hash)
	return listed{hash, c.claimed[hash]}
}

func (c *copying) copyOne(ctx context.Context, member int, blob listed) error {
	data, err := c.fetch(ctx, member, blob.hash)
	if errors.Is(err, peer.ErrNotFound) {
		c.missed.Store(true)
		return nil
	}
	if err != nil {
		return err
	}
	if c.missed.Load() {
		blob.namedByMs = undated // the damaged copy may have had a later date
	}
	return c.files.save(ctx, blob.hash, data, blob.namedByMs)
}
