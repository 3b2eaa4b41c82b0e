package awaited

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// Times in these stories are milliseconds from the close.
const (
	closeMs = 10_000_000
	w, v    = 3000, 30_000
	stepMs  = 10
)

// A story is one run of a gateway, with poll 1.
type story struct {
	*Core
	t     *testing.T
	now   int64
	full  bool
	asked map[Voter]int
}

func newStory(t *testing.T, terms *Terms) *story {
	s := &story{t: t, now: -200_000, asked: map[Voter]int{}}
	s.Core = New(Config{Voters: 100, Standstill: time.Second / 2, HasRoom: func(uint64) bool { return !s.full }, Ask: func(who Voter) { s.asked[who]++ }})
	s.Advance(closeMs + s.now)
	if terms != nil {
		terms.ClosesMs += closeMs
		s.SetTerms(1, *terms)
	}
	return s
}

func usual(t *testing.T) *story { return newStory(t, &Terms{Whole: true}) }

func number(serial uint32) Voter { return Voter{Poll: 1, Serial: serial, Weight: 1} }

var ann = number(7)

func (s *story) until(ms int64) *story {
	for s.now < ms {
		s.now = min(ms, s.now+stepMs)
		s.Advance(closeMs + s.now)
	}
	return s
}

// hold begins a request, with the time of any ticket that it shows.
func (s *story) hold(who Voter, tickets ...int64) Standing {
	s.t.Helper()
	a := s.Arrive(who.Poll, closeMs+s.now, 0)
	defer s.Checked(a)
	seen := Sighting{HereMs: a.AtMs, FirstMs: a.CameMs}
	for _, ms := range tickets {
		seen.FirstMs = closeMs + ms
	}
	seen, err := s.Enter(who, seen)
	if err != nil {
		s.t.Fatal(err)
	}
	return s.Standing(who, seen.FirstMs)
}

func (s *story) stub(who Voter, tickets ...int64) Standing {
	defer s.Leave(who)
	return s.hold(who, tickets...)
}

func (s *story) upload(who Voter, tickets ...int64) {
	defer s.Leave(who)
	if s.hold(who, tickets...) == Timely {
		s.SetHand(who, Unproved)
	}
}

func (s *story) counts() (awaited, givenUp uint32) {
	for _, p := range s.Beat().Polls {
		if p.Job == 1 {
			return p.Awaited, p.GivenUp
		}
	}
	return 0, 0
}

func (s *story) says(awaited, givenUp uint32) {
	s.t.Helper()
	if a, g := s.counts(); a != awaited || g != givenUp {
		s.t.Fatalf("at %d ms the beat awaits %d and has given up %d; want %d and %d", s.now, a, g, awaited, givenUp)
	}
}

func (s *story) want(holds bool, what string) {
	s.t.Helper()
	if !holds {
		s.t.Fatalf("at %d ms it is not so that %s", s.now, what)
	}
}

func TestABallotIsAwaitedThroughAnOutageUntilTheLogHasIt(t *testing.T) {
	s := usual(t).until(-6000)
	s.upload(ann)
	s.until(-1).says(0, 0)
	s.until(0).says(1, 0)
	s.until(64_000).says(1, 0)
	s.want(!s.HasNews(), "there is no news")
	s.Taken(1, ann.Serial, 0, false)
	s.want(s.HasNews(), "clearing is news")
	s.says(0, 0)
}

func TestATicketIsATimeAndNotAVerdict(t *testing.T) {
	s, bob := newStory(t, &Terms{ClosesMs: 600_000, Whole: true}), number(8)
	s.until(-500).stub(ann)
	s.want(s.until(500).stub(bob) == Timely, "a gateway that lags takes the voter")
	s.until(1000).SetTerms(1, Terms{ClosesMs: closeMs})
	s.says(1, 0)
	s.want(s.stub(bob, 500) == Late && s.stub(ann) == Timely, "the new close parts the two")

	s.SetTerms(1, Terms{ClosesMs: closeMs + 800})
	s.want(s.stub(bob, 500) == Timely, "a later close makes the ticket good")
	s.says(2, 0)
}

// A leader may drop or reorder beats, so each must stand by itself.
func TestEveryBeatSaysAllAndIsLaterThanTheLast(t *testing.T) {
	s := usual(t).until(-10_000)
	s.stub(ann)
	s.upload(number(8))
	s.until(0)
	last := int64(0)
	for range 5 {
		s.says(1, 1)
		beat := s.Beat()
		s.want(beat.TimeMs > last, "the beat is later")
		last = beat.TimeMs
	}
}

