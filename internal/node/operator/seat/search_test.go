package seat_test

import (
	"errors"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
)

// Each try begins one replica further on. With three, tries that rose by three would all meet one liar.
func TestEveryReplicaGetsItsTurn(t *testing.T) {
	s := newSeat(1, &seat.Secrets{Key: true}, 0, 1)
	now, last := start, -1
	var event seat.Event = seat.News{Proved: record(api.Stage_STAGE_VOTING), Missed: true}
	for last < 200 {
		actions := s.Step(event, now)
		event = nil
		for _, action := range actions {
			if action.Kind != seat.Fetch {
				continue
			}
			if last >= 0 && action.Try != last+1 {
				t.Fatalf("try %d follows try %d", action.Try, last)
			}
			last, event = action.Try, seat.Done{ID: action.ID, Err: errors.New("no")}
		}
		if event == nil {
			now, event = s.Wake(), seat.Tick{}
		}
		if now.IsZero() {
			t.Fatal("it has given up")
		}
	}
}
