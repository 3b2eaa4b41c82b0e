package ledger

import (
	"context"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/node/ledger/state"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

const (
	// These keep a page within pageBytes.
	rowsPage, rollChangesPage = evidence.RowsOfAFullPage, 64
	// perRowProof is for hashing the rows of one leaf, and perTurn for each turn that is read in a scan.
	perRowProof, perTurn = 2 * perCheck, perKey / 8
	// perTurnPage is the memory of one page in a tree of turns.
	perTurnPage, turnTreeBudget = 256, 32 << 20
)

// rowReceipt returns nil if this replica has no row for the turn.
func (n *node) rowReceipt(ctx context.Context, request *api.GetReceiptRequest) (*api.Receipt, error) {
	row, err := n.state.LastRow(request.Job, request.Serial, request.Turn)
	if row == nil || row.Row.Turn != request.Turn {
		return nil, err
	}
	proof, err := n.prove(ctx, row.Leaf)
	if err != nil {
		return nil, err
	}
	return evidence.RowReceipt(row, proof), nil
}

// boxedFates is GetFates for a job whose ballots go to boxes.
func (n *node) boxedFates(ctx context.Context, record *api.Job, serials []uint32) (*api.GetFatesResponse, error) {
	if len(serials) > intake.MaxRows {
		return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "ask about at most %d serials", intake.MaxRows)
	}
	response := new(api.GetFatesResponse)
	leaves, err := costly(ctx, perRowProof*len(serials), func() (leaves []uint64, err error) {
		for _, serial := range serials {
			row, err := n.state.LastRow(record.Id, serial, intake.MaxTurn)
			if err != nil {
				return nil, err
			}
			if row != nil {
				response.Rows, leaves = append(response.Rows, row), append(leaves, row.Leaf)
			}
			others, err := n.state.VoterLeaves(record, serial)
			if err != nil {
				return nil, err
			}
			leaves = append(leaves, others...)
		}
		return leaves, nil
	})
	if err == nil && record.Sealed != nil && len(serials) > 0 {
		response.Turns, err = n.proveNextTurns(ctx, record, serials)
	}
	if err != nil {
		return nil, err
	}
	if end, ended := state.EndOfVoting(record); ended {
		leaves = append(leaves, end)
	}
	slices.Sort(leaves)
	response.Proof, err = n.prove(ctx, slices.Compact(leaves)...)
	return response, err
}

// proveNextTurns shows, for each serial, the first turn that a sealed job did not take.
func (n *node) proveNextTurns(ctx context.Context, record *api.Job, serials []uint32) (proofs []*api.TurnProof, err error) {
	tree, kept := n.turnTrees.Peek(record.Id)
	if !kept {
		// A rush of late voters all miss at once, and only the one that reads is charged.
		tree, err = limit.InTurn(ctx, func() (*intake.TurnTree, error) {
			return n.turnTrees.Get(ctx, record.Id, func() (*intake.TurnTree, int, error) {
				limit.Work(ctx, perTurn*int(record.Turnout.GetRows()))
				tree, err := n.state.TurnTree(record)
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

func (n *node) ListRows(ctx context.Context, request *api.ListRowsRequest) (*api.ListRowsResponse, error) {
	return page(ctx, n, func() (*api.ListRowsResponse, error) {
		if _, err := n.state.Job(request.Job); err != nil {
			return nil, err
		}
		var leaves []uint64
		list, err := limit.InTurn(ctx, func() (list *api.ListRowsResponse, err error) {
			list, leaves, err = n.state.ListRows(request, evidence.LeavesOfAFullPage, rowsPage)
			limit.Work(ctx, perRowProof*len(leaves))
			return list, err
		})
		if err == nil {
			list.Proof, err = n.prove(ctx, leaves...)
		}
		return list, err
	})
}

func (n *node) GetRoll(ctx context.Context, request *api.GetRollRequest) (*api.GetRollResponse, error) {
	return page(ctx, n, func() (*api.GetRollResponse, error) {
		roll, leaves, err := n.state.Roll(request.Id, request.AfterRevision, rollChangesPage)
		if err != nil {
			return nil, err
		}
		proof, err := n.prove(ctx, leaves...)
		return &api.GetRollResponse{Roll: roll, Proof: proof}, err
	})
}
