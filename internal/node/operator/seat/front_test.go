package seat_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func awaitingTotals(count int) (jobs []*api.Job, closes time.Time) {
	for id := range uint64(count) {
		job := record(api.Stage_STAGE_VOTING)
		makeVersion3(job, nil, false)
		job.Id, job.Edition = id+1, genesis.FifthEdition
		jobs = append(jobs, job)
	}
	return jobs, time.UnixMilli(jobs[0].ClosesMs())
}

func TestTheFrontHasEachShardsEarliestDeadlines(t *testing.T) {
	jobs, closes := awaitingTotals(1000)
	jobs[0].Spec().DecryptWindowMs++
	jobs[999].Spec().DecryptWindowMs--
	jobs[998].Requested.Shard = 1
	jobs[997].Spec().ClosesMs += time.Minute.Milliseconds() // so it has nothing to wait for yet
	farBack := new(seat.Front).Advance(jobs, closes)
	for id, want := range map[uint64]bool{1: true, 2: false, 100: false, 200: true, 997: true, 998: false, 999: false, 1000: false} {
		if farBack[id] != want {
			t.Errorf("poll %d: far back is %v", id, farBack[id])
		}
	}
}

func TestTheFrontKeepsAheadOfALineThatQuickens(t *testing.T) {
	jobs, now := awaitingTotals(5000)
	var front seat.Front
	for called := 100; called <= len(jobs); called, now = 2*called, now.Add(seat.FrontEvery) {
		if farBack := front.Advance(jobs, now); farBack[jobs[called-1].Id] {
			t.Fatalf("some of the next %d polls are far back", called)
		}
		jobs = jobs[called:]
	}
}

func TestTheFrontGetsPastPollsThatAreStuck(t *testing.T) {
	jobs, closes := awaitingTotals(300)
	var front seat.Front
	for now := closes; len(front.Advance(jobs, now)) > 0; now = now.Add(seat.FrontEvery) {
		if now.Sub(closes) > 15*time.Second {
			t.Fatal("some polls are still far back")
		}
	}
}

func inARush(farBack *bool) *seat.Seat {
	yes := func() bool { return true }
	return seat.New(seat.Config{
		Operator: []byte{1}, Secrets: func(*api.Job) seat.Secrets { return seat.Secrets{Key: true, Opening: true} },
		RoundTrip: func() time.Duration { return 0 }, Random: rand.New(rand.NewPCG(1, 0)),
		Rush: yes, MayLook: yes, LeftToBoxes: yes, FarBack: func() bool { return *farBack },
	})
}

func has(actions []seat.Action, kind seat.Kind) bool {
	return slices.ContainsFunc(actions, func(a seat.Action) bool { return a.Kind == kind })
}

func TestASeatThatIsFarBackSleepsUntilItsTurnIsNearOrItsTotalIsHinted(t *testing.T) {
	jobs, closes := awaitingTotals(1)
	for _, hinted := range []bool{false, true} {
		farBack := true
		s := inARush(&farBack)
		if actions := s.Step(seat.News{Heard: jobs[0], Proved: jobs[0]}, closes); len(actions) > 0 || !s.Wake().IsZero() {
			t.Fatalf("it does %v, and wakes at %v", actions, s.Wake())
		}
		event := seat.Event(seat.Tick{})
		if farBack = hinted; hinted {
			event = seat.News{Heard: record(api.Stage_STAGE_DECRYPTING), TotalAt: closes}
		}
		if actions := s.Step(event, closes.Add(time.Second)); !has(actions, seat.Listen) || s.Wake().IsZero() {
			t.Errorf("hinted %v: it does %v, and wakes at %v", hinted, actions, s.Wake())
		}
	}
}

func TestPreparingThatARushHasOvertakenIsDropped(t *testing.T) {
	jobs, closes := awaitingTotals(1)
	s := inARush(new(true))
	if actions := s.Step(seat.News{Heard: jobs[0], Proved: jobs[0]}, closes.Add(-10*time.Second)); !has(actions, seat.Prepare) {
		t.Fatalf("before the close it does %v", actions)
	}
	if wake := s.Wake(); !wake.Equal(closes) || !has(s.Step(seat.Tick{}, wake), seat.Cancel) {
		t.Error("it goes on preparing after the close")
	}
}