func TestAnIdleRunHasNewsAtEachClose(t *testing.T) {
	s := usual(t).until(-1)
	s.want(!s.HasNews() && s.NextCloseMs() == closeMs, "it waits for the close")
	s.want(s.until(0).HasNews() && s.NextCloseMs() == Never, "the close is news")
	s.says(0, 0)
	s.want(!s.HasNews(), "it has been told")
}

func TestAVoterHoldsOnlyTheirOwnPoll(t *testing.T) {
	s := usual(t)
	s.SetTerms(2, Terms{ClosesMs: closeMs, Whole: true})
	s.upload(Voter{Poll: 2})
	s.until(0).says(0, 0)
	s.want(s.Awaits(), "the other poll is held")
}

func TestAClockThatGoesBackReopensNoPoll(t *testing.T) {
	s := usual(t).until(0)
	s.says(0, 0)
	s.now = -40
	s.want(s.until(-20).stub(ann) == Late, "the voter is late")
}

func TestARowThroughAnotherGatewayClearsOneThatLacksBoxes(t *testing.T) {
	s := usual(t).until(-9000)
	s.full = true
	s.hold(ann)
	s.until(2*v).says(1, 0)
	s.want(len(s.asked) == 0, "a voter who waits for room costs the ledger nothing")
	s.want(len(s.Taken(1, ann.Serial, 0, false)) == 1, "the row ends the voter")
	s.says(0, 0)
}

func TestAVoterWhoStallsHasVOfRoom(t *testing.T) {
	s := usual(t).until(-1000)
	for s.now < v+10_000-1000 {
		s.full = 5000 <= s.now && s.now < 15_000
		s.stub(ann)
		s.until(s.now+1000).says(1, 0)
	}
	s.stub(ann)
	s.until(v+10_000).says(0, 1)
	s.stub(number(8), -1)
	s.says(0, 2)
	s.upload(ann)
	s.says(1, 1)
}

func TestAVoterWhoseLinkBreaksIsAwaitedForW(t *testing.T) {
	s := usual(t).until(-200)
	s.stub(ann)
	s.until(w-210).says(1, 0)
	s.Heard(ann)
	s.until(2*w-220).says(1, 0)
	s.until(2*w-210).says(0, 1)
	s.want(s.stub(ann) == Timely, "they are remembered without their ticket")
	s.says(1, 0)
	s.until(4*w).says(0, 1)
	s.Taken(1, ann.Serial, 0, false)
	s.want(s.HasNews(), "a warning that is taken back is news")
	s.says(0, 0)
}

func TestThoseGivenUpLongAgoCountUntilTheLogHasThem(t *testing.T) {
	s, notice := usual(t), number(6)
	notice.Turn = AnyChange
	for _, who := range []Voter{number(1), number(2), number(3), number(4), number(5), notice} {
		s.stub(who)
	}
	s.until(-10_000).want(s.reviews.Len() == 0, "only their turns are remembered")
	s.Taken(1, 1, 0, false)
	s.upload(number(2))
	s.stub(number(3))
	s.Barred(number(3))
	s.until(0).says(1, 3)
	s.want(s.stub(number(4)) == Late, "one who comes back without their ticket is late")
	s.says(1, 3)
	s.stub(number(5), -200_000)
	s.says(2, 2)
	s.Taken(1, notice.Serial, 1, false)
	s.Taken(1, 2, 0, false)
	s.until(10*v).says(0, 2)
	s.SetTerms(1, Terms{ClosesMs: closeMs, Ended: true})
	s.want(s.reviews.Len()+len(s.polls)+len(s.listed)+s.peopled+s.gone == 0, "nothing is left of the poll")
}

func TestThoseGivenUpLongAgoTakeBoundedMemory(t *testing.T) {
	const days = 24 * 3600_000
	s := newStory(t, &Terms{ClosesMs: days, Whole: true})
	s.SetTerms(2, Terms{ClosesMs: closeMs + days, Whole: true})
	for serial := range uint32(1000) {
		s.until(s.now + 1000).stub(number(serial))
	}
	s.until(s.now + 100_000).stub(Voter{Poll: 2})
	s.until(s.now+100_000).want(s.gone == 100*goneFactor+1, "one poll fills the memory, and leaves another its own")
	s.Taken(2, 0, 0, false)
	s.now = days
	s.until(days+1).says(0, 1000)
	s.want(len(s.Beat().Polls) == 1, "the other poll's warning was taken back")
}

