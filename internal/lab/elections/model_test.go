package elections

// This file imports nothing of the product.

import (
	"fmt"
	"slices"
)

var regions = []string{"North", "South"}

// A member is known by their index in the roll, which they keep if they leave.
type member struct {
	region  string
	weight  uint64
	present bool
}

// A seat is a contest as the organiser writes it. With no region, it is for everybody.
type seat struct {
	title, region string
	weighted      bool
}

// weightOf is zero for one who may not vote in it.
func (s seat) weightOf(m member) uint64 {
	switch {
	case !m.present, s.region != "" && s.region != m.region:
		return 0
	case s.weighted:
		return m.weight
	}
	return 1
}

// A tally is of a contest's two options.
type tally struct {
	Ballots int
	Totals  [2]uint64
}

func (t tally) plus(other tally) tally {
	return tally{t.Ballots + other.Ballots, [2]uint64{t.Totals[0] + other.Totals[0], t.Totals[1] + other.Totals[1]}}
}

func (t tally) weight() uint64 { return t.Totals[0] + t.Totals[1] }

func (t *tally) add(option int, weight uint64) {
	t.Ballots++
	t.Totals[option] += weight
}

type contest struct {
	seat
	ended, cancelled bool
	online, paper    tally
	counted          map[int]bool
	// everHad are all who could vote in it at some time, and atOnce the most at any one. Neither has those who were moved out.
	everHad map[int]bool
	atOnce  int
	// heaviest is the most that the whole roll has weighed while it was open.
	heaviest uint64
	// hasShares says that somebody has weighed more than 1 meanwhile. If not, it counts members, and a newcomer has no leaver's vote.
	hasShares bool
	atClose   []member
}

func (c *contest) hasResult() bool { return c.ended && !c.cancelled }

// A model has a roll, and the contests of its latest election.
type model struct {
	members  []member
	contests []*contest
	// paid counts the rolls and contests, each of which costs a coin.
	paid uint64
}

func (m *model) open() (places []int) {
	for place, c := range m.contests {
		if !c.ended {
			places = append(places, place)
		}
	}
	return places
}

func (m *model) launch(seats []seat) {
	m.contests, m.paid = nil, m.paid+uint64(len(seats))
	for _, s := range seats {
		m.contests = append(m.contests, &contest{seat: s, counted: map[int]bool{}, everHad: map[int]bool{}})
	}
	m.setRoll(m.members)
}

func (m *model) setRoll(members []member) {
	before := m.members
	m.members = members
	for _, place := range m.open() {
		c, voters, weight := m.contests[place], 0, uint64(0)
		for who, member := range members {
			if c.everHad[who] && c.weightOf(before[who]) > 0 && member.present && c.weightOf(member) == 0 {
				delete(c.everHad, who)
				c.atOnce--
			}
			c.hasShares = c.hasShares || c.weightOf(member) > 1
			if weight += (seat{weighted: true}).weightOf(member); c.weightOf(member) > 0 {
				c.everHad[who], voters = true, voters+1
			}
		}
		c.atOnce, c.heaviest = max(c.atOnce, voters), max(c.heaviest, weight)
	}
}

func (m *model) mayVote(who, place int) bool {
	c := m.contests[place]
	return !c.ended && !c.counted[who] && c.weightOf(m.members[who]) > 0
}

func (m *model) vote(who, place, option int) {
	c := m.contests[place]
	c.online.add(option, c.weightOf(m.members[who]))
	c.counted[who] = true
}

func (m *model) end(place int, cancelled bool) {
	c := m.contests[place]
	c.ended, c.cancelled, c.atClose = true, cancelled, slices.Clone(m.members)
}

// addPaper counts each sender's option as an online ballot would have been at each contest's close. It returns those whose papers count.
func (m *model) addPaper(options map[int]int) (struckOff []int) {
	for who, option := range options {
		if slices.ContainsFunc(m.contests, func(c *contest) bool { return c.counted[who] }) {
			continue
		}
		for _, c := range m.contests {
			if c.hasResult() && who < len(c.atClose) && c.weightOf(c.atClose[who]) > 0 {
				c.paper.add(option, c.weightOf(c.atClose[who]))
				c.counted[who], struckOff = true, append(struckOff, who)
			}
		}
	}
	slices.Sort(struckOff)
	return slices.Compact(struckOff)
}

// check holds whatever has been accepted to the rules of any election. It is enough that somebody could break one, by voting now.
func (m *model) check() error {
	for who, member := range m.members {
		var seats []string
		for _, c := range m.contests {
			if c.region != "" && (c.counted[who] || (!c.ended && c.weightOf(member) > 0)) {
				seats = append(seats, c.title)
			}
		}
		if len(seats) > 1 {
			return fmt.Errorf("member %d has a vote in each of %q", who, seats)
		}
	}
	for _, place := range m.open() {
		c := m.contests[place]
		weight := c.online.weight()
		for who, member := range m.members {
			if !c.counted[who] {
				weight += c.weightOf(member)
			}
		}
		if c.hasShares && weight > c.heaviest {
			return fmt.Errorf("%q can count a weight of %d, and the roll has never weighed over %d", c.title, weight, c.heaviest)
		}
	}
	return nil
}

// An outcome is what a front end says of a contest.
type outcome struct {
	tally
	Voters int
}

// compare takes any size from the most voters that a contest has had at once to all that it has had. Those differ only if some left and others came.
func (c *contest) compare(got outcome) error {
	want := c.online.plus(c.paper)
	if least := max(c.atOnce, want.Ballots); got.tally != want || got.Voters < least || got.Voters > max(len(c.everHad), 1) {
		return fmt.Errorf("%q has %+v of %d voters; want %+v of %d to %d", c.title, got.tally, got.Voters, want, least, len(c.everHad))
	}
	return nil
}
