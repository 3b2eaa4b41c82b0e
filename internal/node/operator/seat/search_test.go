package seat_test

import (
	"errors"
	"slices"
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

// firstShare runs a seat against a replica that answers as told, until it
// sends a share that is taken. It returns the zero time if the window ends first.
func firstShare(s *seat.Seat, now time.Time, first seat.Event, answer func(seat.Action, time.Time) seat.Done) time.Time {
	spec := record(api.Stage_STAGE_VOTING).Spec()
	end := time.UnixMilli(spec.ClosesMs + spec.DecryptWindowMs)
	for events := []seat.Event{first}; now.Before(end); {
		for _, action := range s.Step(events[0], now) {
			if action.Kind == seat.Cancel || action.Kind == seat.Check {
				continue
			}
			done := answer(action, now)
			if action.Kind == seat.Share && done.Err == nil {
				return now
			}
			done.ID = action.ID
			events = append(events, done)
		}
		if events = events[1:]; len(events) == 0 {
			if now = s.Wake(); now.IsZero() {
				break
			}
			events = append(events, seat.Tick{})
		}
	}
	return time.Time{}
}

// The seat has proof of the draw and not of the key. Its
// fetches are refused until the close, and from then on every one would be answered.
func TestRefusalsDoNotPutASeatWithNoProofOfTheKeyToSleep(t *testing.T) {
	s, closed := newSeat(1, &seat.Secrets{Key: true}, 0, 1), record(api.Stage_STAGE_DECRYPTING)
	closes := time.UnixMilli(closed.Spec().ClosesMs)
	news := seat.News{Proved: record(api.Stage_STAGE_KEYGEN), Heard: record(api.Stage_STAGE_VOTING)}
	news.Heard.Dealings = []*api.Dealing{{Member: 1}}
	shared := firstShare(s, closes.Add(-55*time.Second), news, func(action seat.Action, now time.Time) seat.Done {
		if action.Kind == seat.Fetch && now.Before(closes) {
			return seat.Done{Err: errors.New("no")}
		}
		return seat.Done{News: seat.News{Heard: closed, Proved: closed}}
	})
	if shared.IsZero() {
		t.Fatalf("the member slept through the whole window of 20s: it next wakes %v after the close", s.Wake().Sub(closes))
	}
}

// The share is refused for 13 s of the window, and for the last 7 s it would be taken.
func TestRefusalsOfItsShareDoNotPutASeatToSleep(t *testing.T) {
	s, closed := newSeat(1, &seat.Secrets{Key: true}, 0, 1), record(api.Stage_STAGE_DECRYPTING)
	closes, last := time.UnixMilli(closed.Spec().ClosesMs), time.Time{}
	news := seat.News{Heard: closed, Proved: closed}
	shared := firstShare(s, closes, news, func(action seat.Action, now time.Time) seat.Done {
		if action.Kind == seat.Share && now.Sub(closes) < 13*time.Second {
			last = now
			return seat.Done{Err: errors.New("no")}
		}
		return seat.Done{News: news}
	})
	if shared.IsZero() {
		t.Fatalf("the member last tried %v after the close, and slept through the rest of its window of 20s", last.Sub(closes))
	}
}

// As TestRefusalsDoNotPutASeatToSleepWhileItsShareIsDue, for a seat that has proof only of the draw.
func TestASeatWithNoProofOfTheKeySleepsThroughItsWindow(t *testing.T) {
	job := record(api.Stage_STAGE_KEYGEN)
	closes := time.UnixMilli(job.Spec().ClosesMs)
	end := closes.Add(time.Duration(job.Spec().DecryptWindowMs) * time.Millisecond)
	slept, tried := 0, 0
	for ahead := time.Second; ahead <= 400*time.Second; ahead += time.Second {
		s, began := newSeat(1, &seat.Secrets{Key: true}, 0, 1), closes.Add(-ahead)
		var event seat.Event = seat.News{Proved: job, Missed: true}
		asked := false
		for now := began; !now.IsZero() && now.Before(end); {
			actions := s.Step(event, now)
			event = nil
			for _, action := range actions {
				if action.Kind != seat.Cancel && action.Kind != seat.Check {
					event = seat.Done{ID: action.ID, Err: errors.New("no")}
					asked = asked || (action.Kind == seat.Fetch && now.After(closes))
				}
			}
			if event == nil {
				now, event = s.Wake(), seat.Tick{}
			}
		}
		if tried++; !asked {
			slept++
		}
	}
	if slept > 0 {
		t.Errorf("for %d of %d times at which the refusals begin, the seat asks no replica in the whole decryption window", slept, tried)
	}
}

// A liar answered every fetch of an outage in which the poll ended. The seat then kept its secret for minutes.
func TestASeatAsksAfreshWhenItsWatchReturns(t *testing.T) {
	s, job := newSeat(1, &seat.Secrets{Key: true}, 0, 1), record(api.Stage_STAGE_VOTING)
	now := time.UnixMilli(job.Spec().ClosesMs + job.Spec().DecryptWindowMs)
	refuse := func(event seat.Event, fetches int) {
		for fetches > 0 {
			actions := s.Step(event, now)
			if at := slices.IndexFunc(actions, func(a seat.Action) bool { return a.Kind == seat.Fetch }); at >= 0 {
				s.Step(seat.Done{ID: actions[at].ID, Err: errors.New("no")}, now)
				fetches--
			} else {
				now = s.Wake()
			}
			event = seat.Tick{}
		}
	}
	refuse(seat.News{Proved: job, Missed: true}, 12)
	back := now
	refuse(seat.News{Missed: true}, 3)
	if took := now.Sub(back); took > time.Second {
		t.Errorf("once its watch was back, the seat took %v to ask three replicas", took)
	}
}
