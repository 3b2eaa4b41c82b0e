package rollchange

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A pass is made from its number, and the network keeps count: each spare number goes with either a larger roll or
// a revocation, and its pass is made only once the network has that. So even an old copy of the store can tell which numbers
// are free, and that it has missed something. It then gives nobody a pass at a new address until it has been told what.

// A Census is what the store knows of a poll's own roll, beside the network's count of it.
type Census struct {
	Roll
	holders []Member
	// size counts the holders, of whom a glance has only a few.
	size int
}

// Census is for a poll's own roll.
func (r Roll) Census() Census {
	holders := slices.Collect(r.Members)
	r.Members = slices.Values(holders)
	c := Census{r, holders, len(holders)}
	if c.keepsNumbers() {
		// The size must be that of the revision which a change will follow, even if a later one has just been read.
		c.Counted = r.CountIn(r.Job)
	}
	return c
}

// Glance is a census of a roll of this size, for [Census.Unlisted], [Census.Untold] and [Census.Spare] alone. Where voters keep their
// numbers, Members need have only those whose link was replaced, and the one with the last number.
func (r Roll) Glance(size int) Census {
	c := r.Census()
	c.size = size
	return c
}

// KeepsNumbers reports whether a poll's voters keep their numbers when they get a new link. They do unless version 2 made it.
func KeepsNumbers(job *api.Job) bool { return job.Spec().GetVersion() != 0 }

func (c Census) keepsNumbers() bool { return KeepsNumbers(c.Job) }

// CountIn returns the count of a poll's own roll that its record gives. In a poll of version 2 that is one gateway's word.
func (s *State) CountIn(job *api.Job) client.Roll {
	if KeepsNumbers(job) {
		return client.Roll{Size: max(s.Ledger.Size, records.OwnRoll(job.GetId(), job.Spec()).Size)}
	}
	return client.Roll{Size: job.RollSize(), Revoked: job.GetRoll().GetRevoked()}
}

// firstSize is how many voters the poll began with.
func (c Census) firstSize() uint32 { return c.Job.Spec().GetRollSize() }

// isCounted is false for a poll that began with no voters. The network keeps no count of its numbers.
func (c Census) isCounted() bool { return c.firstSize() > 0 }

// afterOwn is the voter number after the last that the store has.
func (c Census) afterOwn() (next uint32) {
	for _, v := range c.holders {
		next = max(next, v.Serial+1)
	}
	return next
}

// next is the first voter number that has not been given out.
func (c Census) next() uint32 {
	next := c.afterOwn()
	if !c.isCounted() && next > 0 {
		return next
	}
	return max(next, c.Counted.Size+c.Counted.Revoked)
}

// Spare is how many numbers are left.
func (c Census) Spare() uint32 {
	most := c.Job.Spec().GetMaxVoters()
	return most - min(most, c.next())
}

func (c Census) holder(serial uint32) (Member, bool) {
	place := slices.IndexFunc(c.holders, func(v Member) bool { return v.Serial == serial })
	if place < 0 {
		return Member{}, false
	}
	return c.holders[place], true
}

// ByNumber names a member by their voter number, whatever the others are called.
func ByNumber(serial uint32) string { return fmt.Sprint("#", serial) }

// find returns the number of a voter who is named by number, address or name.
// Where members are named with numbers it refuses to guess; "#2" is always a voter number, and on a roll with member numbers "2" never is.
func (c Census) find(who string) (uint32, error) {
	named := roll.Voter{Name: who}
	digits, onlyNumber := strings.CutPrefix(who, "#")
	if !onlyNumber && slices.ContainsFunc(c.holders, func(v Member) bool { return v.MemberNo != "" }) {
		v, err := Find(slices.Values(c.holders), who)
		return v.Serial, err
	}
	if number, err := strconv.ParseUint(digits, 10, 32); err == nil {
		namesake := slices.IndexFunc(c.holders, func(v Member) bool { return v.Name == who })
		if onlyNumber || namesake < 0 || c.holders[namesake].Serial == uint32(number) {
			return uint32(number), nil
		}
		return 0, Error{Obstacle: NameOrNumber, Voter: named, Number: c.holders[namesake].Serial}
	}
	v, err := Find(slices.Values(c.holders), who)
	return v.Serial, err
}

