package seat_test

import (
	"errors"
	"testing"
	"time"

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

// A liar that answered for replicas that were down once drove the pause past the end of the window.
func TestRefusalsDoNotPutASeatToSleepWhileItsShareIsDue(t *testing.T) {
	s, job := newSeat(1, &seat.Secrets{Key: true}, 0, 1), record(api.Stage_STAGE_VOTING)
	closes := time.UnixMilli(job.Spec().ClosesMs)
	end := closes.Add(time.Duration(job.Spec().DecryptWindowMs) * time.Millisecond)
	began := closes.Add(-30 * time.Second)
	s.Step(seat.News{Proved: job}, began)
	var event seat.Event = seat.News{Missed: true}
	for now, last := began, closes; now.Before(end); {
		actions := s.Step(event, now)
		event = nil
		for _, action := range actions {
			if action.Kind == seat.Fetch {
				event = seat.Done{ID: action.ID, Err: errors.New("no")}
				if now.After(closes) {
					last = now
				}
			}
		}
		if event == nil {
			now, event = s.Wake(), seat.Tick{}
		}
		if now.IsZero() || now.Sub(last) > time.Second {
			t.Fatalf("it asked %v after the close, and next wakes at %v", last.Sub(closes), now.Sub(closes))
		}
	}
}
