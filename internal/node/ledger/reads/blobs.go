package reads

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/ledger/cost"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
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
	cached := true
	for _, hash := range request.Hashes {
		if err := s.retains(ctx, hash); err != nil {
			return nil, err
		}
		cached = cached && s.blobs.Holds(replica.Hash(hash))
	}
	read := func() (*api.GetBlobsResponse, error) { return s.readBlobs(ctx, request.Hashes) }
	if cached {
		return read()
	}
	return limit.InTurn(ctx, read)
}

// retains lets only a blob be given out that the ledger's state names: not one that
// is still being verified, and not one that is merely waiting to be deleted.
func (s *Service) retains(ctx context.Context, hash []byte) error {
	if len(hash) != sha256.Size {
		return api.Refuse(api.Reason_REASON_MALFORMED, "a blob's name is its SHA-256")
	}
	_, err := LookUp(ctx, s, func() (any, bool, error) {
		err := s.state.Retains(hash)
		return nil, err == nil, err
	})
	return err
}

func (s *Service) readBlobs(ctx context.Context, hashes [][]byte) (*api.GetBlobsResponse, error) {
	response, size := new(api.GetBlobsResponse), 0
	for some := range slices.Chunk(hashes, blobsAtOnce) {
		blobs, err := s.someBlobs(ctx, some)
		if err != nil {
			return nil, err
		}
		for _, blob := range blobs {
			size += len(blob)
			if size > maxBlobsBytes {
				return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "only the first %d of these blobs fit a response", len(response.Blobs))
			}
			response.Blobs = append(response.Blobs, blob)
		}
	}
	return response, nil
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
	size := 0
	for _, blob := range blobs {
		size += len(blob)
	}
	return blobs, cmp.Or(limit.Reserve(ctx, size), cmp.Or(errs...))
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
	seats := records.Seats(record.Spec())
	switch {
	case err != nil:
		return nil, err
	case record.Keyed == nil && record.Stage.Final():
		return nil, api.Refuse(api.Reason_REASON_TOO_LATE, "job %d ended with no key", record.Id)
	case record.Keyed == nil:
		return nil, api.Refuse(api.Reason_REASON_TOO_EARLY, "job %d has no key yet", record.Id)
	case !kept:
		return nil, api.Refuse(api.Reason_REASON_GONE, "the dealings of job %d have outlived their retention", record.Id)
	case len(request.Members) > int(seats):
		return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "job %d has only %d seats", record.Id, seats)
	case request.Dealt:
		return s.dealtSlices(ctx, record, request.Members, request.FirstDealing)
	case len(request.Members) == 0:
		return new(api.GetSlicesResponse), nil
	}
	for _, member := range request.Members {
		if member < 1 || member > seats {
			return nil, api.Refuse(api.Reason_REASON_MALFORMED, "job %d has no member %d", record.Id, member)
		}
	}
	slices, err := s.verifier.Slices(ctx, record, cost.OfDealings)
	if err != nil {
		return nil, replica.Named(err)
	}
	response := new(api.GetSlicesResponse)
	for _, member := range request.Members {
		response.Slices = append(response.Slices, slices[member-1])
	}
	return response, nil
}

func (s *Service) dealtSlices(ctx context.Context, record *api.Job, members []uint32, first uint32) (*api.GetSlicesResponse, error) {
	if len(members) != 1 || members[0] < 1 || members[0] > uint32(len(record.Drawn.Committee)) {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "dealt slices are given for one member of job %d at a time", record.Id)
	}
	dealt, err := s.verifier.DealtSlices(ctx, record, int(members[0]), cost.OfDealings)
	if err != nil {
		return nil, replica.Named(err)
	}
	part := records.DealtPart(dealt, first)
	return part, limit.Reserve(ctx, len(part.Dealt)*len(dealt[0].Slice))
}