func TestEachLossIsToldWithItsCause(t *testing.T) {
	s, told := usual(t), map[uint32]string{}
	s.cfg.GaveUp = func(loss Loss) { told[loss.Serial] += loss.Why }
	s.until(-1000).stub(number(1))
	s.stub(number(2))
	s.Pause(number(2), Timely, time.Minute, 1)
	s.hold(number(3))
	s.upload(number(4))
	s.until(100).stub(number(5))
	s.until(2*v).says(1, 3)
	want := map[uint32]string{
		1: "they were free to upload, and fell silent", 2: "they found no room, and did not come back",
		3: "they were still heard, but sent no whole ballot while there was room",
	}
	if !maps.Equal(told, want) {
		t.Errorf("got %v", told)
	}
}

func TestTimeInWhichTheGatewayStoodStillDoesNotCount(t *testing.T) {
	s := usual(t).until(-500)
	s.stub(ann)
	s.until(500)
	s.now = 2 * v
	s.until(2*v+w-1000).says(1, 0)
	s.until(2*v+w-900).says(0, 1)
}

func TestWhatCameInTimeHoldsUntilItIsChecked(t *testing.T) {
	s := newStory(t, nil).until(-5)
	early := s.Arrive(1, closeMs+s.now, 0)
	s.until(2000).says(1, 0)
	s.Arrive(1, closeMs+s.now, 0)
	s.SetTerms(1, Terms{ClosesMs: closeMs})
	s.until(4000).says(1, 0)
	s.Checked(early)
	s.says(0, 0)

	s.Checked(s.Arrive(99, closeMs+s.now, 0))
	s.want(len(s.polls) == 1, "a poll that does not exist leaves nothing")
}

func TestACountedBallotHoldsNothing(t *testing.T) {
	s := usual(t).until(-100)
	s.Taken(1, ann.Serial, 0, false)
	s.want(s.hold(ann) == Decided && s.asked[ann] > 0, "its receipt is asked for")
	s.until(0).says(0, 0)
	change := ann
	change.Turn = 1
	s.want(s.stub(change, -50) == Timely, "the next turn is another matter")
}

func TestBallotsCountedBeforeTheRunHoldForOneQuestion(t *testing.T) {
	s := newStory(t, &Terms{}).until(-100)
	s.upload(ann)
	s.want(s.MayHaveVoted(ann) && s.asked[ann] == 1, "the ledger is asked at once")
	s.Taken(1, ann.Serial, 0, true)
	s.until(0).says(0, 0)

	// A stranger has gathered tickets for many more, and shows them one after another.
	s.upload(number(1), -50)
	s.says(1, 0)
	s.Taken(1, 1, 0, true)
	s.upload(number(2), -50)
	s.says(0, 0)
	s.stub(number(3), -50)
	s.Vetted(number(3))
	s.says(1, 0)
}

func TestAFalseProofEndsTheWaitForGood(t *testing.T) {
	s := usual(t).until(-100)
	s.upload(ann)
	s.SetHand(ann, False)
	s.stub(ann)
	s.until(0).says(0, 0)
	s.until(2*w).says(0, 0)
	s.upload(ann)
	s.says(0, 0)
	s.SetHand(ann, Proved)
	s.says(1, 0)
}

func TestTheLedgerIsAskedAboutOneWhoLingersOnlyNearTheClose(t *testing.T) {
	s := usual(t).until(-2 * v)
	linger := func(until int64) {
		for s.now < until {
			s.until(s.now + 100).stub(ann)
		}
	}
	linger(-v - 100)
	s.want(s.asked[ann] == 0, "nobody is asked while no seal can wait")
	linger(-v + w)
	s.want(s.asked[ann] > 0, "the answer is there long before the close")
}

func TestTheLedgerIsNotAskedAboutOneWhoWaitsAMomentForAReceiptElsewhere(t *testing.T) {
	s := usual(t).until(-v / 2)
	for range 5 {
		s.stub(ann)
		s.until(s.now + 500)
	}
	s.want(s.asked[ann] == 0, "nobody is asked about so short a wait")
	s.until(-1500).stub(number(8))
	s.until(-100)
	s.want(s.asked[number(8)] > 0, "one who could hold up the seal is asked about")
}

