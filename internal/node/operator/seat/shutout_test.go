package seat_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// asksAReplica returns how long after the total a member turns to a swamped replica, if its boxes have been silent for so long.
func asksAReplica(member int, silence time.Duration) time.Duration {
	job := record(api.Stage_STAGE_VOTING)
	makeVersion3(job, nil, false)
	job.Edition = genesis.FifthEdition
	yes, total := func() bool { return true }, time.UnixMilli(job.ClosesMs())
	s := seat.New(seat.Config{
		Operator: []byte{byte(member)}, Secrets: func(*api.Job) seat.Secrets { return seat.Secrets{Key: true, Opening: true} },
		RoundTrip: func() time.Duration { return 0 }, Random: rand.New(rand.NewPCG(1, 0)),
		Swamped: yes, LeftToBoxes: yes, Silence: func(*api.Job) time.Duration { return silence },
	})
	s.Step(seat.News{Heard: job, Proved: job}, total)
	now := total.Add(records.HintWithin)
	event := seat.Event(seat.News{Heard: record(api.Stage_STAGE_DECRYPTING), TotalAt: total})
	for !slices.ContainsFunc(s.Step(event, now), func(a seat.Action) bool { return a.Kind == seat.Fetch }) {
		event, now = seat.Tick{}, s.Wake()
	}
	return now.Sub(total)
}

func TestASwampedLedgerIsSparedOnlyWhileTheBoxesSpeak(t *testing.T) {
	const first, spare, toSend = 1, 7, 500 * time.Millisecond
	for _, member := range []int{first, spare} {
		silent, late := asksAReplica(member, time.Minute), asksAReplica(member, time.Second)
		if silent > 5*time.Second-toSend || late <= silent {
			t.Errorf("member %d waited %v for boxes that say nothing, and %v for those that are late", member, silent, late)
		}
	}
}
