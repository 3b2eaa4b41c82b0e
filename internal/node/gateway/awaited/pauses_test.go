package awaited

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// pause sends a stub that finds no room, and returns when its voter is to be back.
func (s *story) pause(who Voter, left time.Duration) int64 {
	standing := s.hold(who)
	defer s.Leave(who)
	return s.now + s.Pause(who, standing, left, 1).Milliseconds()
}

// gather has so many voters come and stay, too slowly to raise the pace. At the least pace, 80 are a second's worth.
func (s *story) gather(voters uint32) *story {
	s.cfg.Voters = 1 << 17
	for serial := range voters {
		s.until(s.now + 10).hold(number(1000 + serial))
	}
	return s
}

func TestACrowdComesBackAtTheSameRateWhateverItsSize(t *testing.T) {
	for _, size := range []int{160, 800, 4800} {
		s := usual(t)
		s.cfg.Voters, s.full = size, true
		back, returns := make([]int64, size), 0
		for s.until(-200_000); s.now < 0; s.until(s.now + 100) {
			for i := range back[:min(size, int(s.now+200_100)/10)] {
				if back[i] == 0 || back[i] <= s.now {
					back[i], returns = s.pause(number(uint32(i)), time.Hour)|1, returns+1
				}
			}
		}
		if perSecond := (returns - size) / 200; perSecond < 56 || perSecond > 88 || len(s.asked) > 0 {
			t.Errorf("of %d voters, %d came back each second, and the ledger was asked about %d; want about 80, and none", size, perSecond, len(s.asked))
		}
		s.says(uint32(size), 0)
	}
}

func TestACrowdsLastVotersDoNotTrickleIn(t *testing.T) {
	s := usual(t).gather(30*80 - 90).until(-1000)
	for serial := range uint32(90) {
		s.want(s.pause(number(serial), time.Hour) <= 33_000, "each of 30 s of voters is back within 4 s of that")
	}
}

// A voter asks again everywhere once one gateway has refused their ballot.
func TestAVoterWhoAsksAgainEarlyKeepsTheirPlace(t *testing.T) {
	s := usual(t).gather(30*80 - 90).until(-30_000)
	for serial := range uint32(90) {
		s.pause(number(100+serial), time.Hour)
	}
	back := s.pause(ann, time.Hour)
	s.want(s.until(back-10_000).pause(ann, time.Hour) == back, "the second pause ends when the first would have")
	s.want(s.until(back-10).pause(ann, time.Hour) > back+1000, "one who is back on time and finds no room waits anew")
}

func TestAPauseIsNeitherSilenceNorRoom(t *testing.T) {
	const others = 3600
	s := usual(t).until(-1000 - 10*others)
	s.cfg.Voters = 1 << 17
	for serial := range uint32(others) {
		s.until(s.now + 10).stub(number(100 + serial))
	}
	back := s.pause(ann, time.Hour)
	s.want(back > v, "the pause is longer than V")
	s.until(back+w-100).says(1, others)
	s.until(back+w+1000).says(0, others+1)
	s.want(s.Away() == 0, "nobody is still expected back")
}

func TestNoPollIsClearedWhileRequestsFromBeforeItsCloseAreUnread(t *testing.T) {
	s := usual(t).until(-6000)
	s.SetLag(5 * time.Second)
	s.until(4000).says(1, 0)
	a := s.Arrive(1, closeMs-500, 4500*time.Millisecond)
	s.want(a.AtMs == closeMs-500, "a request keeps the date of its bytes")
	s.Checked(a)
	s.SetLag(0)
	s.until(4010).says(0, 0)
	s.SetLag(5 * time.Second)
	s.want(s.until(4020).Arrive(1, closeMs-500, 4520*time.Millisecond).AtMs >= closeMs, "nothing gets a ticket once the poll has been cleared")
}

func TestAPollThatIsClearedWithRequestsUnreadSaysSo(t *testing.T) {
	s := usual(t).until(-50_000)
	s.SetLag(40 * time.Second)
	s.until(v-10).says(1, 0)
	s.until(v).says(0, 1)
	s.until(40_000).says(0, 0)
}

