package state

import (
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/merklelog"
)

// Prove returns leaves, given in rising order, under the checkpoint that ends
// with the last of them. So the same leaves always get the same proof.
func (s *State) Prove(leaves ...uint64) (*api.LogProof, error) {
	return read(s, func(db pebble.Reader) (*api.LogProof, error) { return s.prove(db, leaves) })
}

func (s *State) prove(db pebble.Reader, leaves []uint64) (*api.LogProof, error) {
	if len(leaves) == 0 {
		return nil, nil
	}
	return merklelog.At(db, s.signer, leaves[len(leaves)-1]+1).Prove(leaves...)
}

// Checkpoint returns the present checkpoint, and proof that it extends an earlier size.
func (s *State) Checkpoint(since uint64) (*api.GetCheckpointResponse, error) {
	return read(s, func(db pebble.Reader) (*api.GetCheckpointResponse, error) {
		tree := merklelog.At(db, s.signer, s.Summary().Head.Size)
		checkpoint, err := tree.Checkpoint()
		if err != nil {
			return nil, err
		}
		consistency, err := tree.Extends(since)
		return &api.GetCheckpointResponse{Checkpoint: checkpoint, Consistency: consistency}, err
	})
}

// Leaves returns consecutive leaves under the present checkpoint. It stops at
// limit, and once their data exceeds maxBytes.
func (s *State) Leaves(from uint64, limit, maxBytes int) (*api.LogProof, error) {
	return read(s, func(db pebble.Reader) (*api.LogProof, error) {
		size := s.Summary().Head.Size
		tree := merklelog.At(db, s.signer, size)
		proof, err := tree.Prove()
		if err != nil {
			return nil, err
		}
		for index := from; index < size && len(proof.Leaves) < limit && maxBytes > 0; index++ {
			leaf, err := tree.ProveLeaf(index)
			if err != nil {
				return nil, err
			}
			proof.Leaves = append(proof.Leaves, leaf)
			maxBytes -= len(leaf.Data)
		}
		return proof, nil
	})
}

// ListBatches returns a page of a job's batches.
func (s *State) ListBatches(request *api.ListBatchesRequest, limit int) (*api.ListBatchesResponse, error) {
	from, to := batchLeaves.at(request.Job, uint64(request.From)), batchLeaves.at(request.Job, math.MaxUint64)
	return read(s, func(db pebble.Reader) (*api.ListBatchesResponse, error) {
		list := new(api.ListBatchesResponse)
		var leaves []uint64
		err := scan(db, from, to, func(_, value []byte) error {
			if len(leaves) == limit {
				return errStop
			}
			batch, err := batchAt(db, lastNumber(value))
			leaves, list.Batches = append(leaves, lastNumber(value)), append(list.Batches, batch)
			return err
		})
		if err == nil && request.WithProof {
			list.Proof, err = s.prove(db, leaves)
		}
		return list, err
	})
}

// A Counted is an accepted batch and its place in the log.
type Counted struct {
	*api.Batch
	Leaf uint64
}

// BatchOf returns the batch in which a serial was counted, or nil.
func (s *State) BatchOf(job uint64, serial uint32) (*Counted, error) {
	return read(s, func(db pebble.Reader) (*Counted, error) {
		leaf, found, err := getNumber(db, serialLeaves.at(job, uint64(serial)))
		if !found {
			return nil, err
		}
		batch, err := batchAt(db, leaf)
		if err != nil {
			return nil, err
		}
		return &Counted{Batch: batch, Leaf: leaf}, nil
	})
}

func batchAt(db pebble.Reader, leaf uint64) (*api.Batch, error) {
	data, err := merklelog.Leaf(db, leaf)
	if err != nil {
		return nil, err
	}
	event, err := decode[api.Event](data)
	return event.GetBatch(), err
}
