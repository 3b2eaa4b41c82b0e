package ledger

import (
	"context"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

const (
	maxFateSerials = 4096
	maxFateLeaves  = 200
)

func (n *node) GetFates(ctx context.Context, request *api.GetFatesRequest) (*api.GetFatesResponse, error) {
	return unlessOutpaced(ctx, n, n.getFates, request)
}

func (n *node) getFates(ctx context.Context, request *api.GetFatesRequest) (*api.GetFatesResponse, error) {
	if len(request.Serials) > maxFateSerials {
		return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "ask about at most %d serials", maxFateSerials)
	}
	record, err := n.jobAtLeast(ctx, request.Job, api.Stage_STAGE_DECRYPTING)
	if err != nil {
		return nil, err
	}
	if n.state.Expired(record) {
		return nil, api.Refuse(api.Reason_REASON_GONE, "job %d ended too long ago; ask for the receipt instead", request.Job)
	}
	if record.Boxed() {
		return n.boxedFates(ctx, record, request.Serials)
	}
	leaves, err := costly(ctx, perKey*len(request.Serials), func() ([]uint64, error) {
		return n.state.FateLeaves(record, request.Serials, maxFateLeaves)
	})
	if err != nil {
		return nil, err
	}
	response := new(api.GetFatesResponse)
	if record.Sealed != nil {
		response.Serials, err = n.state.Serials(record)
		if err != nil {
			return nil, err
		}
	}
	response.Proof, err = n.prove(ctx, leaves...)
	if err != nil {
		return nil, err
	}
	return response, nil
}

// notesOf proves what a job's gateways have logged of the ballots that they left in line.
func (n *node) notesOf(ctx context.Context, record *api.Job) (*api.LogProof, error) {
	if !slices.ContainsFunc(record.Sealed.GetHolds(), func(hold *api.Hold) bool { return hold.Release == nil }) {
		return nil, nil
	}
	// A final record needs no barrier, but its notes may still be growing.
	awaited, err := n.state.AwaitsNotes(record.Id)
	if err == nil && awaited && record.Stage.Final() {
		err = n.barrier(ctx)
	}
	if err != nil {
		return nil, err
	}
	leaves, err := n.state.NoteLeaves(record.Id)
	if err != nil {
		return nil, err
	}
	return n.prove(ctx, leaves...)
}
