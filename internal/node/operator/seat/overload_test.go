package seat_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// answerCost is the part of a share's work that needs the total. A fourteenth was measured.
const answerCost = 0.1

// A sharer is a real seat, and how far its share has come.
type sharer struct {
	*seat.Seat
	task      int // of the share that it is making, or zero
	preparing int // likewise
	done      float64
}

func (m *sharer) step(event seat.Event, now time.Time) {
	for _, action := range m.Step(event, now) {
		switch {
		case action.Kind == seat.Prepare:
			m.preparing = action.ID
		case action.Kind == seat.Share:
			m.task = action.ID
		case action.Kind == seat.Cancel && (action.ID == m.task || action.ID == m.preparing):
			m.task, m.preparing, m.done = 0, 0, 0
		}
	}
}

// work does so much of a share, and reports whether that has finished it.
func (m *sharer) work(part float64, now time.Time) bool {
	m.done += part
	switch task, preparing := m.task, m.preparing; {
	case preparing != 0 && m.done >= 1-answerCost:
		m.preparing, m.done = 0, 1-answerCost
		m.step(seat.Done{ID: preparing}, now)
	case task != 0 && m.done >= 1:
		m.task = 0
		m.step(seat.Done{ID: task}, now)
		return true
	}
	return false
}

func (m *sharer) busy() bool { return m.task != 0 || m.preparing != 0 }

func seatInRush(member int) *seat.Seat {
	return newSeat(member, &seat.Secrets{Key: true, Opening: true}, 0, 1)
}

const polls = 300

func TestPollsSealedTogetherAreDecryptedIfProcessorsSuffice(t *testing.T) {
	if missed, most := decryptTogether(1.5); missed > 0 {
		t.Errorf("%d of %d polls missed their deadline, and %d shares were being made at once", missed, polls, most)
	}
}

// If the spares prepared too, it would take 0.4.
func TestSparesLeaveProcessorsThatFallShortToTheSharesThatAreNeeded(t *testing.T) {
	if missed, most := decryptTogether(0.32); missed > 0 {
		t.Errorf("%d of %d polls missed their deadline, and %d shares were being made at once", missed, polls, most)
	}
}

// This is four fifths of what suffices.
func TestBugPollsSealedTogetherAllMissIfProcessorsFallShort(t *testing.T) {
	if bugtest.Open(t, `\d+ of \d+ polls missed their deadline`) {
		return
	}
	if missed, most := decryptTogether(0.256); missed > polls*2/3 {
		t.Errorf("%d of %d polls missed their deadline, and %d shares were being made at once", missed, polls, most)
	}
}

func TestPollsSealedTogetherNeedFewerProcessorsForBeingPrepared(t *testing.T) {
	if missed, most := decryptTogether(0.8); missed > 0 {
		t.Errorf("%d of %d polls missed their deadline, and %d shares were being made at once", missed, polls, most)
	}
}

