package box

import (
	"context"
	"errors"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
)

// A workStore is the box's folder, as those who check and sign for dealings and shares see it.
type workStore struct{ o *opening }

func (o *opening) workStore() workStore { return workStore{o} }

// shareReserve is the part of the disk's reserve that shares leave free. They may take more than ciphertexts,
// since a poll that has given receipts fails without them.
const shareReserve = 1.0 / 16

// Fit refuses if the box should be sent no work of some kind.
func (w workStore) Fit(kind api.Worked_Kind) error {
	if kind == api.Worked_KIND_DEALING {
		return w.o.fitWith(w.o.store.StalledFor(kind), 1)
	}
	return w.o.fitWith(w.o.store.StalledFor(kind), shareReserve)
}

// Keep is [store.Store.KeepPieces].
func (w workStore) Keep(ctx context.Context, pieces []store.Piece, expiresMs int64) error {
	return w.o.store.KeepPieces(ctx, pieces, expiresMs)
}

// KeepTime is [store.Store.KeepTime].
func (w workStore) KeepTime() time.Duration { return w.o.store.KeepTime() }

// Read is [store.Store.ReadPiece].
func (w workStore) Read(row *api.Row) ([]byte, error) { return w.o.store.ReadPiece(row) }

// Get returns a piece from the disk, or else from the other boxes, even if there is no room to store it. It must not be changed.
func (w workStore) Get(ctx context.Context, row *api.Row) ([]byte, error) {
	data, err := w.Read(row)
	if errors.Is(err, store.ErrLacking) && !w.o.hasLeft() {
		return w.o.fetcher.pieces.get(ctx, row)
	}
	return data, err
}

// Taken reports whether a leaf that the box has read names a piece.
func (w workStore) Taken(row *api.Row) bool {
	taken, _ := w.o.store.Standing(row)
	return taken
}

// Pieces is [store.Store.Pieces].
func (w workStore) Pieces(job uint64) ([]*api.Row, error) { return w.o.store.Pieces(job) }
