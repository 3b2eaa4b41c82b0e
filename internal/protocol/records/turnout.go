package records

import (
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// Count adds to a turnout a ballot that was counted at some ledger time.
func Count(turnout *api.Turnout, spec *api.JobSpec, entry *api.Certificate_Entry, timeMs int64) {
	turnout.Ballots++
	turnout.Weight += entry.GetWeight()
	if timeMs >= spec.ClosesMs {
		turnout.AfterClose++
	}
	if entry.GetGroup() >= uint32(len(spec.Groups)) {
		return
	}
	if turnout.Groups == nil {
		turnout.Groups, turnout.GroupWeights = make([]uint32, len(spec.Groups)), make([]uint64, len(spec.Groups))
	}
	turnout.Groups[entry.Group]++
	turnout.GroupWeights[entry.Group] += entry.Weight
}

// TooFew reports whether a turnout is below a job's minimum, so that it must not be decrypted.
func TooFew(turnout *api.Turnout, spec *api.JobSpec) bool {
	return turnout.GetBallots() < max(spec.GetMinBallots(), 1) || turnout.GetWeight() < spec.GetMinWeight()
}

// Counted returns the entries that a logged batch added to its job's sum.
func Counted(batch *api.Batch) []*api.Certificate_Entry {
	entries := batch.GetCertificate().GetEntries()
	if len(batch.GetSkipped()) == 0 {
		return entries
	}
	return slices.DeleteFunc(slices.Clone(entries), func(e *api.Certificate_Entry) bool { return slices.Contains(batch.Skipped, e.GetSerial()) })
}
