package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// PrepareFrom fetches members' slices, with their operator keys in version 2, and prepares to check their shares.
func PrepareFrom(ctx context.Context, g *Gateway, job *evidence.Job, members []uint32) (*evidence.ResultCheck, error) {
	check, err := job.NewResultCheck()
	if err != nil {
		return nil, FalseAnswer(err)
	}
	committee := job.Record.GetDrawn().GetCommittee()
	hashes := make([][]byte, len(members))
	for i, member := range members {
		if member < 1 || int(member) > len(committee) {
			return nil, FalseAnswer(errors.New("a share is from no member of the committee"))
		}
		hashes[i] = committee[member-1].GetKey().GetHash()
	}
	keys := make([][]byte, len(members))
	if check.NeedsKeys() {
		if keys, err = blobsFrom(ctx, g, 0, hashes); err != nil {
			return nil, err
		}
	}
	slices, err := records.InParts(members, job.Crypto.Params().SliceSize(), func(some []uint32) ([][]byte, error) {
		return SlicesFrom(ctx, g, job.Record.GetId(), some)
	})
	if err != nil {
		return nil, err
	}
	for i, member := range members {
		if err := check.Prepare(member, keys[i], slices[i]); err != nil {
			return nil, FalseAnswer(err)
		}
	}
	return check, nil
}

// A ShareProof is a share with what it takes to verify it.
type ShareProof struct {
	*api.Share
	proof  []byte
	anchor []byte // nil if it has none, or one that is verified already
}

// ProofsFrom fetches some shares' proofs from one gateway, for [VerifyShares].
func ProofsFrom(ctx context.Context, g *Gateway, id uint64, check *evidence.ResultCheck, shares []*api.Share) ([]ShareProof, error) {
	proofs := make([]ShareProof, len(shares))
	var hashes [][]byte
	var places []*[]byte
	for i, share := range shares {
		proofs[i].Share = share
		hashes, places = append(hashes, share.GetProofHash()), append(places, &proofs[i].proof)
		if check.LacksAnchor(share) {
			hashes, places = append(hashes, share.GetAnchorHash()), append(places, &proofs[i].anchor)
		}
	}
	blobs, err := records.InParts(hashes, check.MaxBlob(), func(some [][]byte) ([][]byte, error) { return blobsFrom(ctx, g, id, some) })
	for i, blob := range blobs {
		*places[i] = blob
	}
	return proofs, err
}

// AwaitProofsFrom waits until a closed poll's carrier has a threshold of shares, and returns them with their
// proofs, for [VerifyShares]. They are only a guess at those that the log will take.
func AwaitProofsFrom(ctx context.Context, g *Gateway, job *api.Job) (proofs []ShareProof, err error) {
	for threshold := int(job.Spec().GetThreshold()); len(proofs) < threshold; {
		response, err := g.Shares.AwaitShares(ctx, &api.AwaitSharesRequest{Job: job.GetId(), First: uint32(len(proofs))})
		if err != nil {
			return nil, err
		}
		if len(response.Shares) != threshold || len(response.Proofs) == 0 || len(proofs)+len(response.Proofs) > threshold {
			return nil, FalseAnswer(errors.New("these are not a threshold of shares"))
		}
		for _, proof := range response.Proofs {
			share := response.Shares[len(proofs)]
			if hash := sha256.Sum256(proof); !bytes.Equal(hash[:], share.GetProofHash()) {
				return nil, FalseAnswer(errors.New("a proof does not have its share's hash"))
			}
			proofs = append(proofs, ShareProof{Share: share, proof: proof})
		}
	}
	return proofs, nil
}

// VerifyShares checks that shares are decryptions of a total.
func VerifyShares(check *evidence.ResultCheck, total []byte, withheld []uint32, proofs []ShareProof) error {
	var group errgroup.Group
	for _, p := range proofs {
		group.Go(func() error {
			if p.anchor != nil {
				if err := check.VerifyAnchor(p.GetMember(), p.anchor); err != nil {
					return err
				}
			}
			return check.VerifyShare(total, withheld, p.Share, p.proof)
		})
	}
	return group.Wait()
}

// VerifyAnchorsFrom verifies the anchors that a gateway says a job has so far.
// One that fails is not held against it: the slice may be another gateway's lie.
func VerifyAnchorsFrom(ctx context.Context, g *Gateway, check *evidence.ResultCheck, job *api.Job) error {
	response, err := g.Ledger.GetJob(ctx, &api.GetJobRequest{Id: job.GetId(), AtLeast: api.Stage_STAGE_VOTING})
	if err != nil {
		return err
	}
	var members []uint32
	var hashes [][]byte
	for member := range job.Spec().GetCommittee() {
		if hash := response.GetJob().AnchorOf(int(member + 1)); hash != nil {
			members, hashes = append(members, member+1), append(hashes, hash)
		}
	}
	anchors, err := blobsFrom(ctx, g, 0, hashes)
	for i, anchor := range anchors {
		if check.VerifyAnchor(members[i], anchor) != nil {
			break
		}
	}
	return err
}
