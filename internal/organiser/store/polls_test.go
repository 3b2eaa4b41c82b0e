package store

import (
	"database/sql"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// interrupted has something happen before each read of a single row, as another goroutine could.
type interrupted struct {
	source
	meanwhile func()
}

func (s interrupted) QueryRow(query string, args ...any) *sql.Row {
	s.meanwhile()
	return s.source.QueryRow(query, args...)
}

func TestAPollThatIsBeingDeletedIsReadWholeOrNotAtAll(t *testing.T) {
	s, roll := newCountedStore(t), &Poll{Public: Public{ID: "members", IsRoll: true}}
	roll.Standing = &rollchange.Standing{Front: roll.ID}
	if err := s.Transact(func(tx *Tables) error { return tx.Polls.Put(roll) }); err != nil {
		t.Fatal(err)
	}
	deleting := Polls{interrupted{s.db, func() {
		if err := s.Delete(roll.ID, func(*Tables, []*Poll) error { return nil }); err != nil {
			t.Fatal(err)
		}
	}}}
	if p, err := deleting.Get(roll.ID); err == nil && p.Standing == nil {
		t.Error("a standing roll's row was read without its roll")
	}
}
