package organiser

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// The network knows only voter numbers, so one person under two addresses would count twice. Nothing here can tell that from
// two people. Where it may be so, the change is refused until the organiser has said that they are different people.

// A Consent has the organiser's answers to the doubts about one change.
type Consent struct {
	// VotesMayShow admits weights that too few have.
	VotesMayShow bool `json:"votes_may_show"`
	// DifferentPeople says that no newcomer has had a link under another name or address.
	DifferentPeople bool `json:"different_people"`
}

// FormerKeys has the ids of members whose address was corrected, by their earlier keys.
type FormerKeys map[string]uint32

func (f *FormerKeys) note(before Voter, after roll.Voter) {
	if before.Key() != "" && before.Key() != after.Key() {
		f.add(FormerKeys{before.Key(): before.ID})
	}
}

func (f *FormerKeys) add(more FormerKeys) {
	if *f == nil {
		*f = FormerKeys{}
	}
	maps.Copy(*f, more)
}

// suspects finds the members whom a list may repeat: it has a former address of theirs, or somebody who resembles them.
type suspects struct {
	isListed map[string]bool
	// These have the keys of the list's voters.
	bySign, byAlias map[string][]string
	byID            map[uint32][]string
	// found has such a member by the key of each voter who resembles one.
	found map[string]roll.Voter
}

func newSuspects(list roll.Roll, former FormerKeys) *suspects {
	s := &suspects{map[string]bool{}, map[string][]string{}, map[string][]string{}, map[uint32][]string{}, map[string]roll.Voter{}}
	heldBy := map[string][]uint32{}
	for key, id := range former {
		loose := roll.Loosen(key)
		heldBy[loose] = append(heldBy[loose], id)
	}
	for _, v := range list {
		key := v.Key()
		s.isListed[key] = true
		signs, aliases := v.Signs()
		for _, sign := range signs {
			s.bySign[sign] = append(s.bySign[sign], key)
		}
		for _, alias := range aliases {
			s.byAlias[alias] = append(s.byAlias[alias], key)
		}
		for _, id := range heldBy[roll.Loosen(key)] {
			s.byID[id] = append(s.byID[id], key)
		}
	}
	return s
}

func (s *suspects) see(member Voter) {
	if len(s.isListed) > 0 && !s.isListed[member.Key()] {
		s.compare(member)
	}
}

// compare notes who resembles the member, whether or not the list has their present address.
func (s *suspects) compare(member Voter) {
	if member.Weight == 0 {
		return
	}
	for _, key := range s.byID[member.ID] {
		s.found[key] = member.Voter
	}
	signs, aliases := member.Signs()
	s.match(member.Voter, s.bySign, signs)
	s.match(member.Voter, s.byAlias, signs)
	s.match(member.Voter, s.bySign, aliases)
}

// match takes those whom it finds out of the index, so that many namesakes cost no more than as many strangers.
func (s *suspects) match(member roll.Voter, index map[string][]string, signs []string) {
	for _, sign := range signs {
		keys := index[sign]
		delete(index, sign)
		for _, key := range keys {
			if key == member.Key() {
				index[sign] = []string{key}
			} else {
				s.found[key] = member
			}
		}
	}
}

func (s *suspects) check(newcomers roll.Roll) error {
	for _, v := range newcomers {
		if member, ok := s.found[v.Key()]; ok {
			member.Row = v.Row
			return RollError{Obstacle: Namesake, Voter: member}
		}
	}
	return nil
}

// checkNamesakes is for a poll's own roll.
func (c census) checkNamesakes(a Addition, newcomers roll.Roll) error {
	if a.DifferentPeople {
		return nil
	}
	s := newSuspects(a.Voters, c.Corrected)
	for _, v := range c.voters {
		s.compare(v)
	}
	for _, v := range c.Recalled {
		s.see(Voter{ID: c.job.Spec().GetMaxVoters(), Voter: v}) // which is nobody's id
	}
	return s.check(newcomers)
}

// checkNewcomers is for a standing roll, where one who has left may also have voted in an open poll.
func (e *editor) checkNewcomers(open []*Poll, a *Amendment) error {
	var newcomers roll.Roll
	isBack := map[uint32]bool{}
	for _, c := range e.changes {
		if c.after.Weight > 0 && (c.joins() || c.before.Likeness() != c.after.Likeness()) {
			newcomers, isBack[c.after.ID] = append(newcomers, c.after.Voter), true
		}
	}
	if e.DifferentPeople || len(newcomers) == 0 {
		return nil
	}
	for _, p := range open {
		if a.Left > 0 { // which is how a changed address looks in a whole roll
			return RollError{Obstacle: MayHaveMoved, Count: p.Number}
		}
		gone := e.predecessors[p]
		mayVote := len(newcomers)
		for id, moved := range e.shifts[p] {
			if isBack[id] && moved.now.Voted {
				mayVote--
			} else if !isBack[id] && moved.now.Weight == 0 && moved.then.Weight > 0 && (moved.now.Voted || p.lacksTurnout()) {
				gone = append(gone, moved.then)
			}
		}
		if mayVote > 0 && len(gone) > 0 {
			first := slices.MinFunc(gone, func(a, b Voter) int { return cmp.Compare(a.ID, b.ID) })
			return RollError{Obstacle: MayBeBack, Voter: first.Voter, Count: p.Number}
		}
	}
	e.compareListed(len(open) > 0)
	if a.Remakes { // any of the newcomers may be a member whom this store has missed
		for _, c := range e.changes {
			e.suspects.compare(c.after)
		}
	}
	if err := e.suspects.check(newcomers); err != nil {
		return err
	}
	if len(open) > 0 && len(a.Predecessors) > 0 && len(newcomers) > 1 { // one of whom is the successor
		return RollError{Obstacle: MayHaveMoved, Count: open[0].Number}
	}
	return nil
}

// compareListed is for the members whose addresses the list has, since it may repeat them all the same.
// One whose address passes to a successor loses their link, and so matters only while a poll is open.
func (e *editor) compareListed(isPollOpen bool) {
	for _, v := range e.Join {
		member := e.listed[v.Key()]
		if isPollOpen || v.Name == "" || member.Name == "" || v.Likeness() == member.Likeness() {
			e.suspects.compare(member)
		}
	}
}
