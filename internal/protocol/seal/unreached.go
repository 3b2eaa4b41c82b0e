package seal

import (
	"cmp"
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
)

func maskOf(members []int) (mask uint32) {
	for _, member := range members {
		mask |= 1 << (member - 1)
	}
	return mask
}

func (n Network) reportMessage(job *api.Job, r *api.Release) []byte {
	return n.message(reportLabel, job.GetRequested().GetDigest(), uint64(r.GetUnreached()))
}

// Report signs a gateway's word on the members that keep it from serving its line. It
// cannot release the job, so without this nobody would be named just when voters had come.
func (n Network) Report(gateway ed25519.PrivateKey, job *api.Job, unreached ...int) *api.Release {
	report := &api.Release{Unreached: maskOf(unreached)}
	report.Signature = ed25519.Sign(gateway, n.reportMessage(job, report))
	return report
}

// ReportClaim is what must hold for a report to be the gateway's.
func (n Network) ReportClaim(gateway []byte, job *api.Job, report *api.Release) signature.Claim {
	return signature.Claim{Key: gateway, Message: n.reportMessage(job, report), Signature: report.GetSignature()}
}

// Unreached returns the members that signed no batch, and that every release or report
// among the holds names as out of reach. With none of those there are none.
func Unreached(holds []*api.Hold, batchesSigned []uint32) (members []uint32) {
	named, heard := ^uint32(0), false
	for _, hold := range holds {
		if word := cmp.Or(hold.GetRelease(), hold.GetReport()); word != nil {
			named, heard = named&word.Unreached, true
		}
	}
	for i, signed := range batchesSigned {
		if heard && signed == 0 && named>>i&1 == 1 {
			members = append(members, uint32(i+1))
		}
	}
	return members
}

// Shortfall says why a poll that was sealed with too few ballots fails: through its
// committee, if that left fewer than a threshold to take them, and else through its voters.
func Shortfall(spec *api.JobSpec, holds []*api.Hold, batchesSigned []uint32) (failure api.Failure, absent []uint32) {
	absent = Unreached(holds, batchesSigned)
	if uint32(len(absent)) > spec.GetCommittee()-spec.GetThreshold() {
		return api.Failure_FAILURE_COMMITTEE_UNREACHABLE, absent
	}
	return api.Failure_FAILURE_TOO_FEW_BALLOTS, nil
}
