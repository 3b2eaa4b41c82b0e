package seat_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
)

// begins returns when a member that has some news begins a task, if the ledger is swamped until calm.
func begins(kind seat.Kind, member int, news seat.News, now, calm time.Time) time.Time {
	s := seat.New(seat.Config{
		Operator: []byte{byte(member)}, Secrets: func(*api.Job) seat.Secrets { return seat.Secrets{Key: true, Opening: true} },
		RoundTrip: func() time.Duration { return 0 }, Swamped: func() bool { return now.Before(calm) },
		BackupDelay: 150 * time.Millisecond, Random: rand.New(rand.NewPCG(1, 0)),
	})
	for event := seat.Event(news); !slices.ContainsFunc(s.Step(event, now), func(a seat.Action) bool { return a.Kind == kind }); {
		event, now = seat.Tick{}, s.Wake()
	}
	return now
}

func TestOnlyLaterBackupsWaitForASwampedLedger(t *testing.T) {
	news := seat.News{Proved: record(api.Stage_STAGE_DECRYPTING), Heard: record(api.Stage_STAGE_PUBLISHING)}
	news.Heard.Shares = []*api.Share{{Member: 1}, {Member: 2}, {Member: 3}}
	heard := time.UnixMilli(news.Proved.Closed.TimeMs).Add(2 * time.Second)
	for i, wantMs := range []int64{0, 150, 2300} {
		if wait := begins(seat.Publish, i+1, news, heard, heard.Add(time.Hour)).Sub(heard); wait.Milliseconds() != wantMs {
			t.Errorf("member %d waited %v, and not %d ms", i+1, wait, wantMs)
		}
	}
}

func TestAShareIsPreparedOnlyOnceTheLedgerIsNotSwamped(t *testing.T) {
	job := record(api.Stage_STAGE_VOTING)
	makeVersion3(job, nil, false)
	closes := time.UnixMilli(job.ClosesMs())
	calm := closes.Add(-12 * time.Second)
	if at := begins(seat.Prepare, 1, seat.News{Heard: job, Proved: job}, start, calm); at.Before(calm) || at.After(closes) {
		t.Errorf("it began %v before the close", closes.Sub(at))
	}
}

func TestAShareIsPreparedOnlyOnceDealingsAreNotStarved(t *testing.T) {
	job := record(api.Stage_STAGE_VOTING)
	makeVersion3(job, nil, false)
	now, closes := start, time.UnixMilli(job.ClosesMs())
	calm := closes.Add(-12 * time.Second)
	s := seat.New(seat.Config{
		Operator: []byte{1}, Secrets: func(*api.Job) seat.Secrets { return seat.Secrets{Key: true, Opening: true} },
		RoundTrip: func() time.Duration { return 0 }, Starved: func() bool { return now.Before(calm) }, Random: rand.New(rand.NewPCG(1, 0)),
	})
	for event := seat.Event(seat.News{Heard: job, Proved: job}); !slices.ContainsFunc(s.Step(event, now), func(a seat.Action) bool { return a.Kind == seat.Prepare }); {
		event, now = seat.Tick{}, s.Wake()
	}
	if now.Before(calm) || now.After(closes) {
		t.Errorf("it began %v before the close", closes.Sub(now))
	}
}

func TestASpareThatCouldNotPrepareWaitsToBeCalled(t *testing.T) {
	voting, closed := record(api.Stage_STAGE_VOTING), record(api.Stage_STAGE_DECRYPTING)
	makeVersion3(voting, nil, false)
	makeVersion3(closed, nil, false)
	closes, threshold := time.UnixMilli(voting.ClosesMs()), int(voting.Spec().Threshold)
	for _, swamped := range []bool{false, true} {
		for _, member := range []int{threshold, threshold + 1} {
			s := seat.New(seat.Config{
				Operator: []byte{byte(member)}, Secrets: func(*api.Job) seat.Secrets { return seat.Secrets{Key: true, Opening: true} },
				RoundTrip: func() time.Duration { return 0 }, Swamped: func() bool { return swamped },
				SpareDelay: 250 * time.Millisecond, Random: rand.New(rand.NewPCG(1, 0)),
			})
			s.Step(seat.News{Heard: voting, Proved: voting}, closes.Add(-10*time.Second))
			actions := s.Step(seat.News{Heard: closed, Proved: closed}, closes)
			if goes := slices.ContainsFunc(actions, func(a seat.Action) bool { return a.Kind == seat.Share }); goes != (!swamped || member == threshold) {
				t.Errorf("swamped %v: member %d does %v", swamped, member, actions)
			}
		}
	}
}