func TestABacklogHoldsTheSealPastVWhileTimelyVotersComeOutOfIt(t *testing.T) {
	s := usual(t).until(-50_000)
	s.SetLag(40 * time.Second)
	s.until(v - 1000)
	s.Enter(ann, Sighting{HereMs: closeMs - 11_000, FirstMs: closeMs - 11_000})
	s.Leave(ann)
	s.Taken(1, ann.Serial, 0, false)
	s.until(v+1000).says(1, 1)
	s.until(v+w).says(0, 1)
}

// A restart forgets who is away, and the seal warns of one only in the last minute.
func TestNoPauseOutlastsTheWarningOfARestart(t *testing.T) {
	s := usual(t).gather(90 * 80).until(-70_000)
	for serial := range uint32(90) {
		s.want(s.pause(number(serial), time.Hour) < 0, "the voter is back by the close")
	}
}

func TestNoPauseOutlastsThatWarningIfTheCloseMoves(t *testing.T) {
	for name, terms := range map[string]Terms{
		"earlier": {ClosesMs: 3_600_000, EarliestMs: closeMs - 100_000, LatestMs: closeMs + 3_600_000},
		"later":   {ClosesMs: -60_000, EarliestMs: closeMs - 60_000, LatestMs: closeMs + 3_600_000},
		"unread":  {ClosesMs: -62_000, EarliestMs: closeMs - 62_000, LatestMs: closeMs + 3_600_000},
	} {
		s := newStory(t, &terms).gather(90 * 80).until(-61_000)
		for serial := range uint32(90) {
			s.want(s.pause(number(serial), time.Hour) < 0, "the voter is back by a close that is moved "+name)
		}
	}
}

func TestAVoterWhoFindsTheMemoryFullIsInTheBeat(t *testing.T) {
	for _, test := range []struct {
		comes   int64
		givenUp uint32
	}{{-61_000, 0}, {-1000, 1}, {0, 0}} {
		s := usual(t).until(test.comes)
		s.cfg.Voters = 1
		s.hold(ann)
		_, err := s.Enter(number(8), Sighting{HereMs: closeMs + s.now, FirstMs: Never})
		s.want(err != nil, "the second voter is refused")
		s.Taken(1, ann.Serial, 0, false)
		s.until(0).says(0, test.givenUp)
	}
}

func TestAWaitInTheLobbyHoldsASealAndLengthensNoPause(t *testing.T) {
	s := usual(t).until(-6000)
	before := s.timeFor(1)
	s.SetLag(0)
	s.SetLobbyWait(5 * time.Second)
	s.want(s.timeFor(1) == before, "a voter who has a connection is back as soon as ever")
	s.until(4000).says(1, 0)
	s.until(5010).says(0, 0)
}

// The gateway counts 3,000 voters a second in another shard, and none in the crowd's.
func TestASlowShardsCrowdDoesNotComeBackAtTheOtherShardsPace(t *testing.T) {
	const crowd, elsewhere = 6000, 2
	s := usual(t).gather(crowd)
	s.SetTerms(elsewhere, Terms{Shard: 1, ClosesMs: closeMs, Whole: true})
	for serial := range uint32(6000) {
		s.until(s.now + int64(serial%3/2)).stub(Voter{Poll: elsewhere, Serial: serial, Weight: 1})
		s.Taken(elsewhere, serial, 0, false)
	}
	s.want(s.pause(ann, time.Hour)-s.now >= 8000, "they come back at about 500 a second")
	s.want(s.pause(number(8), 10*time.Second)-s.now < 7000, "or sooner, if time is short")
	s.want(s.pause(Voter{Poll: elsewhere, Serial: 1 << 20, Weight: 1}, time.Hour)-s.now < 1000, "a voter of the other shard waits for none of them")
}

// Nothing says which poll a connection in the lobby is for, or that it brings no ticket.
func TestBugACrowdInTheLobbyHoldsOtherPollsSeals(t *testing.T) {
	if bugtest.Open(t, `the beat awaits 1 and has given up 0; want 0 and 0`) {
		return
	}
	s := usual(t).until(-40_000)
	s.SetLobbyWait(20 * time.Second)
	s.until(w).says(0, 0)
}
