package state

// Rows are history, like the leaves that they are kept beside. They go with those, below the horizon,
// and no savepoint hashes them: their leaves' roots stand for them.

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/merklelog"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// turnKey sorts a voter's turns together.
func turnKey(job uint64, serial, turn uint32) []byte {
	return turnLeaves.at(job, uint64(serial)<<32|uint64(turn))
}

func (w *writer) indexRows(leaf uint64, rows []*api.Row) {
	for _, row := range rows {
		w.set(turnKey(row.Job, row.Serial, row.Turn), appendNumbers(make([]byte, 0, 16), uint64(row.Cell), leaf))
	}
	for _, job := range intake.JobsOf(rows) {
		w.set(bundleLeaves.at(job, leaf), nil)
	}
}

// rowsAt reads those of a leaf that is Bundled.
func rowsAt(db pebble.Reader, leaf uint64) ([]*api.Row, error) {
	data, err := get(db, leafRows.at(leaf))
	if err != nil {
		return nil, err
	}
	rows, err := intake.DecodeRows(data)
	if err != nil {
		return nil, fmt.Errorf("%w: the rows of leaf %d are missing", replica.ErrCorrupt, leaf)
	}
	return rows, nil
}

// eachTurn yields the serial, turn and cell of each of a job's rows, in one message.
func eachTurn(db pebble.Reader, job uint64, yield func(*api.Row) bool) error {
	row := new(api.Row)
	return scan(db, turnLeaves.at(job), turnLeaves.at(job+1), func(key, value []byte) error {
		row.Serial, row.Turn, row.Cell = uint32(lastNumber(key)>>32), uint32(lastNumber(key)), uint32(lastNumber(value[:8]))
		if !yield(row) {
			return errStop
		}
		return nil
	})
}

// TurnTree reads all the turns of a sealed job.
func (s *State) TurnTree(record *api.Job) (*intake.TurnTree, error) {
	return readRows(s, record.Id, func(db pebble.Reader) (*intake.TurnTree, error) {
		var turns intake.Turns
		batched, err := loadSerials(db, serials, record)
		for serial := range uint32(8 * len(batched)) {
			if batched[serial/8]>>(serial%8)&1 == 1 {
				turns.Add(serial, 0)
			}
		}
		err = errors.Join(err, eachTurn(db, record.Id, func(row *api.Row) bool {
			turns.Add(row.Serial, row.Turn)
			return true
		}))
		return turns.Tree(), err
	})
}

// proveRows proves those of a leaf's rows that are wanted, of which an index says that there are some.
func proveRows(db pebble.Reader, leaf uint64, wanted func(*api.Row) bool) (proofs []*api.RowProof, err error) {
	rows, err := rowsAt(db, leaf)
	if err != nil {
		return nil, err
	}
	tree := intake.NewRowTree(rows)
	for place, row := range rows {
		if wanted(row) {
			proofs = append(proofs, tree.Prove(leaf, place))
		}
	}
	if proofs == nil {
		return nil, fmt.Errorf("%w: leaf %d lacks a row that is indexed", replica.ErrCorrupt, leaf)
	}
	return proofs, nil
}

// LastRow proves a voter's last row up to some turn, or returns nil.
func (s *State) LastRow(job uint64, serial, turn uint32) (*api.RowProof, error) {
	from, to := turnKey(job, serial, 0), turnKey(job, serial, min(turn, intake.MaxTurn)+1)
	return readRows(s, job, func(db pebble.Reader) (last *api.RowProof, err error) {
		err = scanBack(db, from, to, func(key, value []byte) error {
			proofs, err := proveRows(db, lastNumber(value), func(row *api.Row) bool {
				return row.Job == job && row.Serial == serial && row.Turn == uint32(lastNumber(key))
			})
			if err != nil {
				return err
			}
			last = proofs[0]
			return errStop
		})
		return last, err
	})
}

// ListRows returns a page of a job's rows, and their leaves. It ends at so many leaves, and once it has so many rows.
func (s *State) ListRows(request *api.ListRowsRequest, maxLeaves, enoughRows int) (list *api.ListRowsResponse, leaves []uint64, err error) {
	before := request.BeforeLeaf
	if before == 0 {
		before = math.MaxUint64
	}
	list, err = readRows(s, request.Job, func(db pebble.Reader) (*api.ListRowsResponse, error) {
		list := new(api.ListRowsResponse)
		return list, scan(db, bundleLeaves.at(request.Job, request.FromLeaf), bundleLeaves.at(request.Job, before), func(key, _ []byte) error {
			leaf := lastNumber(key)
			if len(leaves) == maxLeaves || len(list.Rows) >= enoughRows {
				list.Next = leaf
				return errStop
			}
			proofs, err := proveRows(db, leaf, func(row *api.Row) bool { return row.Job == request.Job })
			list.Rows, leaves = append(list.Rows, proofs...), append(leaves, leaf)
			return err
		})
	})
	return list, leaves, err
}

// Follow returns the next leaves under a checkpoint, of which there must be one, with their rows. It stops once they exceed maxBytes.
func (s *State) Follow(under Cosigned, from uint64, maxBytes int) (*api.FollowLogResponse, error) {
	return read(s, func(db pebble.Reader) (*api.FollowLogResponse, error) {
		proof := &api.LogProof{Checkpoint: under.Checkpoint}
		response := &api.FollowLogResponse{Proof: proof}
		for index := from; index < under.Size && maxBytes > 0; index++ {
			data, err := merklelog.Leaf(db, index)
			var rows []*api.Row
			if err == nil && isBundled(data) {
				rows, err = rowsAt(db, index)
				response.Rows = append(response.Rows, &api.FollowLogResponse_Rows{Leaf: index, Rows: rows})
			}
			if err != nil && index < s.Summary().Horizon.Leaf {
				return nil, api.Refuse(api.Reason_REASON_GONE, "leaf %d is below the horizon", index)
			} else if err != nil {
				return nil, err
			}
			proof.Leaves = append(proof.Leaves, &api.LogProof_Leaf{Index: index, Data: data})
			maxBytes -= len(data) + len(rows)*intake.RowSize
		}
		first, last := proof.Leaves[0], proof.Leaves[len(proof.Leaves)-1]
		ends, err := s.memo.Load().At(db, under.Size).Prove(slices.Compact([]uint64{first.Index, last.Index})...)
		if err != nil {
			return nil, err
		}
		first.Path, last.Path = ends[0].Path, ends[len(ends)-1].Path
		return response, nil
	})
}
