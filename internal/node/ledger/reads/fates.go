package reads

import (
	"context"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/cost"
)

const (
	maxFateSerials = 4096
	maxFateLeaves  = 200
)

func (s *Service) GetFates(ctx context.Context, request *api.GetFatesRequest) (*api.GetFatesResponse, error) {
	if len(request.Serials) > maxFateSerials {
		return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "ask about at most %d serials", maxFateSerials)
	}
	// Nothing changes a fate after the seal, and in a large close that can be many seconds before the total.
	record, err := LookUp(ctx, s, func() (*api.Job, bool, error) {
		record, err := s.state.Job(request.Job)
		return record, record.GetSealed() != nil || record.GetStage().Final(), err
	})
	if err != nil {
		return nil, err
	}
	if s.state.Expired(record) {
		return nil, api.Refuse(api.Reason_REASON_GONE, "job %d ended too long ago; ask for the receipt instead", request.Job)
	}
	if record.Boxed() {
		return s.boxedFates(ctx, record, request.Serials)
	}
	leaves, err := cost.Of(ctx, cost.PerKey*len(request.Serials), func() ([]uint64, error) {
		return s.state.FateLeaves(record, request.Serials, maxFateLeaves)
	})
	if err != nil {
		return nil, err
	}
	response := new(api.GetFatesResponse)
	if record.Sealed != nil {
		response.Serials, err = s.state.Serials(record)
		if err != nil {
			return nil, err
		}
	}
	response.Proof, err = s.prover.Prove(ctx, leaves...)
	if err != nil {
		return nil, err
	}
	return response, nil
}

// notesOf proves what a job's gateways have logged of the ballots that they left in line.
func (s *Service) notesOf(ctx context.Context, record *api.Job) (*api.LogProof, error) {
	if !slices.ContainsFunc(record.Sealed.GetHolds(), func(hold *api.Hold) bool { return hold.Release == nil }) {
		return nil, nil
	}
	// A final record needs no barrier, but its notes may still be growing.
	awaited, err := s.state.AwaitsNotes(record.Id)
	if err == nil && awaited && record.Stage.Final() {
		err = s.replica.Barrier(ctx)
	}
	if err != nil {
		return nil, err
	}
	leaves, err := s.state.NoteLeaves(record.Id)
	if err != nil {
		return nil, err
	}
	return s.prover.Prove(ctx, leaves...)
}
