package reads

import (
	"context"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/ledger/state"
	"github.com/quorumglass/quorumglass/internal/sys/cache"
)

const (
	maxSmallBlob      = 64 << 10
	smallBlobOverhead = 512
	smallBlobBudget   = 96 << 20
	blobTimeout       = 20 * time.Second
)

// Blobs keeps the small blobs in memory. An epoch key is read by every member of
// every committee that its operator is on, and an anchored share's proof by every observer.
type Blobs struct {
	life  context.Context
	state *state.State
	fetch func(context.Context, replica.Hash) ([]byte, error)
	small *cache.Cache[replica.Hash, []byte]
}

// NewBlobs returns a reader whose fetches last no longer than life.
func NewBlobs(life context.Context, s *state.State, fetch func(context.Context, replica.Hash) ([]byte, error)) *Blobs {
	return &Blobs{life: life, state: s, fetch: fetch, small: cache.New[replica.Hash, []byte](smallBlobBudget)}
}

// Read returns a blob, which must not be changed.
func (b *Blobs) Read(ctx context.Context, hash replica.Hash) ([]byte, error) {
	return b.small.Get(ctx, hash, func() ([]byte, int, error) {
		shared := hedge.OnMove(b.life, func() { hedge.Moved(ctx) }) // others may be waiting when this caller has gone
		ctx, cancel := hedge.WhileMoving(shared, blobTimeout)
		defer cancel()
		data, err := b.fetch(ctx, hash)
		if len(data) > maxSmallBlob {
			return data, cache.Unkept, err
		}
		data = slices.Clone(data) // it came in a buffer some blocks longer
		return data, cap(data) + smallBlobOverhead, err
	})
}

// Total returns a job's committed ciphertext, wherever it is kept, or nil if there is none.
func (b *Blobs) Total(ctx context.Context, record *api.Job) ([]byte, error) {
	if hash := record.Closed.GetTotalHash(); len(hash) > 0 {
		total, err := b.Read(ctx, replica.Hash(hash))
		return total, replica.Named(err)
	}
	return b.state.Total(record)
}

// Holds reports whether a blob is in memory.
func (b *Blobs) Holds(hash replica.Hash) bool {
	_, kept := b.small.Peek(hash)
	return kept
}

// Bytes is the memory that those take.
func (b *Blobs) Bytes() int { return b.small.Bytes() }

// DropIdle frees those that nobody has read for so long.
func (b *Blobs) DropIdle(idle time.Duration) { b.small.DropIdle(idle) }