func TestAReplacedPassIsAnotherVoter(t *testing.T) {
	s, renewed := usual(t).until(-1500), ann
	renewed.Generation = 1
	for s.now < -400 {
		s.until(s.now + 100).stub(ann)
	}
	s.want(s.asked[ann] == 1, "talking does not put off the question")
	s.stub(renewed)
	s.Barred(ann)
	s.until(0).says(1, 0)
}

func TestOnlyTheBallotThatWasSeenIsTimely(t *testing.T) {
	s := usual(t).until(-100)
	s.stub(ann)
	seen, err := s.until(0).Enter(ann, Sighting{Digest: Digest{1}, HereMs: closeMs, FirstMs: Never})
	s.want(err == nil && s.Standing(ann, seen.FirstMs) == Late, "another ballot of the voter is late")
}

func TestOnePollCannotFillTheMemoryForVoters(t *testing.T) {
	s := usual(t)
	fill := func(poll uint64) (count uint32) {
		s.SetTerms(poll, Terms{ClosesMs: closeMs})
		for ; ; count++ {
			if _, err := s.Enter(Voter{Poll: poll, Serial: count}, Sighting{}); err != nil {
				s.want(api.ReasonOf(err) == api.Reason_REASON_OVERLOADED, "the refusal may pass")
				return count
			}
		}
	}
	s.want(fill(1) == 100 && fill(2) == 50, "the second poll gets an even share")
	for poll := range uint64(100) {
		fill(3 + poll)
	}
	s.want(s.reviews.Len() == 200, "there is a bound on all")
}

func wantAShareBesideFourPolls(t *testing.T, beforeClose int64) {
	s := usual(t).until(-beforeClose)
	fill := func(poll uint64) (count uint32) {
		s.SetTerms(poll, Terms{ClosesMs: closeMs})
		for ; ; count++ {
			who := Voter{Poll: poll, Serial: count}
			if _, err := s.Enter(who, Sighting{}); err != nil {
				return count
			}
			s.Leave(who)
		}
	}
	s.want(fill(1)+fill(2)+fill(3)+fill(4) >= 200, "four polls take every place")
	if got := fill(5); got != 100/5 || s.reviews.Len() != 200 {
		t.Errorf("a fifth poll gets %d places of %d", got, s.reviews.Len())
	}
}

func TestStubsThatKeepComingShutNoOtherPollOut(t *testing.T) { wantAShareBesideFourPolls(t, 100_000) }

func TestAVoterWhosePlaceIsTakenHoldsTheSealUntilTheyAreDueBack(t *testing.T) {
	s := usual(t).until(-100)
	s.stub(ann)
	pause := s.Pause(ann, Timely, time.Hour, 1).Milliseconds()
	s.cfg.Voters = 1
	s.want(s.freePlace() && s.find(ann) == nil, "her place is freed")
	s.until(-100+pause+w-2*stepMs).says(1, 1)
	s.upload(ann, -100)
	s.Taken(1, ann.Serial, 0, false)
	s.until(pause+w).says(0, 0)
}

func TestADatedBeatListsNoPollForTheLagAlone(t *testing.T) {
	s := usual(t).until(-5 * v)
	s.ReadMs()
	s.SetLag(time.Second)
	s.until(500).says(0, 0)
	s.want(s.ReadMs() == closeMs-500 && s.Rest(closeMs+s.now, time.Second, 0) == 0, "the beat clears no later close, and another follows soon")
	s.SetLag(2 * v * time.Millisecond)
	s.until(v).says(0, 1)
}

func TestPollsInTheirLastMinuteShutNoOtherOut(t *testing.T) {
	wantAShareBesideFourPolls(t, 10_000)
}

