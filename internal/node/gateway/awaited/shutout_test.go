package awaited

import "testing"

func TestALatecomerWhoFindsTheMemoryFullIsInTheBeatIfAnExtensionMadeThemTimely(t *testing.T) {
	for _, test := range []struct {
		extendedTo int64
		givenUp    uint32
	}{{500, 0}, {5000, 1}} {
		s := usual(t).until(-1000)
		s.cfg.Voters = 1
		s.hold(ann)
		s.until(1000)
		_, err := s.Enter(number(8), Sighting{HereMs: closeMs + s.now, FirstMs: Never})
		s.want(err != nil, "the second voter is refused")
		s.Taken(1, ann.Serial, 0, false)
		s.SetTerms(1, Terms{ClosesMs: closeMs + test.extendedTo, Whole: true})
		s.until(5000).says(0, test.givenUp)
	}
}
