package reads

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/verify"
	"github.com/quorumglass/quorumglass/internal/node/ledger/cost"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
)

const (
	maxBlobsAsked = 32
	blobsAtOnce   = 6
	// maxBlobsBytes leaves room in a message for the blobs' tags and lengths.
	maxBlobsBytes = rpc.MaxMessageSize - 1024
)

func (s *Service) GetBlobs(ctx context.Context, request *api.GetBlobsRequest) (*api.GetBlobsResponse, error) {
	if len(request.Hashes) > maxBlobsAsked {
		return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "ask for at most %d blobs at a time", maxBlobsAsked)
	}
	// All are looked up before any is read, or a last one that is missing would make the rest free.
	var runs []run
	for _, hash := range request.Hashes {
		job, err := s.locate(ctx, hash)
		if err != nil {
			return nil, err
		}
		if last := len(runs) - 1; last >= 0 && runs[last].job.GetId() == job.GetId() {
			runs[last].hashes = append(runs[last].hashes, hash)
		} else {
			runs = append(runs, run{job, [][]byte{hash}})
		}
	}
	var read gathered
	for _, run := range runs {
		if err := s.readRun(ctx, run, &read); err != nil {
			return nil, err
		}
	}
	return &api.GetBlobsResponse{Blobs: read.blobs}, nil
}

// A run is of blobs that are kept in one place: by a job's boxes, or with no job by the replicas.
type run struct {
	job    *api.Job
	hashes [][]byte
}

// gathered is what a response has so far.
type gathered struct {
	blobs [][]byte
	size  int
}

// add takes the results of a reading, whose bytes are charged even if it has failed.
func (g *gathered) add(ctx context.Context, blobs [][]byte, err error) error {
	size := 0
	for _, blob := range blobs {
		size += len(blob)
	}
	if err := cmp.Or(limit.Reserve(ctx, size), err); err != nil {
		return err
	}
	for _, blob := range blobs {
		if g.size += len(blob); g.size > maxBlobsBytes {
			return api.Refuse(api.Reason_REASON_TOO_LARGE, "only the first %d of these blobs fit a response", len(g.blobs))
		}
		g.blobs = append(g.blobs, blob)
	}
	return nil
}

// locate lets only a blob be given out that the ledger's state names: not one that
// is still being verified, and not one that is merely waiting to be deleted.
func (s *Service) locate(ctx context.Context, hash []byte) (atBoxesOf *api.Job, err error) {
	if len(hash) != sha256.Size {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "a blob's name is its SHA-256")
	}
	return LookUp(ctx, s, func() (*api.Job, bool, error) {
		job, err := s.state.Locate(hash)
		return job, err == nil, err
	})
}

// readRun waits for boxes outside its caller's lane, where a shard that hangs would hold up all else.
func (s *Service) readRun(ctx context.Context, r run, read *gathered) (err error) {
	if r.job != nil {
		blobs, err := s.shards.Blobs(ctx, r.job, r.hashes)
		return read.add(ctx, blobs, err)
	}
	if slices.ContainsFunc(r.hashes, func(hash []byte) bool { return !s.blobs.Holds(replica.Hash(hash)) }) {
		_, err = limit.InTurn(ctx, func() (any, error) { return nil, s.readBlobs(ctx, r.hashes, read) })
		return err
	}
	return s.readBlobs(ctx, r.hashes, read)
}

func (s *Service) readBlobs(ctx context.Context, hashes [][]byte, read *gathered) error {
	for some := range slices.Chunk(hashes, blobsAtOnce) {
		blobs, err := s.someBlobs(ctx, some)
		if err := read.add(ctx, blobs, err); err != nil {
			return err
		}
	}
	return nil
}

// someBlobs reads side by side, since some may have to come from a peer. Its error
// is that of the first in order that has one.
func (s *Service) someBlobs(ctx context.Context, hashes [][]byte) ([][]byte, error) {
	blobs, errs := make([][]byte, len(hashes)), make([]error, len(hashes))
	var reads sync.WaitGroup
	for i, hash := range hashes {
		reads.Go(func() { blobs[i], errs[i] = s.blob(ctx, replica.Hash(hash)) })
	}
	reads.Wait()
	return blobs, cmp.Or(errs...)
}

func (s *Service) blob(ctx context.Context, hash replica.Hash) ([]byte, error) {
	data, err := s.state.Registry(hash[:])
	if data == nil && err == nil {
		data, err = s.blobs.Read(ctx, hash)
	}
	return data, replica.Named(err)
}

func (s *Service) GetSlices(ctx context.Context, request *api.GetSlicesRequest) (*api.GetSlicesResponse, error) {
	record, err := s.JobAtLeast(ctx, request.Job, api.Stage_STAGE_VOTING)
	if err != nil {
		return nil, err
	}
	kept, err := s.state.HasDealings(record)
	switch {
	case err != nil:
		return nil, err
	case record.Keyed == nil && !record.Stage.Final():
		return nil, api.Refuse(api.Reason_REASON_TOO_EARLY, "job %d has no key yet", record.Id)
	case record.Keyed != nil && !kept:
		return nil, api.Refuse(api.Reason_REASON_GONE, "the dealings of job %d have outlived their retention", record.Id)
	}
	atBoxes, err := s.state.DealtAtBoxes(record)
	if err := cmp.Or(verify.CheckSlicesRequest(record, request), err); err != nil {
		return nil, err
	}
	response, err := s.slices(ctx, record, request, atBoxes)
	if err != nil {
		return nil, replica.Named(err)
	}
	return response, limit.Reserve(ctx, proto.Size(response))
}

// slices adds the dealings up here if Q boxes do not give the same sum, since Q − 1 may be lost. Any one box can give them, and their hashes prove them.
func (s *Service) slices(ctx context.Context, record *api.Job, request *api.GetSlicesRequest, atBoxes bool) (*api.GetSlicesResponse, error) {
	if atBoxes && len(request.Members) > 0 {
		if response, err := s.shards.Slices(ctx, record, request); err == nil || request.Dealt || ctx.Err() != nil {
			return response, err
		}
	}
	return s.verifier.AnswerSlices(ctx, record, request, cost.OfDealings)
}