// The beats are compared with a plain model, which keeps every voter and counts them anew each time.
func TestBeatsAgreeWithAPlainModel(t *testing.T) {
	type model struct {
		timely, hand, taken, silent bool
		holds                       int
		heard                       int64
	}
	for seed := range uint64(300) {
		s, dice := usual(t).until(-8000), rand.New(rand.NewPCG(seed, 0))
		var voters [12]model
		var worked, hadRoom int64
		for s.now < 45_000 {
			expected := false
			for _, m := range voters {
				expected = expected || (m.timely && !m.taken && !m.hand && !m.silent)
			}
			if dice.IntN(100) == 0 {
				s.now += 5000
				s.Advance(closeMs + s.now)
			} else {
				if s.now >= 0 && !s.full && expected {
					hadRoom += 100
				}
				s.until(s.now + 100)
				worked += 100
			}
			serial := dice.IntN(len(voters))
			m, who := &voters[serial], number(uint32(serial))
			switch act := dice.IntN(40); {
			case m.taken:
			case act < 8:
				var tickets []int64
				if act == 0 {
					tickets = append(tickets, -9000)
				}
				m.timely, m.holds, m.heard = m.timely || s.now < 0 || act == 0, m.holds+1, worked
				s.want((s.hold(who, tickets...) == Timely) == m.timely, "the standing is the model's")
			case act < 24 && m.holds > 0:
				m.holds, m.heard = m.holds-1, worked
				s.Leave(who)
			case act == 24 && m.timely:
				m.hand, m.heard = !m.hand, worked
				s.SetHand(who, map[bool]Hand{true: Proved}[m.hand])
			case act == 25:
				m.taken = true
				s.Taken(1, who.Serial, 0, false)
			case act == 26:
				s.full = !s.full && seed%2 == 0
			}
			var awaited, givenUp uint32
			for i := range voters {
				m := &voters[i]
				m.silent = !m.hand && m.holds == 0 && worked-m.heard >= w
				switch {
				case !m.timely || m.taken || s.now < 0:
				case m.hand || (!m.silent && hadRoom < v):
					awaited++
				default:
					givenUp++
				}
			}
			s.says(awaited, givenUp)
		}
	}
}

func TestAnExtensionThatIsLearntLateLeavesNoLatecomer(t *testing.T) {
	s := usual(t).until(100)
	s.want(s.hold(ann) == Late, "she is late by the old close")
	// One who is awaited in vain makes the gateway wary of the next.
	s.stub(number(8), -1)
	s.Barred(number(8))
	s.until(600).SetTerms(1, Terms{ClosesMs: closeMs + 500})
	s.says(1, 0)
}

func TestAStubThatIsCheckedAfterItsUploadLeavesNoLatecomer(t *testing.T) {
	s := usual(t).until(-10)
	stub := s.Arrive(1, closeMs+s.now, 0)
	s.want(s.until(10).hold(ann) == Late, "her upload is late")
	s.stub(number(8), -1)
	s.Barred(number(8))
	_, err := s.Enter(ann, Sighting{HereMs: stub.AtMs, FirstMs: stub.CameMs})
	s.want(err == nil, "her stub enters")
	s.Checked(stub)
	s.says(1, 0)
}

func TestALateVoterIsRememberedWhileAnExtensionMayBeUnread(t *testing.T) {
	terms := Terms{Whole: true, LatestMs: closeMs + 500}
	s, bob := newStory(t, &terms).until(100), number(8)
	s.want(s.stub(ann) == Late && s.stub(bob) == Late, "they are late by the old close")
	s.until(2000).stub(ann)
	terms.ClosesMs = terms.LatestMs
	s.until(200+w).SetTerms(1, terms)
	s.says(1, 0)
	s.want(s.stub(ann) == Timely, "she came before the new close")
	s.want(s.Sightings(bob) == nil, "one who fell silent is forgotten")
}

func TestAWithdrawalEndsOnlyItsOwnNotice(t *testing.T) {
	s, who := usual(t).until(-20_000), Voter{Poll: 1, Serial: 7, Turn: AnyChange}
	send := func(notice, withdraws byte) {
		s.Enter(who, Sighting{Digest: Digest{notice, withdraws}, Notice: Digest{notice}, Withdraws: withdraws == 1, HereMs: closeMs + s.now, FirstMs: Never})
		s.Leave(who)
	}
	send(1, 0)
	send(2, 1)
	send(2, 0) // which its withdrawal has overtaken
	s.until(0).says(0, 1)
	send(1, 1)
	send(3, 0) // which is late
	s.says(0, 0)

	s = usual(t).until(-20_000)
	for notice := range byte(mostSightings + 1) {
		if send(notice+1, 0); notice != mostSightings-1 { // the one that is forgotten
			send(notice+1, 1)
		}
	}
	s.until(0).says(0, 1)
}

func TestAChangeEndsOnlyItsOwnNotice(t *testing.T) {
	s := usual(t).until(-1000)
	send := func(turn uint32, notice byte) {
		who := Voter{Poll: 1, Serial: 7, Turn: turn}
		s.Enter(who, Sighting{Digest: Digest{notice}, Notice: Digest{notice}, HereMs: closeMs + s.now, FirstMs: closeMs - 1000})
		s.Leave(who)
	}
	send(AnyChange, 1)
	send(AnyChange, 2)
	send(1, 1)
	s.Taken(1, 7, 1, false)
	s.until(0).says(1, 0)
	s.until(w).says(0, 1)
	send(2, 2)
	s.Taken(1, 7, 2, false)
	send(AnyChange, 2) // a copy that was slow
	s.says(0, 0)
}

