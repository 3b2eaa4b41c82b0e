package awaited

import "testing"

// askForRoom has some voters send stubs, and returns those who are given room.
func (s *story) askForRoom(from, until uint32) (given []Voter) {
	s.cfg.Voters = 1 << 17
	for serial := from; serial < until; serial++ {
		who := number(serial)
		if s.stub(who); s.MayGiveRoom(who) {
			s.GaveRoom(who)
			given = append(given, who)
		}
	}
	return given
}

func TestNearACloseRoomIsGivenOnlyAsFastAsItIsUsed(t *testing.T) {
	s := usual(t).until(-20_000)
	first := s.askForRoom(0, 2000)
	if again := s.askForRoom(0, 2000); len(first) != leastUnused || len(again) != leastUnused {
		t.Fatalf("with no upload, %d voters are given room, and %d when all ask again", len(first), len(again))
	}
	s.upload(first[0])
	s.Taken(1, first[1].Serial, 0, false) // through another gateway
	if more := s.askForRoom(1000, 2000); len(more) != 2*(1+roomSeconds) {
		t.Errorf("two have used their room, and %d more are given some", len(more))
	}
}

func TestVotersWhoNeverUploadKeepNobodyFromRoomForLong(t *testing.T) {
	s := usual(t).until(-20_000)
	for ; s.now <= -20_000+(roomLasts+reviewEvery).Milliseconds(); s.until(s.now + 1000) {
		s.askForRoom(0, leastUnused)
	}
	if others := s.askForRoom(1000, 2000); len(others) != leastUnused {
		t.Errorf("%d others are given room", len(others))
	}
}

func TestRoomIsNotHeldBackFarFromACloseOrAfterIt(t *testing.T) {
	if given := usual(t).askForRoom(0, 2000); len(given) != 2000 {
		t.Errorf("far from the close, %d are given room", len(given))
	}
	s := usual(t).until(-1000)
	s.askForRoom(0, 2000)
	if given := s.until(0).askForRoom(0, 2000); len(given) != 2000 {
		t.Errorf("at the close, %d are given room", len(given))
	}
}
