package records

import "github.com/quorumglass/quorumglass/api"

// MaxEpochsAsked bounds the epochs in one GetOperatorRequest.
const MaxEpochsAsked = 256

// A Danger says how near a poll is to having too few members that can decrypt.
type Danger int

const (
	// Safe means that no member has lost its key, or that enough others are left.
	Safe Danger = iota
	// AtRisk means that losses have used up half of the spare members, or more.
	AtRisk
	// Doomed means that fewer than the threshold are left, so the poll will fail.
	Doomed
)

// DangerOf judges a poll that still needs its members.
func DangerOf(job *api.Job) Danger {
	spare := int(job.Spec().GetCommittee()) - int(job.Spec().GetThreshold())
	switch lost := len(job.GetLost()); {
	case lost == 0 || job.GetStage() > api.Stage_STAGE_DECRYPTING:
		return Safe
	case lost > spare:
		return Doomed
	case 2*lost >= spare:
		return AtRisk
	}
	return Safe
}