func TestAChangeThatComesAfterItsRowEndsItsNotice(t *testing.T) {
	s := usual(t).until(-100)
	send := func(turn uint32) {
		who := Voter{Poll: 1, Serial: 7, Turn: turn}
		s.Enter(who, Sighting{Notice: Digest{1}, HereMs: closeMs + s.now, FirstMs: Never})
		s.Leave(who)
	}
	send(AnyChange)
	s.Taken(1, 7, 1, false)
	send(1)
	s.until(0).says(0, 0)
}

func TestANoticeMayBeThatOfAChangeWhichWentElsewhere(t *testing.T) {
	s := usual(t).until(-20_000)
	notifier := func(serial uint32) Voter { return Voter{Poll: 1, Serial: serial, Turn: AnyChange} }
	s.stub(notifier(1))
	for serial := range uint32(4) {
		s.Taken(1, serial, 1, false)
	}
	s.until(-19_800).stub(notifier(2)) // which its row has overtaken
	s.stub(notifier(3))
	s.until(-18_800).stub(notifier(3)) // who goes on, and so has another change
	s.until(-10_000).stub(notifier(0)) // as has one who comes so much later
	s.until(0).says(0, 2)
}

func TestASecondChangeDoesNotBringBackTheNoticeOfOneThatWentElsewhere(t *testing.T) {
	s := usual(t).until(-190_000)
	send := func(serial, turn uint32, notice byte) {
		who := Voter{Poll: 1, Serial: serial, Turn: turn}
		s.Enter(who, Sighting{Digest: Digest{notice}, Notice: Digest{notice}, HereMs: closeMs + s.now, FirstMs: Never})
		s.Leave(who)
	}
	for serial := range uint32(3) {
		send(serial, AnyChange, 1)
		s.Taken(1, serial, 1, false)
	}
	s.until(-170_000)
	send(1, AnyChange, 2)
	send(2, AnyChange, 2) // whose change alone never comes
	for serial := range uint32(2) {
		send(serial, 2, 2)
		s.Taken(1, serial, 2, false)
	}
	s.until(0).says(0, 1)
}

func TestAnOlderLinkDoesNotEndTheWarningOfItsSuccessor(t *testing.T) {
	s, renewed := usual(t), ann
	renewed.Generation = 1
	s.stub(renewed)
	s.until(-20_000).stub(ann)
	s.Barred(ann)
	s.until(0).says(0, 1)
}

func TestANoticeThatItsOwnChangeHasOvertakenIsNoLoss(t *testing.T) {
	s := usual(t).until(-20_000)
	send := func(serial, turn uint32, notice byte) {
		who := Voter{Poll: 1, Serial: serial, Turn: turn}
		s.Enter(who, Sighting{Notice: Digest{notice}, HereMs: closeMs + s.now, FirstMs: Never})
		s.Leave(who)
	}
	for serial := range uint32(2) {
		send(serial, 1, 1)
		s.Taken(1, serial, 1, false)
		send(serial, AnyChange, byte(1+serial)) // the second voter's is of another change
	}
	s.until(0).says(0, 1)
}

func TestALateNoticeKeepsItsDateIfTheCloseIsPutOff(t *testing.T) {
	terms := Terms{Whole: true, LatestMs: closeMs + 500}
	s := newStory(t, &terms).until(-2000)
	send := func(notice byte) Standing {
		who, seen := s.SetApart(Voter{Poll: 1, Serial: 7, Turn: AnyChange}, Sighting{Digest: Digest{notice}, Notice: Digest{notice}, HereMs: closeMs + s.now, FirstMs: Never})
		seen, _ = s.Enter(who, seen)
		defer s.Leave(who)
		return s.Standing(who, seen.FirstMs)
	}
	send(1)
	s.until(100)
	s.want(send(2) == Late && send(1) == Timely, "only the second notice is late")
	s.until(2000)
	send(2)
	s.until(1500+w).says(0, 1)
	terms.ClosesMs = terms.LatestMs
	s.SetTerms(1, terms)
	s.want(send(2) == Timely, "it came before the new close")
	s.says(1, 0)
}
