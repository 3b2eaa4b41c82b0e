package rollchange

import (
	"cmp"
	"iter"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A directory has the members whom some texts may name, up to two for each reading of a text.
type directory map[reading][]Member

// A reading takes a text for one thing that a member has.
type reading struct {
	as   field
	text string
}

type field int

// The first of these that fits anybody settles what a text means. So a name that two members have fits both, though only one lacks an address.
const (
	memberNumber field = iota
	voterNumber
	emailAddress
	fullName
)

func readingsOf(who string) []reading {
	return []reading{{memberNumber, roll.Voter{MemberNo: who}.Key()}, {voterNumber, who}, {emailAddress, keyOf(who)}, {fullName, keyOf(who)}}
}

// Naming returns a text that a request can take for no other member of a standing roll.
func Naming(v Member) string { return cmp.Or(v.MemberNo, v.Email, ByNumber(v.Serial)) }

func directoryFor(names []string) directory {
	d := directory{}
	for _, who := range names {
		if who != "" {
			for _, r := range readingsOf(who) {
				d[r] = nil
			}
		}
	}
	return d
}

// see knows one who has left only by what the roll tells them apart by, so that a removal can be asked for again.
func (d directory) see(v Member) {
	if len(d) == 0 {
		return
	}
	note := func(r reading) {
		if others, isNamed := d[r]; isNamed && len(others) < 2 {
			d[r] = append(others, v)
		}
	}
	note(reading{voterNumber, ByNumber(v.Serial)})
	if v.MemberNo != "" {
		note(reading{memberNumber, v.Key()})
	}
	if v.Weight > 0 || v.MemberNo == "" {
		note(reading{emailAddress, keyOf(v.Email)})
	}
	if v.Weight > 0 || v.MemberNo+v.Email == "" {
		note(reading{fullName, keyOf(v.Name)})
	}
}

// find may return one who has left.
func (d directory) find(who string) (Member, error) {
	for _, r := range readingsOf(who) {
		if found := d[r]; len(found) == 1 {
			return found[0], nil
		} else if len(found) > 1 {
			return Member{}, Error{Obstacle: NamesSeveral, Voter: roll.Voter{Name: who}}
		}
	}
	return Member{}, Error{Obstacle: NotListed, Voter: roll.Voter{Name: who}}
}

// Find returns the one member whom a request would take a text for. They may have left.
func Find(members iter.Seq[Member], who string) (Member, error) {
	d := directoryFor([]string{who})
	for v := range members {
		d.see(v)
	}
	return d.find(who)
}
