package intake

// The formats of dealings' and shares' way into the log, from edition 5.

import (
	"crypto/sha256"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

const (
	// MaxPieces is the most in one store of work, and also the most results that go with it.
	MaxPieces = 256
	// MaxTotals is the most that a box brings a replica in one call.
	MaxTotals = 64
	// WorkLag is how long work may wait at a box that is not behind, and for how long Q boxes' words show that their shard serves.
	WorkLag = 2 * time.Second

	// firstPieceSerial is above every voter number, and pieceSerials above every member's.
	firstPieceSerial, pieceSerials = 1 << 31, 1 << 8
)

// CheckWork refuses what cannot be a carrier's. The functions that hash work need it to have passed.
func CheckWork(work *api.Work) error {
	if len(work.GetPieces()) > MaxPieces || len(work.GetPublishes()) > MaxPieces {
		return malformed("work has at most %d pieces, and as many results", MaxPieces)
	}
	for i, piece := range work.GetPieces() {
		if len(piece.GetStatement()) != sha256.Size {
			return malformed("piece %d has no statement", i)
		}
	}
	return nil
}

// A WorkStore is the digest of the pieces that a carrier asks a shard's boxes to keep.
type WorkStore [sha256.Size]byte

// WorkStoreOf needs only each piece's statement, which covers the rest but for its author's signature.
func WorkStoreOf(shard uint32, pieces []*api.Work_Piece) WorkStore {
	chain := begin("work-store").numbers(uint64(shard))
	for _, piece := range pieces {
		chain.fields(piece.GetStatement())
	}
	return chain.Digest()
}

// WorkHeld is what a box signs once it has checked and synced a store's pieces.
func (s Scope) WorkHeld(store WorkStore, word *api.WorkWord) []byte {
	behind := uint64(0)
	if word.GetBehind() {
		behind = 1
	}
	return begin("work-held", s.Network[:], s.Era[:], store[:]).numbers(uint64(word.GetTimeMs()), behind).message()
}

// WorkKept is what a replica attests of a piece that must last: that it holds the attachment of the write with this id.
// A word on the bare hash could be kept until the blob was swept, and then be used with a later write.
func (s Scope) WorkKept(write []byte) []byte {
	return begin("work-kept", s.Network[:], s.Era[:], write).message()
}

// RowOfPiece names a piece's attachment in a box's store, and in a fetch. Such a row is in no bundle and no sum.
func RowOfPiece(piece *api.Worked_Piece) *api.Row {
	return &api.Row{Job: piece.GetJob(), Serial: firstPieceSerial + uint32(piece.GetKind())*pieceSerials + piece.GetMember(), Digest: piece.GetHash()}
}

// IsPiece reports whether a row with this voter number names a piece, and no ballot.
func IsPiece(serial uint32) bool { return serial >= firstPieceSerial }

// PieceOfRow undoes [RowOfPiece]. A row does not say whether its piece is lasting.
func PieceOfRow(row *api.Row) (_ *api.Worked_Piece, ok bool) {
	if !IsPiece(row.GetSerial()) {
		return nil, false
	}
	number := row.Serial - firstPieceSerial
	return &api.Worked_Piece{Job: row.Job, Kind: api.Worked_Kind(number / pieceSerials), Member: number % pieceSerials, Hash: row.Digest}, true
}
