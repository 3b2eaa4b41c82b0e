package records

// This file has the limits on size that follow from what the ledger admits.
// TestWhatIsAdmittedFitsEveryLimit holds each of them against the largest polls.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/disclosure"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

const (
	// MaxMessage bounds every message. Any one dealing, share or total fits, and lists of them travel in parts.
	MaxMessage = 8 << 20
	// MaxArchivedRecord bounds an archive's files other than its ballots: a dealing for each member,
	// and eight messages' worth of shares, keys, total and proofs.
	MaxArchivedRecord = (bfv.MaxMembers + 8) * MaxMessage

	// perMember is ample for what a record has of one member's dealing, anchor and share, but for the share's value.
	perMember = 512
)

// MaxMembersPart bounds what the members' writes add to a job's record.
func MaxMembersPart() int { return bfv.MaxMembers * (field.PackedLen(inlineSlots) + perMember) }

// MaxSums bounds the sums in a poll's total: everyone's, each group's and each precinct's.
func MaxSums(spec *api.JobSpec) int {
	sums := 1 + len(spec.GroupNames())
	if slices.ContainsFunc(spec.GetQuestions(), func(q *api.Question) bool { return q.GetKind() == api.Question_KIND_STV }) {
		sums += max(1, int(spec.GetMaxVoters())/disclosure.MinPrecinct)
	}
	return sums
}

// MaxTotal bounds a poll's total, in any profile.
func MaxTotal(spec *api.JobSpec) int {
	sums := MaxSums(spec)
	return min(bfv.Standard.TotalSize(sums, sums*bfv.Standard.Degree()), MaxMessage)
}

// InParts fetches things of up to some size, as many at a time as fit a response with room to spare.
func InParts[Name any](names []Name, size int, fetch func([]Name) ([][]byte, error)) (all [][]byte, err error) {
	for some := range slices.Chunk(names, max(1, MaxMessage/2/size)) {
		part, err := fetch(some)
		if err != nil {
			return nil, err
		}
		all = append(all, part...)
	}
	return all, nil
}

// DealtPart returns as many of a member's dealt slices as fit one response, from the first that was asked for.
func DealtPart(dealt []*api.DealtSlice, first uint32) *api.GetSlicesResponse {
	part := &api.GetSlicesResponse{Dealt: dealt[min(first, uint32(len(dealt))):]}
	for proto.Size(part) > MaxMessage {
		part.Dealt = part.Dealt[:len(part.Dealt)-1]
	}
	return part
}

// CheckDealtPart refuses as BadProof what cannot be a [DealtPart] of a keyed job. It is for a node that only passes the part on.
func CheckDealtPart(job *api.Job, asked *api.GetSlicesRequest, part []*api.DealtSlice) error {
	dealings, seats := job.GetKeyed().GetDealings(), Seats(job.Spec())
	dealings = dealings[min(asked.FirstDealing, uint32(len(dealings))):]
	if len(asked.Members) != 1 || asked.Members[0] < 1 || asked.Members[0] > seats || len(part) > len(dealings) || (len(part) == 0 && len(dealings) > 0) {
		return api.Refuse(api.Reason_REASON_BAD_PROOF, "%d slices are not one member's of %d dealings", len(part), len(dealings))
	}
	for i, dealt := range part {
		if !isSliceOf(dealings[i], int(seats), int(asked.Members[0]), dealt) {
			return api.Refuse(api.Reason_REASON_BAD_PROOF, "this is not the slice that member %d dealt", dealings[i].GetMember())
		}
	}
	return nil
}

// GatherDealt undoes [DealtPart]. It stops at an empty part, and leaves all checks to [ProvedSlice].
func GatherDealt(threshold int, fetch func(first uint32) (*api.GetSlicesResponse, error)) (dealt []*api.DealtSlice, err error) {
	for len(dealt) < threshold {
		part, err := fetch(uint32(len(dealt)))
		if err != nil || len(part.GetDealt()) == 0 {
			return dealt, err
		}
		dealt = append(dealt, part.Dealt...)
	}
	return dealt, nil
}
