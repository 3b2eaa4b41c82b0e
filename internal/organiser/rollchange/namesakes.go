package rollchange

import "github.com/quorumglass/quorumglass/internal/organiser/roll"

// The network knows only voter numbers, so one person under two addresses would count twice. Nothing here can tell that from
// two people. Where it may be so, the change is refused until the organiser has said that they are different people.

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
		if v.MemberNo != "" {
			break
		}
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

func (s *suspects) see(member Member) {
	if len(s.isListed) > 0 && !s.isListed[member.Key()] {
		s.compare(member)
	}
}

// compare notes who resembles the member, whether or not the list has their present address.
func (s *suspects) compare(member Member) {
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
			return Error{Obstacle: Namesake, Voter: member}
		}
	}
	return nil
}
