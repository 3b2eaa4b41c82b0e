package seat_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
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

const polls = 300

func TestBugPollsSealedTogetherAreDecryptedIfProcessorsSuffice(t *testing.T) {
	if missed, most := decryptTogether(1.5); missed > 0 {
		t.Errorf("%d of %d polls missed their deadline, and %d shares were being made at once", missed, polls, most)
	}
}

func TestPollsSealedTogetherDoNotAllMissIfProcessorsFallShort(t *testing.T) {
	if missed, most := decryptTogether(0.8); missed > polls*2/3 {
		t.Errorf("%d of %d polls missed their deadline, and %d shares were being made at once", missed, polls, most)
	}
}

// decryptTogether has polls with no anchors sealed together at close + G. Their members share processors that
// can make so many times the shares that all need. The ledger costs nothing, and calls no spare.
func decryptTogether(capacity float64) (missed, most int) {
	const tick = 10 * time.Millisecond
	spec := record(api.Stage_STAGE_DECRYPTING).Spec()
	sealed, deadline := time.UnixMilli(records.SealsBy(spec)), time.UnixMilli(spec.ClosesMs+spec.DecryptWindowMs)
	sharesPerTick := capacity * float64(polls*spec.Threshold) / float64(deadline.Sub(sealed)/tick)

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
	return len(open), most
}

// sealedLast returns a poll with a minute's window that is sealed at close + G, and is the last in turn.
func sealedLast(anchors int) (job *api.Job, sealed time.Time) {
	job = record(api.Stage_STAGE_DECRYPTING)
	job.Requested.Spec.DecryptWindowMs = time.Minute.Milliseconds()
	sealed = time.UnixMilli(records.SealsBy(job.Spec()))
	job.Id, job.Closed.TimeMs = 63, sealed.UnixMilli()
	for member := range anchors {
		job.Anchors = append(job.Anchors, &api.Anchor{Member: uint32(member + 1), Hash: []byte{1}})
	}
	return job, sealed
}

// shareWait returns how long after the seal a member begins its share, if the ledger never calls it.
func shareWait(member int, job *api.Job, sealed time.Time) time.Duration {
	m, now := &sharer{Seat: seatInRush(member)}, sealed
	for m.step(seat.News{Heard: job, Proved: job}, now); m.task == 0; m.step(seat.Tick{}, now) {
		now = m.Wake()
	}
	return now.Sub(sealed)
}

// The promise is kept if a threshold of members are each live for 5 s after the seal.
func TestBugAMemberThatIsLiveForFiveSecondsOfAnOverloadGivesItsShare(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	job, sealed := sealedLast(0)
	if wait := shareWait(1, job, sealed); wait > 4*time.Second {
		t.Errorf("the first member in line does nothing until %v after the seal", wait)
	}
}

func TestAnAnchoredPollGivesItsSharesWithinFiveSecondsOfAnOverload(t *testing.T) {
	job, sealed := sealedLast(3)
	if wait := shareWait(1, job, sealed); wait > 4*time.Second {
		t.Errorf("the first member in line does nothing until %v after the seal", wait)
	}
}

// Its share has no anchor, and hundreds of such would bury those that are only waiting at the ledger.
func TestInAnOverloadASpareWaitsForItsCallUntilNearTheEnd(t *testing.T) {
	job, sealed := sealedLast(3)
	sealed = sealed.Add(-10 * time.Second) // though its poll was not held to the last
	job.Closed.TimeMs = sealed.UnixMilli()
	if wait := shareWait(5, job, sealed); wait != 35*time.Second {
		t.Errorf("with 40 s left, the last spare went uncalled after %v", wait)
	}
}

func TestInAnOverloadABackupLeavesThePublisherASecond(t *testing.T) {
	job := record(api.Stage_STAGE_PUBLISHING)
	job.Shares = []*api.Share{{Member: 1}, {Member: 2}, {Member: 3}}
	backup, now := seatInRush(2), time.UnixMilli(job.Closed.TimeMs)
	backup.Step(seat.News{Heard: job, Proved: record(api.Stage_STAGE_DECRYPTING)}, now)
	if wait := backup.Wake().Sub(now); wait != time.Second {
		t.Errorf("the first backup waits %v", wait)
	}
}

// The promise holds for a spare too, if those before it are dead. This poll was sealed at its close, and the ledger would call the spare at once.
func TestBugASpareThatIsLiveForFiveSecondsOfAnOverloadGivesItsShare(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	job := record(api.Stage_STAGE_DECRYPTING)
	job.Requested.Spec.DecryptWindowMs = time.Minute.Milliseconds()
	sealed := time.UnixMilli(job.Closed.TimeMs)
	m := &sharer{Seat: seatInRush(int(job.Spec().Threshold) + 1)}
	m.step(seat.News{Heard: job, Proved: job}, sealed)
	for now := sealed; m.task == 0 && now.Sub(sealed) <= 4*time.Second; now = now.Add(10 * time.Millisecond) {
		for _, action := range m.Step(seat.Tick{}, now) {
			if action.Kind == seat.AskNeed {
				m.step(seat.Done{ID: action.ID, Need: &api.AwaitNeedResponse{Missing: 1}}, now)
			}
		}
	}
	if m.task == 0 {
		t.Error("the first spare has not begun its share 4 s after the seal")
	}
}
