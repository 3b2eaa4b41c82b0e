package awaited

// When each of a voter's ballots and notices came, and which of them still stand.

import (
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// AnyChange is the turn of a voter who has given notice of a change, and does not know its turn.
const AnyChange = intake.MaxTurn + 1

// A Digest names a ballot.
type Digest = [32]byte

// A Sighting is what is known of when one ballot came.
type Sighting struct {
	Digest Digest
	// Notice is what the tickets of a change's notice name. It is zero for a first ballot.
	Notice Digest
	// HereMs is when it, or its stub, first came to this run. FirstMs is that, or a ticket's time if that is earlier.
	HereMs, FirstMs int64
	// From is who first brought it here.
	From limit.Caller
	// Dialled says that it came on a connection of its voter's own, which cost a handshake.
	Dialled bool
	// Withdraws says that the notice's change will not come, or has had its turn.
	Withdraws bool
	// mayBeCounted says that the notice may be that of a change which was logged, and never seen here. A copy that comes later ends that.
	mayBeCounted bool
}

type change struct {
	poll   uint64
	serial uint32
	// notice is zero if the change never came here.
	notice Digest
}

// Sightings returns those of a voter's ballots that are remembered. They have been checked. It is good until the next call.
func (c *Core) Sightings(who Voter) []Sighting {
	if v := c.find(who); v != nil {
		return v.sightings
	}
	return nil
}

// Sighting returns that of one ballot, if it is remembered.
func (c *Core) Sighting(who Voter, digest Digest) (Sighting, bool) {
	for _, s := range c.Sightings(who) {
		if s.Digest == digest {
			return s, true
		}
	}
	return Sighting{Digest: digest, HereMs: Never, FirstMs: Never}, false
}

// backdate gives a sighting the earliest times that it and an earlier one show.
func (seen *Sighting) backdate(before Sighting) {
	seen.HereMs, seen.FirstMs = min(seen.HereMs, before.HereMs), min(seen.HereMs, seen.FirstMs, before.FirstMs)
}

// SetApart returns what [Core.Enter] is to be given for a request. All of a voter's notices share a turn, so a late
// one is kept apart from any that were timely. Or it would keep those awaited, while its voter waits for the seal.
func (c *Core) SetApart(who Voter, seen Sighting) (Voter, Sighting) {
	if who.Turn != AnyChange || seen.Withdraws {
		return who, seen
	}
	late := who
	late.apart = true
	for _, as := range []Voter{who, late} { // it keeps its date if the close is put off
		before, _ := c.Sighting(as, seen.Digest)
		seen.backdate(before)
	}
	if v := c.find(who); v != nil && c.Standing(who, v.firstMs) == Timely && c.Standing(who, seen.FirstMs) == Late {
		return late, seen
	}
	return who, seen
}

// remember puts a withdrawal in the place of its notice, and keeps it there, since a copy of that may still be on its way.
func (v *voter) remember(seen Sighting) {
	if slices.ContainsFunc(v.sightings, func(s Sighting) bool { return s.Withdraws && s.Notice == seen.Notice }) {
		return
	}
	others := slices.DeleteFunc(v.sightings, func(s Sighting) bool { return s.Digest == seen.Digest || (seen.Withdraws && s.Notice == seen.Notice) })
	if last := mostSightings - 1; len(others) > last {
		if forgotten := others[last]; !forgotten.Withdraws {
			v.forgottenMs, v.forgotUncounted = min(v.forgottenMs, forgotten.FirstMs), v.forgotUncounted || !forgotten.mayBeCounted
		}
		others = others[:last]
	}
	v.sightings = append(others, seen)
}

// mayBeCounted reports whether that is so of all that they have not withdrawn.
func (v *voter) mayBeCounted() bool {
	return !v.forgotUncounted && !slices.ContainsFunc(v.sightings, func(s Sighting) bool { return !s.Withdraws && !s.mayBeCounted })
}

// standsByOne reports whether they have not withdrawn all that they sent in time.
func (v *voter) standsByOne() bool {
	return v.forgottenMs < v.poll.ClosesMs || slices.ContainsFunc(v.sightings, func(s Sighting) bool { return !s.Withdraws && s.FirstMs < v.poll.ClosesMs })
}

// excuse is for a change that went elsewhere, and so may be that of any of their notices.
func (v *voter) excuse() {
	v.forgotUncounted = false
	for i := range v.sightings {
		v.sightings[i].mayBeCounted = true
	}
}

// endNotices ends the notices of some changes whose turn has been taken. Any other may be of
// a later change from another device, so its voter is awaited for as long as they are heard.
func (c *Core) endNotices(notifier *voter, changers []*voter) {
	for i, notice := range notifier.sightings {
		for _, v := range changers {
			if slices.ContainsFunc(v.sightings, func(s Sighting) bool { return s.Notice == notice.Notice }) {
				notifier.sightings[i].Withdraws = true
			}
		}
	}
	c.restate(notifier)
}
