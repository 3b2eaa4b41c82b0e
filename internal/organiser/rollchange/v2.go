package rollchange

import (
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// In a poll that version 2 made, a replacement revokes a voter number, and moves its holder to a spare one.

// IsRevoked reports whether the log is known to have revoked a number.
func (s *State) IsRevoked(serial uint32) bool {
	_, found := slices.BinarySearch(s.Revocations, serial)
	return found
}

// Retired returns, in order, the revoked numbers whose new links are accounted for.
func (s *State) Retired() []uint32 { return Union(s.Replaced, s.Told) }

// NoteMove notes that this store has revoked a member's number, and given them another.
func (s *State) NoteMove(old Member) {
	s.Former, s.Revoking = withEntry(s.Former, old.Serial, old.Voter), without(s.Revoking, old.Serial)
	s.Replaced, s.Revocations = append(s.Replaced, old.Serial), Union(s.Revocations, []uint32{old.Serial})
}

// Union returns voter numbers in order, each once.
func Union(a, b []uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func without(serials []uint32, serial uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(serials), func(other uint32) bool { return other == serial })
}

func (c Census) planV2Addition(u *Issuing, newcomers []Member, request Request) error {
	if next := c.next(); u.End() > next && c.isCounted() {
		// A replaced pass takes a number, and adds nobody to the roll.
		u.Grows = &organising.Enlargement{Poll: c.Job.GetId(), Before: next - c.Counted.Revoked, Size: u.End() - c.Counted.Revoked}
	}
	return c.checkFollowsOn(u.First, newcomers, request)
}

func (c Census) planV2Replacement(old uint32, request Request) (*Issuing, error) {
	serial, err := c.firstNumber(request.First)
	if err != nil {
		return nil, err
	}
	if c.isCounted() && c.IsRevoked(old) && slices.Contains(c.Revoking, old) {
		// The network has counted this replacement already, so it is planned as things stood before that.
		before := *c.State
		before.Revocations = without(c.Revocations, old)
		c.State, c.Counted.Revoked = &before, c.Counted.Revoked-1
		serial = c.next()
	}
	holder, isHeld := c.holder(old)
	_, isTaken := c.holder(serial)
	switch {
	case request.First != nil && c.isCounted():
		return nil, Error{Obstacle: FirstNotWanted}
	case isTaken, slices.Contains(c.Retired(), serial):
		return nil, Error{Obstacle: NumberTaken, Number: serial}
	case !isHeld && slices.Contains(c.Retired(), old):
		return nil, Error{Obstacle: NumberRetired, Number: old}
	case !isHeld:
		return nil, Error{Obstacle: HolderUnknown, Number: old}
	case serial >= c.Job.Spec().GetMaxVoters():
		return nil, Error{Obstacle: NoSpareNumber}
	}
	moved, err := c.renew(holder, request)
	if err == nil && moved.Key() != holder.Key() {
		err = c.checkFollowsOn(serial, []Member{moved}, request)
	}
	return &Issuing{First: serial, Voters: roll.Roll{moved.Voter}, Replaces: &old}, err
}

// checkFollowsOn is for a poll that began with no voters, whose passes leave no trace in the log. The organiser
// names a number above all that were given out. So if another copy has given out any, that is not the store's own next number.
func (c Census) checkFollowsOn(first uint32, newcomers []Member, request Request) error {
	if c.isCounted() || request.DifferentPeople {
		return nil
	}
	named := slices.IndexFunc(newcomers, func(v Member) bool { return v.Key() != "" })
	if next := c.afterOwn(); named >= 0 && first != next {
		return Error{Obstacle: NumbersUnseen, Number: next, Voter: newcomers[named].Voter}
	}
	return nil
}

func (c Census) untoldInV2() (all []Untold) {
	known, holders := slices.Concat(c.Replaced, c.Told), map[uint32]string{}
	// The console of version 2.0 kept no list. But only this store can have moved an added voter from the
	// number that is their id, or left a number of the first roll with no holder.
	for _, v := range c.holders {
		if v.ID >= c.firstSize() && v.Serial != v.ID {
			known = append(known, v.ID)
		}
		if c.IsRevoked(v.Serial) && !c.Issuing.IsReplacing(v.Serial) {
			holders[v.Serial] = v.Label()
		}
	}
	// A store that has every live link has missed nothing, whoever had a revoked number in between.
	hasAll := c.Unlisted() == 0 && len(c.Recalled) == 0 && len(holders) == 0
	if hasAll || !c.isCounted() {
		return nil
	}
	slices.Sort(known)
	for _, serial := range c.Revocations {
		holder, held := holders[serial]
		if _, found := slices.BinarySearch(known, serial); !found && !c.Issuing.IsReplacing(serial) && (held || serial >= c.firstSize()) {
			all = append(all, Untold{serial, holder})
		}
	}
	return all
}
