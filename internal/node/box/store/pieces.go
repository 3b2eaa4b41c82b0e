package store

// A piece is a dealing or a share. It is kept as a ballot that is in no poll's rows, under [intake.RowOfPiece].
// A label has the place of the bare ballot, and the piece that of the proof:
//
//	pieceMark ‖ the row ‖ the piece's size
//
// So a piece too names itself by its hash, and can be found when a header before it is damaged.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

const (
	pieceMark = "qg piece"
	labelSize = len(pieceMark) + intake.RowSize + 4
)

// A Piece has a Row from [intake.RowOfPiece], whose digest its caller has found to be that of the Data.
type Piece struct {
	Row  *api.Row
	Data []byte
}

func (p Piece) asBallot() Ballot {
	label := intake.AppendRow(append(make([]byte, 0, labelSize), pieceMark...), p.Row)
	return Ballot{p.Row, [][]byte{binary.BigEndian.AppendUint32(label, uint32(len(p.Data)))}, p.Data}
}

// leadingPiece returns the labelled piece with which some bytes begin, if they do.
func leadingPiece(data []byte) (_ Ballot, ok bool) {
	if len(data) < labelSize || string(data[:len(pieceMark)]) != pieceMark {
		return Ballot{}, false
	}
	k, size, rest := key(data[len(pieceMark):]), int64(binary.BigEndian.Uint32(data[labelSize-4:])), data[labelSize:]
	if !k.isPiece() || size > int64(len(rest)) {
		return Ballot{}, false
	}
	piece := Piece{k.row(), rest[:size]}
	return piece.asBallot(), sha256.Sum256(piece.Data) == [sha256.Size]byte(piece.Row.Digest)
}

func kindOf(row *api.Row) api.Worked_Kind {
	piece, _ := intake.PieceOfRow(row)
	return piece.GetKind()
}

func (s *Store) appenderOf(kind api.Worked_Kind) *appender {
	if kind == api.Worked_KIND_DEALING {
		return s.dealings
	}
	return s.shares
}

// StalledFor is [Store.Stalled] for a kind of piece.
func (s *Store) StalledFor(kind api.Worked_Kind) time.Duration { return s.appenderOf(kind).stalled() }

// KeepPieces returns nil once some pieces of one kind, and their expiry, are synced. One that the store has is not
// written again, and needs no Data. If one has none and is not there, whole and sound, the error is [ErrLacking].
func (s *Store) KeepPieces(ctx context.Context, pieces []Piece, expiresMs int64) error {
	if len(pieces) == 0 {
		return nil
	}
	records := make([]record, len(pieces))
	for i, piece := range pieces {
		switch {
		case s.Renew(piece.Row, Source{}, expiresMs):
			records[i] = newRecord(Ballot{Row: piece.Row}, promise{ExpiresMs: expiresMs})
		case len(piece.Data) > 0:
			records[i] = newRecord(piece.asBallot(), promise{ExpiresMs: expiresMs})
		default:
			return cmp.Or(s.Err(), s.Unwritable(), ErrLacking)
		}
	}
	return s.appenderOf(kindOf(pieces[0].Row)).append(ctx, records)
}

// FillPiece adds one that was lacking.
func (s *Store) FillPiece(ctx context.Context, piece Piece) error {
	return s.Fill(ctx, []Ballot{piece.asBallot()})
}

// ReadPiece returns one that is stored, whether or not the log has taken it, or [ErrLacking].
func (s *Store) ReadPiece(row *api.Row) ([]byte, error) {
	_, data, err := s.Read(row, true)
	return data, err
}

// TakeWork notes the pieces of a leaf of this shard, which comes before any milestone that they bring about.
func (n News) TakeWork(leaf uint64, holders uint32, pieces []*api.Worked_Piece) {
	for _, piece := range pieces {
		if _, open := n.c.s.polls[piece.Job]; !open {
			n.put(piece.Job, Poll{}) // as for a row: only a poll that is listed is ever released
		}
		n.c.takePiece(intake.RowOfPiece(piece), leaf, holders)
	}
}

// takePiece is for an open poll. Every box needs its dealings, and only the holders need a share.
func (c *change) takePiece(row *api.Row, leaf uint64, holders uint32) {
	c.take(keyOf(row), leaf, holders, kindOf(row) == api.Worked_KIND_DEALING)
}

// Pieces lists those that the log has taken for a poll: the dealings and then the shares, each by member.
// Once the poll is final, it comes to list only those that this box owes.
func (s *Store) Pieces(job uint64) (pieces []*api.Row, _ error) {
	first := keyOf(intake.RowOfPiece(&api.Worked_Piece{Job: job}))
	for k, value := range s.scan(numbered(tableEntries, job), first.in(tableEntries)) {
		var e entry
		if s.check(decode(value, &e)); e.Taken {
			pieces = append(pieces, keyIn(k).row())
		}
	}
	return pieces, s.Err()
}

// LacksDealings reports whether [Store.LackingDealings] may have any.
func (s *Store) LacksDealings() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.lackingDealings) > 0
}

// LackingDealings returns all that the open polls lack, the oldest poll's first.
func (s *Store) LackingDealings() (wants []Want) {
	s.mu.Lock()
	for k, holders := range s.lackingDealings {
		if _, open := s.polls[k.job()]; open {
			wants = append(wants, Want{k.row(), uint32(holders)})
		}
	}
	s.mu.Unlock()
	slices.SortFunc(wants, func(a, b Want) int {
		return cmp.Or(cmp.Compare(a.Row.Job, b.Row.Job), bytes.Compare(a.Row.Digest, b.Row.Digest))
	})
	return wants
}

// Holders returns those that the log names for a ballot or a piece, as in [api.Bundled], or zero.
func (s *Store) Holders(row *api.Row) uint32 { return uint32(s.entry(keyOf(row)).Holders) }
