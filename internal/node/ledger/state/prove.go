package state

import (
	"cmp"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/merklelog"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

// Cosigned is a checkpoint of this replica's log, with Q signatures, and its size.
type Cosigned struct {
	Size       uint64
	Checkpoint string
}

// Prove returns leaves under a checkpoint that covers them.
func (s *State) Prove(under Cosigned, leaves ...uint64) (*api.LogProof, error) {
	return read(s, func(db pebble.Reader) (*api.LogProof, error) {
		proved, err := s.memo.Load().At(db, under.Size).Prove(leaves...)
		return &api.LogProof{Checkpoint: under.Checkpoint, Leaves: proved}, err
	})
}

// Extends reports whether this replica's log proves that later begins with earlier.
func (s *State) Extends(earlier, later tlog.Tree) bool {
	joined, err := read(s, func(db pebble.Reader) (bool, error) { return merklelog.Joins(db, earlier, later) })
	return joined && err == nil
}

// Begins reports whether the log begins with a tree.
func (s *State) Begins(earlier tlog.Tree) (bool, error) {
	return read(s, func(db pebble.Reader) (bool, error) { return merklelog.Begins(db, earlier) })
}

// Checkpoint returns a checkpoint, and what the request asks of its earlier sizes.
func (s *State) Checkpoint(under Cosigned, request *api.GetCheckpointRequest) (*api.GetCheckpointResponse, error) {
	response := &api.GetCheckpointResponse{Checkpoint: under.Checkpoint}
	since, until := request.SinceSize, cmp.Or(request.UntilSize, under.Size)
	if since == 0 || since > until || until > under.Size {
		return response, nil
	}
	return read(s, func(db pebble.Reader) (*api.GetCheckpointResponse, error) {
		tree := merklelog.At(db, until)
		root, err := tree.RootAt(since)
		if err != nil {
			return nil, err
		}
		response.SinceRoot = root[:]
		response.Consistency, err = tree.Extends(since)
		return response, err
	})
}

// Leaves returns the next leaves under a checkpoint, but for the bundles that have been dropped. It stops
// at limit, and once their data exceeds maxBytes.
func (s *State) Leaves(under Cosigned, from uint64, limit, maxBytes int) (*api.LogProof, error) {
	return read(s, func(db pebble.Reader) (*api.LogProof, error) {
		tree, proof := merklelog.At(db, under.Size), &api.LogProof{Checkpoint: under.Checkpoint}
		return proof, eachLeaf(db, from, under.Size, func(index uint64, data []byte) error {
			switch {
			case len(proof.Leaves) >= limit || maxBytes <= 0:
				return errStop
			case index > from && isBundled(data): // it is about to go too, and cannot vouch for the gap
				return nil
			}
			path, err := tree.Path(index)
			proof.Leaves = append(proof.Leaves, &api.LogProof_Leaf{Index: index, Data: slices.Clone(data), Path: path})
			from, maxBytes = index+1, maxBytes-len(data)
			return err
		})
	})
}

// ListBatches returns a page of a job's batches, and their leaves. It ends at limit, and once it exceeds maxBytes.
func (s *State) ListBatches(request *api.ListBatchesRequest, limit, maxBytes int) (list *api.ListBatchesResponse, leaves []uint64, err error) {
	from, to := batchLeaves.at(request.Job, uint64(request.From)), batchLeaves.at(request.Job, math.MaxUint64)
	list, err = read(s, func(db pebble.Reader) (*api.ListBatchesResponse, error) {
		list := new(api.ListBatchesResponse)
		err := scan(db, from, to, func(_, value []byte) error {
			if len(leaves) == limit || maxBytes <= 0 {
				return errStop
			}
			batch, err := batchAt(db, lastNumber(value))
			leaves, list.Batches = append(leaves, lastNumber(value)), append(list.Batches, batch)
			maxBytes -= proto.Size(batch)
			return err
		})
		return list, err
	})
	return list, leaves, err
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
		if batch == nil { // or the serial was revoked
			return nil, err
		}
		return &Counted{Batch: batch, Leaf: leaf}, nil
	})
}

// IsRevoked reports whether the registrar has withdrawn a serial.
func (s *State) IsRevoked(job uint64, serial uint32) (bool, error) {
	return read(s, func(db pebble.Reader) (bool, error) {
		leaf, found, err := getNumber(db, serialLeaves.at(job, uint64(serial)))
		if !found {
			return false, err
		}
		batch, err := batchAt(db, leaf)
		return batch == nil && err == nil, err
	})
}

// AllRevoked reports whether a job has revoked every one of some serials, and false for none.
func (s *State) AllRevoked(record *api.Job, serials []uint32) (bool, error) {
	if len(serials) == 0 || len(serials) > rules.MaxRevoked {
		return false, nil
	}
	return read(s, func(db pebble.Reader) (bool, error) {
		seen := map[uint64]bool{} // one leaf may have revoked them all, and is then long
		for _, serial := range serials {
			leaf, found, err := getNumber(db, serialLeaves.at(record.Id, uint64(serial)))
			if !found {
				return false, err
			}
			if seen[leaf] {
				continue
			}
			batch, err := batchAt(db, leaf)
			if batch != nil || err != nil {
				return false, err
			}
			seen[leaf] = true
		}
		return true, nil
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
