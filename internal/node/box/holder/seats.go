package holder

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// piecesOfASeat bounds what one member can have on the disk that the ledger has not taken.
// An honest one may need a second, since it makes a new dealing when it tries again.
const piecesOfASeat = 2

// seats remembers the pieces that the box is checking, or has a live word for. The zero value is ready.
type seats struct {
	mu    sync.Mutex
	taken map[seat][]*place
}

type seat struct {
	job    uint64
	member uint32
	kind   api.Worked_Kind
}

// A place is that of one attachment.
type place struct {
	hash  []byte
	until time.Time
	// yields says that a later piece waits for the place. Otherwise a carrier could keep a member out by renewing its old ones.
	yields bool
	finding
}

// A finding is what a proof that held has shown. It is zero until one has.
type finding struct {
	write     [32]byte
	statement []byte
	// share is nil for a dealing.
	share *api.GiveShare
}

// covers reports whether the piece, which has the same attachment, needs no check of its own.
func (f finding) covers(p *Piece) bool {
	return f.statement != nil && proto.Equal(f.share, p.Write.GetGiveShare())
}

// live returns a seat and its places. The lock must be held.
func (s *seats) live(p *Piece) (at seat, places []*place, own *place) {
	at = seat{p.Named.Job, p.Named.Member, p.Named.Kind}
	if s.taken == nil {
		s.taken = map[seat][]*place{}
	}
	places = slices.DeleteFunc(s.taken[at], (*place).lapsed)
	s.taken[at] = places
	for _, place := range places {
		if bytes.Equal(place.hash, p.Named.Hash) {
			own = place
		}
	}
	return at, places, own
}

func (p *place) lapsed() bool { return !time.Now().Before(p.until) }

// enter gives a piece a place, if it has none, and returns what has been found of its attachment.
func (s *seats) enter(p *Piece) (finding, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch at, places, own := s.live(p); {
	case own != nil && !own.yields:
		return own.finding, nil
	case own == nil && len(places) < piecesOfASeat:
		s.taken[at] = append(places, &place{hash: p.Named.Hash, until: time.Now().Add(intake.HeldLife)})
		return finding{}, nil
	case own == nil:
		places[0].yields = true
	}
	return finding{}, api.Refuse(api.Reason_REASON_OVERLOADED, "this box has lately signed for other work of member %d of poll %d", p.Named.Member, p.Named.Job)
}

// leave frees the place of a piece that was not found sound.
func (s *seats) leave(p *Piece) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, _, own := s.live(p); own != nil && own.statement == nil {
		own.until = time.Time{}
	}
}

// hold keeps the place of a checked piece for a word's life.
func (s *seats) hold(p *Piece) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at, places, own := s.live(p)
	if own == nil {
		own = &place{hash: p.Named.Hash}
		s.taken[at] = append(places, own)
	}
	own.until, own.finding = time.Now().Add(intake.HeldLife), finding{p.id, p.Work.Statement, p.Write.GetGiveShare()}
}

func (s *seats) sweep() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for at, places := range s.taken {
		if s.taken[at] = slices.DeleteFunc(places, (*place).lapsed); len(s.taken[at]) == 0 {
			delete(s.taken, at)
		}
	}
}
