package records

import (
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// A Danger says how near a poll is to having too few members that can decrypt.
type Danger int

const (
	// Safe means that no member is missing, or that enough others are left.
	Safe Danger = iota
	// AtRisk means that half of the spare members, or more, are away or have lost their keys.
	AtRisk
	// TooFewPresent means that the poll will fail unless some of those that are away come back.
	TooFewPresent
	// Doomed means that fewer than the threshold have their keys, so the poll will fail.
	Doomed
)

// Presence counts a committee's members by whether they can help to decrypt.
type Presence struct {
	Members   int `json:"members"`
	Threshold int `json:"threshold"`
	// Each member is one of these three. One that has given its share has done its part, and is never Away.
	Present int `json:"present"`
	Away    int `json:"away"`
	Lost    int `json:"lost_key"`

	Danger Danger `json:"-"`
}

// NeedsMembers reports whether a poll has a committee whose work is not done.
func NeedsMembers(job *api.Job) bool {
	return job.GetDrawn() != nil && job.GetStage() <= api.Stage_STAGE_DECRYPTING
}

// PresenceOf takes the numbers of the members whose operators the ledger has marked away.
func PresenceOf(job *api.Job, away []uint32) Presence {
	p := Presence{Members: int(job.Spec().GetCommittee()), Threshold: int(job.Spec().GetThreshold()), Lost: len(job.GetLost())}
	for _, member := range away {
		hasShared := slices.ContainsFunc(job.GetShares(), func(s *api.Share) bool { return s.GetMember() == member })
		if !hasShared && !job.HasLost(int(member)) {
			p.Away++
		}
	}
	spare, missing := p.Members-p.Threshold, p.Lost+p.Away
	p.Present = p.Members - missing
	switch {
	case missing == 0 || job.GetStage() > api.Stage_STAGE_DECRYPTING:
	case p.Lost > spare:
		p.Danger = Doomed
	case missing > spare:
		p.Danger = TooFewPresent
	case 2*missing >= spare:
		p.Danger = AtRisk
	}
	return p
}