// decryptTogether has polls sealed together at close + G. Their members share processors that can
// make, in the time then left, so many times the whole shares that all need. The ledger costs nothing, and calls no spare.
func decryptTogether(capacity float64) (missed, most int) {
	const tick = 10 * time.Millisecond
	spec := record(api.Stage_STAGE_DECRYPTING).Spec()
	sealed, deadline := time.UnixMilli(records.SealsBy(spec)), time.UnixMilli(spec.ClosesMs+spec.DecryptWindowMs)
	sharesPerTick := capacity * float64(polls*spec.Threshold) / float64(deadline.Sub(sealed)/tick)

	began := time.UnixMilli(spec.ClosesMs).Add(-30 * time.Second)
	at := func(id uint64, stage api.Stage) seat.News {
		job := record(stage)
		job.Id = id
		makeVersion3(job, nil, false)
		if job.Closed != nil {
			job.Closed.TimeMs = sealed.UnixMilli()
		}
		return seat.News{Heard: job, Proved: job}
	}
	open, shares := map[uint64][]*sharer{}, map[uint64]uint32{}
	for id := uint64(1); id <= polls; id++ {
		for member := 1; member <= int(spec.Committee); member++ {
			m := &sharer{Seat: newSeat(member, &seat.Secrets{Key: true, Opening: true}, 0, id<<8|uint64(member))}
			m.step(at(id, api.Stage_STAGE_VOTING), began)
			open[id] = append(open[id], m)
		}
	}
	for now := began; now.Before(deadline); now = now.Add(tick) {
		working := 0
		for id, members := range open {
			for _, m := range members {
				if now.Equal(sealed) {
					m.step(at(id, api.Stage_STAGE_DECRYPTING), now)
				}
				if wake := m.Wake(); !wake.IsZero() && !wake.After(now) {
					m.step(seat.Tick{}, now)
				}
				if m.busy() {
					working++
				}
			}
		}
		most = max(most, working)
		for id, members := range open {
			for _, m := range members {
				if m.busy() && m.work(sharesPerTick/float64(working), now) {
					shares[id]++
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
func TestAMemberThatIsLiveForFiveSecondsOfAnOverloadGivesItsShare(t *testing.T) {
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

func TestASpareThatIsNeverCalledGoesWithinFiveSeconds(t *testing.T) {
	job, sealed := sealedLast(3)
	if wait := shareWait(int(job.Spec().Committee), job, sealed); wait > 4*time.Second {
		t.Errorf("the last spare does nothing until %v after the seal", wait)
	}
}

// The promise holds for a spare too, if those before it are dead. This poll was sealed at its close, and the ledger would call the spare at once.
func TestASpareThatIsLiveForFiveSecondsOfAnOverloadGivesItsShare(t *testing.T) {
	job := record(api.Stage_STAGE_DECRYPTING)
	job.Requested.Spec.DecryptWindowMs = time.Minute.Milliseconds()
	sealed := time.UnixMilli(job.Closed.TimeMs)
	m := &sharer{Seat: seatInRush(int(job.Spec().Threshold) + 3)} // the two before it do not wait at all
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

// Thousands of seats would otherwise fetch their polls just as the ledger has most to do.
func TestASeatLooksElsewhereLaterIfTheLedgerIsSwampedButInTime(t *testing.T) {
	job := record(api.Stage_STAGE_VOTING)
	sealed, ends := time.UnixMilli(records.SealsBy(job.Spec())), time.UnixMilli(job.EndsMs())
	s := seat.New(seat.Config{
		Operator: []byte{1}, Secrets: func(*api.Job) seat.Secrets { return seat.Secrets{Key: true} },
		RoundTrip: func() time.Duration { return 0 }, Swamped: func() bool { return true }, Random: rand.New(rand.NewPCG(1, 0)),
	})
	now := start
	s.Step(seat.News{Heard: job, Proved: job}, now)
	for !slices.ContainsFunc(s.Step(seat.Tick{}, now), func(a seat.Action) bool { return a.Kind == seat.Fetch }) {
		now = s.Wake()
	}
	if wait, left := now.Sub(sealed), ends.Sub(sealed); wait < left/4 || wait > left/2+time.Second {
		t.Errorf("with %v left, it looked after %v", left, wait)
	}
}

func TestInARushASeatLooksElsewhereOnlyInItsOperatorsTurn(t *testing.T) {
	job, refusals := record(api.Stage_STAGE_VOTING), 0
	s := seat.New(seat.Config{
		Operator: []byte{1}, Secrets: func(*api.Job) seat.Secrets { return seat.Secrets{Key: true} },
		RoundTrip: func() time.Duration { return 0 }, Random: rand.New(rand.NewPCG(1, 0)),
		Rush: func() bool { return true }, MayLook: func() bool { refusals++; return refusals > 2 },
	})
	now, counts := start, map[seat.Kind]int{}
	for s.Step(seat.News{Heard: job, Proved: job}, now); counts[seat.Fetch] == 0; now = s.Wake() {
		for _, action := range s.Step(seat.Tick{}, now) {
			counts[action.Kind]++
		}
		if wait := now.Sub(time.UnixMilli(records.SealsBy(job.Spec()))); wait > 3*seat.LookInARush+time.Second {
			t.Fatalf("it has not looked %v after the seal was due", wait)
		}
	}
	if counts[seat.Check] != 2 || refusals != 3 {
		t.Errorf("it probed its replica %d times, and asked for a turn %d times", counts[seat.Check], refusals)
	}
}
