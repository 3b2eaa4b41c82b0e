package line

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

const besieged, besiegedCloses = 2, time.Minute

// A siege is an organiser that keeps uploading to ever new polls of its own, which stand still, while
// another poll closes. That poll's members take 1.5 s over a batch, so it always gives way in the lobby.
type siege struct {
	*bench
	lastPoll uint64
	asks     []Ask
	// due has when each voter who is in no place sends again.
	due        map[uint32]time.Time
	ours       map[*Ballot]bool
	receipts   int
	refusals   int
	released   time.Time
	turnedAway uint32
}

func newSiege(t *testing.T, grace time.Duration) *siege {
	s := &siege{bench: newBench(t, Config{Capacity: 1024, Workers: 1}), lastPoll: 10, due: map[uint32]time.Time{}, ours: map[*Ballot]bool{}}
	for range 40 {
		s.flood()
	}
	s.serve(0)
	s.openWide(besieged, 7, besiegedCloses)
	s.lane(besieged).SealsBy = epoch.Add(besiegedCloses + grace)
	return s
}

func (s *siege) flood() {
	s.lastPoll++
	s.stall(s.lastPoll, 6, time.Hour)
}

func (s *siege) send(serial uint32) {
	delete(s.due, serial)
	b, err := s.admit(besieged, &Ballot{Serial: serial, Weight: 1, Digest: digest(serial, 0)})
	if err != nil {
		s.refused(serial)
	}
	s.ours[b] = true
}

func (s *siege) refused(serial uint32) {
	s.refusals++
	s.due[serial] = s.now.Add(time.Second + time.Duration(serial%100)*10*time.Millisecond)
}

func (s *siege) carryOut(action Action) {
	switch a := action.(type) {
	case Prepare:
		s.prepared(a.Batch)
	case Ask:
		if a.Batch.Poll == besieged {
			s.asks = append(s.asks, a)
		}
	case Submit:
		s.Submitted(s.now, a.Batch, s.logged(serials(a.Batch.Ballots)), nil)
	case LookUp:
		s.LookedUp(s.now, a.Poll, new(evidence.Fates), nil)
	case Answer:
		if s.ours[a.Ballot] && a.Err == nil {
			s.receipts++
		} else if s.ours[a.Ballot] {
			s.refused(a.Ballot.Serial)
		}
	case Release:
		if a.Poll == besieged {
			s.released, s.turnedAway = s.now, a.TurnedAway
		}
	}
}

// run has so many voters come in the last second, and goes on until the release or the seal.
func (s *siege) run(voters uint32) {
	for serial := range voters {
		s.due[serial] = epoch.Add(besiegedCloses - time.Second + 900*time.Millisecond*time.Duration(serial)/time.Duration(voters))
	}
	for at := besiegedCloses - time.Second; s.released.IsZero() && s.now.Before(s.lane(besieged).SealsBy); at += 50 * time.Millisecond {
		s.until(at)
		if at%(500*time.Millisecond) == 0 {
			s.flood()
		}
		for serial := range voters {
			if due, waits := s.due[serial]; waits && !due.After(s.now) {
				s.send(serial)
			}
		}
		for len(s.asks) > 0 && s.now.Sub(s.asks[0].Batch.began) >= 1500*time.Millisecond {
			s.Signed(s.now, s.asks[0].Batch, s.asks[0].Member, nil)
			s.asks = s.asks[1:]
		}
		for actions := s.Actions(); len(actions) > 0; actions = s.Actions() {
			for _, action := range actions {
				s.carryOut(action)
			}
		}
	}
}

func TestBugVotersWhomAnOrganiserKeepsOutAtTheCloseAreLost(t *testing.T) {
	const voters = 100
	s := newSiege(t, 5*time.Minute)
	s.run(voters)
	t.Logf("%d refusals, and a release %v after the close", s.refusals, s.released.Sub(epoch)-besiegedCloses)
	if s.receipts != voters || s.released.IsZero() || s.turnedAway > 0 || s.refusals == 0 {
		t.Errorf("%d of %d voters have receipts after %d refusals, and the release turned %d away", s.receipts, voters, s.refusals, s.turnedAway)
	}
}

