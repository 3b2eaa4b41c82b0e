package verify

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// CheckSlicesRequest refuses a request for the slices of a job that has its key, or has ended.
func CheckSlicesRequest(job *api.Job, request *api.GetSlicesRequest) error {
	members, seats := request.Members, records.Seats(job.Spec())
	switch {
	case job.Keyed == nil:
		return api.Refuse(api.Reason_REASON_TOO_LATE, "job %d ended with no key", job.Id)
	case len(members) > int(seats):
		return api.Refuse(api.Reason_REASON_TOO_LARGE, "job %d has only %d seats", job.Id, seats)
	case request.Dealt && (len(members) != 1 || members[0] < 1 || members[0] > uint32(len(job.Drawn.Committee))):
		return api.Refuse(api.Reason_REASON_MALFORMED, "dealt slices are given for one member of job %d at a time", job.Id)
	}
	for _, member := range members {
		if member < 1 || member > seats {
			return api.Refuse(api.Reason_REASON_MALFORMED, "job %d has no member %d", job.Id, member)
		}
	}
	return nil
}

// AnswerSlices answers such a request.
func (v *Verifier) AnswerSlices(ctx context.Context, job *api.Job, request *api.GetSlicesRequest, pay Payer) (*api.GetSlicesResponse, error) {
	members := request.Members
	switch err := CheckSlicesRequest(job, request); {
	case err != nil:
		return nil, err
	case request.Dealt:
		dealt, err := v.DealtSlices(ctx, job, int(members[0]), pay)
		if err != nil {
			return nil, err
		}
		return records.DealtPart(dealt, request.FirstDealing), nil
	case len(members) == 0:
		return new(api.GetSlicesResponse), nil
	}
	slices, err := v.Slices(ctx, job, pay)
	if err != nil {
		return nil, err
	}
	response := new(api.GetSlicesResponse)
	for _, member := range members {
		response.Slices = append(response.Slices, slices[member-1])
	}
	return response, nil
}
