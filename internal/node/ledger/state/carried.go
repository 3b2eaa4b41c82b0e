package state

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// The dealings and shares that only boxes have are indexed, and have no references. The same bytes can be a blob too, and
// lying boxes can name one hash many times. So an entry is of one seat's piece, and says nothing of any other use of its hash.

func carriedKey(piece *api.Worked_Piece) []byte {
	return carried.key(piece.Hash, uint64(intake.RowOfPiece(piece).Serial), piece.Job)
}

func (w *writer) indexWork(leaf *api.Worked) {
	for _, piece := range leaf.Pieces {
		if !piece.Lasting {
			w.set(carriedKey(piece), nil)
		}
	}
}

func dealingsOf(record *api.Job) (pieces []*api.Worked_Piece) {
	for _, dealing := range record.GetDealings() {
		pieces = append(pieces, &api.Worked_Piece{Job: record.Id, Member: dealing.Member, Kind: api.Worked_KIND_DEALING, Hash: dealing.Hash})
	}
	return pieces
}

func sharesOf(record *api.Job) (pieces []*api.Worked_Piece) {
	for _, share := range record.GetShares() {
		pieces = append(pieces, &api.Worked_Piece{Job: record.Id, Member: share.Member, Kind: api.Worked_KIND_SHARE, Hash: share.ProofHash})
	}
	return pieces
}

// withoutCarried takes out of a job's blobs those that it never referred to.
func (w *writer) withoutCarried(record *api.Job, blobs [][32]byte) [][32]byte {
	for _, piece := range slices.Concat(dealingsOf(record), sharesOf(record)) {
		entry, err := get(w.tx, carriedKey(piece))
		if w.fail(err); entry != nil {
			at := slices.Index(blobs, [32]byte(piece.Hash))
			blobs = slices.Delete(blobs, at, at+1)
		}
	}
	return blobs
}

// DealtAtBoxes reports whether the replicas have none of a job's dealings. One that was dealing as edition 5 began has some of each kind.
func (s *State) DealtAtBoxes(record *api.Job) (bool, error) {
	for _, piece := range dealingsOf(record) {
		if entry, err := s.get(carriedKey(piece)); entry == nil {
			return false, err
		}
	}
	return true, nil
}

// Locate returns the job whose boxes have the bytes with this hash, or nil if they are a blob or a
// registry that the state names. It refuses with Gone or NotFound if they are neither.
func (s *State) Locate(hash []byte) (*api.Job, error) {
	count, err := s.get(references.key(hash))
	if err != nil || (count != nil && lastNumber(count) > 0) {
		return nil, err
	}
	ids, err := read(s, func(db pebble.Reader) (ids []uint64, err error) {
		err = scan(db, carried.key(hash), carried.key(hash, 1<<32), func(key, _ []byte) error {
			ids = append(ids, lastNumber(key))
			return nil
		})
		return ids, err
	})
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		if record, err := s.Job(id); err != nil || !s.Expired(record) {
			return record, err
		}
	}
	if count == nil && len(ids) == 0 {
		return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "the ledger names no blob %x", hash)
	}
	return nil, api.Refuse(api.Reason_REASON_GONE, "blob %x has outlived its retention", hash)
}