// lacksFirstRoll reports whether the store is without some of the voters that the poll began with.
func (c Census) lacksFirstRoll() bool {
	known := make([]bool, c.firstSize())
	note := func(serial uint32) {
		if serial < c.firstSize() {
			known[serial] = true
		}
	}
	for _, v := range c.holders {
		note(v.Serial)
	}
	for _, serial := range slices.Concat(c.Replaced, c.Revocations) {
		note(serial)
	}
	return slices.Contains(known, false) || (c.isCounted() && len(c.holders)+len(c.Recalled) == 0)
}

// Unlisted is how many on the network's roll the store does not know of.
func (c Census) Unlisted() int {
	if !c.isCounted() {
		return 0
	}
	known := c.size + len(c.Recalled)
	if u := c.Issuing; u != nil && u.Grows != nil && !u.Entered {
		known += int(u.Grows.Size - u.Grows.Before)
	}
	if u := c.Issuing; u != nil && u.Change != nil {
		known = max(known, int(u.Change.Size))
	}
	return max(0, int(c.Counted.Size)-known)
}

// An Untold is a revoked voter number whose new link, if there is one, another copy of the store has made.
// That adds nobody to the roll, but it can take a member to an address that would pass for a newcomer's.
type Untold struct {
	Number uint32 `json:"number"`
	// Holder is empty if the number itself was given out by that copy.
	Holder string `json:"holder,omitempty"`
}

// Untold returns the replaced links that the store cannot account for.
func (c Census) Untold() (all []Untold) {
	if !c.keepsNumbers() {
		return c.untoldInV2()
	}
	holders := map[uint32]Member{}
	for _, v := range c.holders {
		if c.Ledger.Generations[v.Serial] > 0 {
			holders[v.Serial] = v
		}
	}
	for _, serial := range slices.Sorted(maps.Keys(c.Ledger.Generations)) {
		holder := holders[serial]
		if c.Ledger.Generations[serial] > max(holder.Generation, c.Ledger.Told[serial]) && !c.Issuing.IsReplacing(serial) {
			all = append(all, Untold{serial, holder.Label()})
		}
	}
	return all
}

func (c Census) isUntold(serial uint32) bool {
	return slices.ContainsFunc(c.Untold(), func(u Untold) bool { return u.Number == serial })
}

// checkTold refuses a store that does not know where a new link went.
func (c Census) checkTold() error {
	untold := c.Untold()
	if len(untold) == 0 {
		return nil
	}
	refusal := Error{Obstacle: UntoldReplacement, Number: untold[0].Number, Voter: roll.Voter{Name: untold[0].Holder}}
	if slices.Contains(c.Revoking, refusal.Number) {
		refusal.Obstacle = HalfReplaced
	}
	return refusal
}

// hasOtherList finds what the roll's size and generations do not show: voters who were added to a
// poll that began with none, or a change that took the place of one that a reset had lost.
func (c Census) hasOtherList() bool {
	l := c.Ledger
	if len(l.Digest) == 0 || bytes.Equal(l.Digest, l.Vouched) {
		return false
	}
	return !bytes.Equal(l.Digest, c.DigestOf(c.Registrar, c.holders))
}

// CheckWhole refuses a store that cannot tell who has a link already.
func (c Census) CheckWhole() error {
	unlisted := c.Unlisted()
	if unlisted > 0 && c.lacksFirstRoll() {
		return Error{Obstacle: NoRoll}
	}
	switch err := c.checkTold(); {
	case err != nil:
		return err
	case unlisted > 0:
		return Error{Obstacle: UnlistedVoters, Count: uint64(unlisted)}
	case c.hasOtherList():
		return Error{Obstacle: OtherList}
	}
	return nil
}

// CheckNotListed refuses an issuing whose addresses have been given other links since it was planned.
func (c Census) CheckNotListed(u *Issuing) error {
	return c.draft(Request{Join: u.Voters}).checkNotListed(u.Members())
}
