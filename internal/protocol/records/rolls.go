package records

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/disclosure"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

const (
	// MaxRollSize is the most voter numbers that a roll can have, and the most voters that a poll of version 3 can count.
	MaxRollSize = 1 << 24
	// MaxGenerations is the most that one write can raise, which keeps its leaf small.
	MaxGenerations = 1000
)

// CheckRoll refuses, as InvalidJob, what no roll can have.
func CheckRoll(size uint32, listDigest []byte, breakdowns []*api.Breakdown) error {
	switch {
	case size > MaxRollSize:
		return invalid("a roll has at most %d voters, not %d", MaxRollSize, size)
	case len(listDigest) != 0 && len(listDigest) != sha256.Size:
		return invalid("the digest of a roll's list has %d bytes, not %d", sha256.Size, len(listDigest))
	}
	if err := Breakdowns(breakdowns).Check(); err != nil {
		return invalid("%v", err)
	}
	var names []string
	for i, breakdown := range breakdowns {
		if err := checkText(breakdown.GetName(), MaxOption); err != nil || slices.Contains(names, breakdown.GetName()) {
			return invalid("breakdown %d needs a name of its own, in one short line", i+1)
		}
		names = append(names, breakdown.Name)
		for j, group := range breakdown.Groups {
			if group == "" || checkText(group, MaxOption) != nil || slices.Contains(breakdown.Groups[:j], group) {
				return invalid("group %d of breakdown %d needs a name of its own, in one short line", j+1, i+1)
			}
		}
	}
	return nil
}

// Breakdowns returns a roll's breakdowns without their words.
func Breakdowns(breakdowns []*api.Breakdown) (sizes disclosure.Breakdowns) {
	for _, breakdown := range breakdowns {
		sizes = append(sizes, uint32(len(breakdown.GetGroups())))
	}
	return sizes
}

// OwnRoll returns the roll that a request of version 3 makes if it names none. The
// poll's charge pays for adding each voter singly, and for replacing each pass once.
func OwnRoll(id uint64, spec *api.JobSpec) *api.VoterRoll {
	roll := &api.VoterRoll{
		Id: id, Registrar: spec.GetRegistrar(), ListDigest: spec.GetListDigest(), Breakdowns: spec.GetBreakdowns(),
		BeganEmpty: spec.GetRollBeginsEmpty(), Prepaid: 2 * spec.GetMaxVoters(),
	}
	if !roll.BeganEmpty {
		roll.Size = cmp.Or(spec.GetRollSize(), spec.GetMaxVoters())
	}
	return roll
}

// MostBallots returns how many ballots a poll can take, changes included.
func MostBallots(spec *api.JobSpec) uint64 {
	return uint64(spec.GetMaxVoters()) * (1 + uint64(spec.GetChanges()))
}

// Admits reports whether a poll takes a voter number while its roll has some size.
func Admits(spec *api.JobSpec, rollSize, serial uint32) bool {
	return serial < max(spec.GetMaxVoters(), rollSize)
}

// NoTurnLeft reports whether every number that a poll admits has voted, spare ones too, and none may change.
func NoTurnLeft(spec *api.JobSpec, rollSize uint32, turns *intake.Turns) bool {
	return spec.GetChanges() == 0 && turns.HasAllBelow(max(spec.GetMaxVoters(), rollSize))
}

// vacantBits mark a generation that has no pass, since its member has left. They can come back with a higher one.
const vacantBits = 1<<16 - 1

// IsVacant reports whether a voter number of this generation has no member.
func IsVacant(generation uint32) bool { return generation&vacantBits == vacantBits }

// NextGeneration returns the one for a member's own new pass, or for their leaving.
func NextGeneration(last uint32, leaves bool) uint32 {
	switch next := last + 1; {
	case leaves:
		return next | vacantBits
	case IsVacant(next), IsProxy(next):
		return (next | vacantBits) + 1
	default:
		return next
	}
}
