package reads

import (
	"context"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/node/ledger/cost"
	"github.com/quorumglass/quorumglass/internal/node/ledger/state"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

const (
	// These keep a page within pageBytes.
	rowsPage, rollChangesPage = evidence.RowsOfAFullPage, 64
	// perTurnPage is the memory of one page in a tree of turns.
	perTurnPage, turnTreeBudget = 256, 32 << 20
)

// rowReceipt returns nil if this replica has no row for the turn.
func (s *Service) rowReceipt(ctx context.Context, request *api.GetReceiptRequest) (*api.Receipt, error) {
	row, err := s.state.LastRow(request.Job, request.Serial, request.Turn)
	if row == nil || row.Row.Turn != request.Turn {
		return nil, err
	}
	proof, err := s.prover.Prove(ctx, row.Leaf)
	if err != nil {
		return nil, err
	}
	return evidence.RowReceipt(row, proof), nil
}

// boxedFates is GetFates for a job whose ballots go to boxes.
func (s *Service) boxedFates(ctx context.Context, record *api.Job, serials []uint32) (*api.GetFatesResponse, error) {
	if len(serials) > intake.MaxRows {
		return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "ask about at most %d serials", intake.MaxRows)
	}
	response := new(api.GetFatesResponse)
	leaves, err := cost.Of(ctx, cost.PerRowProof*len(serials), func() (leaves []uint64, err error) {
		for _, serial := range serials {
			row, err := s.state.LastRow(record.Id, serial, intake.MaxTurn)
			if err != nil {
				return nil, err
			}
			if row != nil {
				response.Rows, leaves = append(response.Rows, row), append(leaves, row.Leaf)
			}
			others, err := s.state.VoterLeaves(record, serial)
			if err != nil {
				return nil, err
			}
			leaves = append(leaves, others...)
		}
		return leaves, nil
	})
	if err == nil && record.Sealed != nil && len(serials) > 0 {
		response.Turns, err = s.proveNextTurns(ctx, record, serials)
	}
	if err != nil {
		return nil, err
	}
	if end, ended := state.EndOfVoting(record); ended {
		leaves = append(leaves, end)
	}
	slices.Sort(leaves)
	response.Proof, err = s.prover.Prove(ctx, slices.Compact(leaves)...)
	return response, err
}

// proveNextTurns shows, for each serial, the first turn that a sealed job did not take.
func (s *Service) proveNextTurns(ctx context.Context, record *api.Job, serials []uint32) (proofs []*api.TurnProof, err error) {
	tree, kept := s.turnTrees.Peek(record.Id)
	if !kept {
		// A rush of late voters all miss at once, and only the one that reads is charged.
		tree, err = limit.InTurn(ctx, func() (*intake.TurnTree, error) {
			return s.turnTrees.Get(ctx, record.Id, func() (*intake.TurnTree, int, error) {
				limit.Work(ctx, cost.PerTurn*int(record.Turnout.GetRows()))
				tree, err := s.state.TurnTree(record)
				if err != nil {
					return nil, 0, err
				}
				return tree, perTurnPage * int(1+tree.Prove(0, 0).Pages), nil
			})
		})
	}
	if err != nil {
		return nil, err
	}
	for _, serial := range serials {
		proofs = append(proofs, tree.ProveNext(serial))
	}
	return proofs, nil
}

func (s *Service) ListRows(ctx context.Context, request *api.ListRowsRequest) (*api.ListRowsResponse, error) {
	return page(ctx, s, func() (*api.ListRowsResponse, error) {
		if _, err := s.state.Job(request.Job); err != nil {
			return nil, err
		}
		var leaves []uint64
		list, err := limit.InTurn(ctx, func() (list *api.ListRowsResponse, err error) {
			list, leaves, err = s.state.ListRows(request, evidence.LeavesOfAFullPage, rowsPage)
			limit.Work(ctx, cost.PerRowProof*len(leaves))
			return list, err
		})
		if err == nil {
			list.Proof, err = s.prover.Prove(ctx, leaves...)
		}
		return list, err
	})
}

func (s *Service) GetRoll(ctx context.Context, request *api.GetRollRequest) (*api.GetRollResponse, error) {
	return page(ctx, s, func() (*api.GetRollResponse, error) {
		appliedMs := s.state.Summary().TimeMs // first, since until then the end can move
		roll, leaves, err := s.state.Roll(request.Id, request.AfterRevision, rollChangesPage)
		if err != nil {
			return nil, err
		}
		proof, err := s.prover.Prove(ctx, leaves...)
		return &api.GetRollResponse{Roll: roll, Proof: proof, ProxiesEnded: records.HaveProxiesEnded(roll.ProxiesEndMs, appliedMs)}, err
	})
}

func (s *Service) GetReceipt(ctx context.Context, request *api.GetReceiptRequest) (*api.GetReceiptResponse, error) {
	receipt, err := LookUp(ctx, s, func() (*api.Receipt, bool, error) {
		receipt, err := s.rowReceipt(ctx, request)
		if receipt == nil && request.Turn == 0 { // batches are never dropped
			if old, oldErr := s.batchReceipt(ctx, request); old != nil || oldErr != nil {
				receipt, err = old, oldErr
			}
		}
		return receipt, receipt != nil || err != nil, err
	})
	if receipt != nil || err != nil {
		return &api.GetReceiptResponse{Receipt: receipt}, err
	}
	return nil, s.noReceipt(request)
}

func (s *Service) noReceipt(request *api.GetReceiptRequest) *api.Refusal {
	refusal := api.Refuse(api.Reason_REASON_NOT_FOUND, "job %d has counted no ballot with serial %d", request.Job, request.Serial)
	record, err := s.state.Job(request.Job)
	if err != nil {
		return refusal
	}
	if request.Turn > 0 {
		refusal.Message += fmt.Sprint(" in turn ", request.Turn)
	} else if revoked, _ := s.state.IsRevoked(request.Job, request.Serial); revoked {
		refusal.Message, refusal.Cause = refusal.Message+", which was revoked", api.Reason_REASON_REVOKED
	} else if replaced, _ := s.state.WasRaised(record.RollID(), request.Serial); replaced {
		refusal.Message, refusal.Cause = refusal.Message+", whose pass was withdrawn or replaced", api.Reason_REASON_REVOKED
	}
	return refusal
}

// batchReceipt returns nil if this replica has no batch that counted the serial.
func (s *Service) batchReceipt(ctx context.Context, request *api.GetReceiptRequest) (*api.Receipt, error) {
	counted, err := s.state.BatchOf(request.Job, request.Serial)
	if counted == nil {
		return nil, err
	}
	receipt := &api.Receipt{Job: request.Job, Serial: request.Serial}
	for _, entry := range counted.Certificate.Entries {
		if entry.Serial == request.Serial {
			receipt.BallotDigest = entry.BallotDigest
		}
	}
	receipt.Proof, err = s.prover.Prove(ctx, counted.Leaf)
	return receipt, err
}
