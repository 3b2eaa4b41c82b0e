package store

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

func TestAPollThatIsBeingDeletedIsReadWholeOrNotAtAll(t *testing.T) {
	s, done := newCountedStore(t), make(chan struct{})
	go func() {
		defer close(done)
		for range 50 {
			roll := &Poll{Public: Public{ID: "members", IsRoll: true}}
			roll.Standing = &rollchange.Standing{Front: roll.ID}
			err := s.Transact(func(tx *Tables) error { return tx.Polls.Put(roll) })
			if err == nil {
				err = s.Delete(roll.ID, func(*Tables, []*Poll) error { return nil })
			}
			if err != nil {
				t.Error(err)
				return
			}
		}
	}()
	halves := 0
	for {
		for _, p := range succeeds(s.Polls.All()) {
			if p.IsRoll && p.Standing == nil {
				halves++
			}
		}
		select {
		case <-done:
			if halves > 0 {
				t.Errorf("a standing roll's row was read without its roll %d times", halves)
			}
			return
		default:
		}
	}
}