func TestMarksNeverHoldAPollUntilItIsCutShort(t *testing.T) {
	const voters = 200
	s := newSiege(t, 10*time.Second)
	s.run(voters)
	if s.released.IsZero() || s.turnedAway == 0 || s.receipts+int(s.turnedAway) != voters {
		t.Errorf("released at %v with %d receipts, and %d turned away", s.released, s.receipts, s.turnedAway)
	}
}

// withMark has a closed poll that only one voter's mark holds.
func withMark(t *testing.T) *bench {
	b := newBench(t, roomy)
	b.lane(1).SealsBy = epoch.Add(time.Hour)
	b.until(time.Minute - 1)
	b.lane(1).turnAway(7)
	b.lane(1).mark(b.now, &Ballot{Serial: 7, Digest: digest(7, 0)})
	b.until(time.Minute)
	b.expect("look up [7]")
	b.LookedUp(b.now, 1, new(evidence.Fates), nil)
	b.expect()
	return b
}

func TestAMarkIsGoodForOneBallotOnce(t *testing.T) {
	b := withMark(t)
	if other, _ := b.admit(1, &Ballot{Serial: 7, Weight: 1, Digest: digest(7, 1)}); !other.Late() {
		t.Error("a ballot that was first sent after the close is in time")
	}
	if same, _ := b.admit(1, &Ballot{Serial: 7, Weight: 1, Digest: digest(7, 0)}); !same.InLine() || same.ByTicket() || !same.ByMark() {
		t.Fatalf("the marked ballot is %+v", same)
	}
	b.expect("prepare [7]")
	b.Prepared(b.now, b.last(), []error{refusal(api.Reason_REASON_BAD_PROOF)})
	b.expect("7 BadProof", "release 1 turning away 0")
	if again, _ := b.admit(1, &Ballot{Serial: 7, Weight: 1, Digest: digest(7, 0)}); !again.Late() {
		t.Error("its mark was good a second time")
	}
}

func TestAMarkHoldsNoPollForAVoterWhoWasCountedElsewhere(t *testing.T) {
	b := withMark(t)
	b.until(time.Minute + slow)
	b.expect("look up [7]")
	b.LookedUp(b.now, 1, b.logged([]uint32{7}), nil)
	b.expect("release 1 turning away 0")
}

func TestAVoterWithAMarkWhoHasLeftIsCountedInTheRelease(t *testing.T) {
	b := withMark(t)
	b.until(time.Minute + returnWithin)
	if got := b.drain(); !slices.Contains(got, "release 1 turning away 1") {
		t.Fatalf("got %q", got)
	}
	if late, _ := b.admit(1, &Ballot{Serial: 7, Weight: 1, Digest: digest(7, 0)}); !late.Late() {
		t.Error("it is in line for a poll that has been released")
	}
}

// Those who have come back before it fill the poll's own share of the line.
func TestBugAMarkedVoterWhoFindsItsOwnPollsLineFullIsNotWaitedFor(t *testing.T) {
	b := newBench(t, Config{Capacity: 2, Workers: 1})
	b.lane(1).SealsBy = epoch.Add(time.Hour)
	b.until(time.Minute - 1)
	b.cast(1)
	b.drain()
	batch, marked := b.last(), Ballot{Serial: 7, Weight: 1, Digest: digest(7, 0)}
	b.lane(1).turnAway(7)
	b.lane(1).mark(b.now, &marked)
	b.until(time.Minute + 2*returnWithin)
	if _, err := b.admit(1, new(marked)); api.ReasonOf(err) != api.Reason_REASON_OVERLOADED {
		t.Fatalf("with the line full it got %v", err)
	}
	b.certify(batch)
	b.Submitted(b.now, batch, b.logged([]uint32{1}), nil)
	b.until(time.Minute + 2*returnWithin + slow)
	if again, err := b.admit(1, new(marked)); err != nil || !again.InLine() {
		t.Errorf("a second later it is not in time (%v), after %q", err, b.drain())
	}
}
