package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// memberKey is empty only for no number. A spreadsheet may have dropped its zeros.
func memberKey(number string) string {
	if number = strings.ToLower(strings.TrimSpace(number)); number == "" {
		return ""
	}
	return "#" + strings.TrimLeft(number, "0")
}

// placesOf is by member key. It refuses a list that could give one member two links.
func placesOf(voters []Voter) (map[string]uint32, error) {
	places := map[string]uint32{}
	for place, v := range voters {
		key := memberKey(v.MemberNo)
		switch _, isTaken := places[key]; {
		case (key == "") != (memberKey(voters[0].MemberNo) == ""):
			return nil, errors.New("some voters have a MemberNo, and some have none")
		case isTaken:
			return nil, fmt.Errorf("member number %q is in the list twice", v.MemberNo)
		case key != "":
			places[key] = uint32(place)
		}
	}
	return places, nil
}

// Place finds a member by their MemberNo.
func (m Members) Place(memberNo string) (place uint32, found bool) {
	key := memberKey(memberNo)
	at := slices.IndexFunc(m.Voters, func(v Voter) bool { return memberKey(v.MemberNo) == key })
	if at < 0 || key == "" {
		return 0, false
	}
	return uint32(at), true
}

// A Comparison says how a later export differs from a roll's list.
type Comparison struct {
	// Members is the list with the newcomers at its end, and the others as they were. Keep it, and give it to [StandingRoll.Enlarge].
	Members Members
	// Joined need a link. Absent are for [StandingRoll.Revoke], and include those who had left already. Both are places.
	Joined, Absent []uint32
	// Changed has, by place, those who now have another weight or group: see [StandingRoll.Replace].
	Changed map[uint32]Voter
}

// Compare matches an export of all present members, in any order, to the list by their numbers. It changes nothing.
func (m Members) Compare(export []Voter) (Comparison, error) {
	places, err := placesOf(m.Voters)
	later, laterErr := placesOf(export)
	if err := errors.Join(err, laterErr); err != nil {
		return Comparison{}, err
	}
	if len(places) < len(m.Voters) || len(later) < len(export) {
		return Comparison{}, errors.New("only lists that have member numbers can be compared")
	}
	c := Comparison{Members: m, Changed: map[uint32]Voter{}}
	c.Members.Voters = slices.Clone(m.Voters)
	for _, v := range export {
		if place, isListed := places[memberKey(v.MemberNo)]; !isListed {
			c.Joined, c.Members.Voters = append(c.Joined, uint32(len(c.Members.Voters))), append(c.Members.Voters, v)
		} else if was := m.Voters[place]; max(was.Weight, 1) != max(v.Weight, 1) || was.Group != v.Group {
			c.Changed[place] = v
		}
	}
	for place, v := range m.Voters {
		if _, stays := later[memberKey(v.MemberNo)]; !stays {
			c.Absent = append(c.Absent, uint32(place))
		}
	}
	return c, nil
}
