package seat_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A sharer is a real seat, and how far its share has come.
type sharer struct {
	*seat.Seat
	task int // of the share that it is making, or zero
	done float64
}

func (m *sharer) step(event seat.Event, now time.Time) {
	for _, action := range m.Step(event, now) {
		switch {
		case action.Kind == seat.Share:
			m.task, m.done = action.ID, 0
		case action.Kind == seat.Cancel && action.ID == m.task:
			m.task = 0
		}
	}
}

func seatInRush(member int) *seat.Seat {
	return seat.New(seat.Config{
		Operator:   []byte{byte(member)},
		Secrets:    func(*api.Job) seat.Secrets { return seat.Secrets{Key: true} },
		RoundTrip:  func() time.Duration { return 0 },
		SpareDelay: 250 * time.Millisecond, BackupDelay: 150 * time.Millisecond,
		Rush:   func() bool { return true },
		Random: rand.New(rand.NewPCG(1, 0)),
	})
}

// 300 polls with no anchors are sealed together at close + G. Their members share processors that
// can make half as many shares again as all the polls need. The ledger costs nothing, and calls no spare.
func TestBugPollsSealedTogetherAreDecryptedIfProcessorsSuffice(t *testing.T) {
	const polls, tick = 300, 10 * time.Millisecond
	spec := record(api.Stage_STAGE_DECRYPTING).Spec()
	sealed, deadline := time.UnixMilli(records.SealsBy(spec)), time.UnixMilli(spec.ClosesMs+spec.DecryptWindowMs)
	sharesPerTick := 1.5 * float64(polls*spec.Threshold) / float64(deadline.Sub(sealed)/tick)

	open, shares := map[uint64][]*sharer{}, map[uint64]uint32{}
	for id := uint64(1); id <= polls; id++ {
		job := record(api.Stage_STAGE_DECRYPTING)
		job.Id, job.Closed.TimeMs = id, sealed.UnixMilli()
		for member := 1; member <= int(spec.Committee); member++ {
			m := &sharer{Seat: seatInRush(member)}
			m.step(seat.News{Heard: job, Proved: job}, sealed)
			open[id] = append(open[id], m)
		}
	}
	most := 0
	for now := sealed; now.Before(deadline); now = now.Add(tick) {
		working := 0
		for _, members := range open {
			for _, m := range members {
				if wake := m.Wake(); !wake.IsZero() && !wake.After(now) {
					m.step(seat.Tick{}, now)
				}
				if m.task != 0 {
					working++
				}
			}
		}
		most = max(most, working)
		for id, members := range open {
			for _, m := range members {
				if m.task == 0 {
					continue
				}
				m.done += sharesPerTick / float64(working)
				if m.done >= 1 {
					task := m.task
					m.task = 0
					shares[id]++
					m.step(seat.Done{ID: task}, now)
				}
			}
			if shares[id] >= spec.Threshold {
				delete(open, id)
			}
		}
	}
	if len(open) > 0 {
		t.Errorf("%d of %d polls missed their deadline; they need %d shares, and %d were being made at once",
			len(open), polls, polls*spec.Threshold, most)
	}
}

// The promise is kept if a threshold of members are each live for 5 s after the seal.
func TestBugAMemberThatIsLiveForFiveSecondsOfAnOverloadGivesItsShare(t *testing.T) {
	job := record(api.Stage_STAGE_DECRYPTING)
	job.Requested.Spec.DecryptWindowMs = time.Minute.Milliseconds()
	sealed := time.UnixMilli(records.SealsBy(job.Spec()))
	job.Id, job.Closed.TimeMs = 63, sealed.UnixMilli()
	m := &sharer{Seat: seatInRush(1)}
	m.step(seat.News{Heard: job, Proved: job}, sealed)
	if wait := m.Wake().Sub(sealed); m.task == 0 && wait > 4*time.Second {
		t.Errorf("the first member in line does nothing until %v after the seal", wait)
	}
}
