package boxclient

// Readings of a poll's work that rest on no one box's word.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Blobs returns some of a job's dealings, share proofs or epoch keys, checked against their hashes.
func (s *Shard) Blobs(ctx context.Context, job uint64, hashes [][]byte) (blobs [][]byte, err error) {
	hasHash := func(blob, hash []byte) bool {
		sum := sha256.Sum256(blob)
		return bytes.Equal(sum[:], hash)
	}
	request := &api.ReadWorkRequest{What: &api.ReadWorkRequest_Blobs{Blobs: &api.GetBlobsRequest{Job: job, Hashes: hashes}}}
	err = s.ReadWork(ctx, job, request, 1, func(_ uint32, response *api.ReadWorkResponse) (bool, error) {
		if !slices.EqualFunc(response.GetBlobs().GetBlobs(), hashes, hasHash) {
			return false, errors.New("these are not the blobs with those hashes")
		}
		blobs = response.GetBlobs().GetBlobs()
		return true, nil
	})
	return blobs, err
}

// Slices answers a question about a keyed job. Dealt slices are checked against
// its record. Nothing proves a sum, so a quorum of boxes must give the same.
func (s *Shard) Slices(ctx context.Context, job *api.Job, asked *api.GetSlicesRequest, quorum int) (answer *api.GetSlicesResponse, err error) {
	var sums [][][]byte
	accept := func(_ uint32, response *api.ReadWorkResponse) (bool, error) {
		sum, alike := response.GetSlices().GetSlices(), 1
		for _, other := range sums {
			if slices.EqualFunc(sum, other, bytes.Equal) {
				alike++
			}
		}
		sums, answer = append(sums, sum), &api.GetSlicesResponse{Slices: sum}
		return alike >= quorum, nil
	}
	if asked.Dealt {
		quorum, accept = 1, func(_ uint32, response *api.ReadWorkResponse) (bool, error) {
			answer = &api.GetSlicesResponse{Dealt: response.GetSlices().GetDealt()}
			return true, records.CheckDealtPart(job, asked, answer.Dealt)
		}
	}
	if err := s.ReadWork(ctx, job.Id, &api.ReadWorkRequest{What: &api.ReadWorkRequest_Slices{Slices: asked}}, quorum, accept); err != nil {
		return nil, err
	}
	return answer, nil
}
