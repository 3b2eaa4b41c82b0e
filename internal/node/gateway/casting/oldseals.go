package casting

import (
	"bytes"
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

var errSealedByVersion2 error = api.Refuse(api.Reason_REASON_GONE, "the poll was sealed before ballots went to boxes")

// afterOldSeal answers a ballot or stub for a poll that was sealed before the upgrade. Such a poll has no rows, so only its receipts tell.
func (f *fates) afterOldSeal(request context.Context, body []byte, whole bool) (*api.CastResponse, error) {
	parse := ballot.ParseStub
	if whole {
		parse = ballot.StubOf
	}
	stub, err := parse(body)
	if err != nil {
		return nil, records.Refusal(err)
	}
	who, digest := claimedBy(stub.Header), stub.Digest()
	receipt, err := f.agreedReceipt(request, who, intake.V)
	switch {
	case err != nil:
		return nil, err
	case !bytes.Equal(receipt.GetBallotDigest(), digest[:]):
		return nil, finding{receipt: receipt}.refusal(who, false)
	}
	return &api.CastResponse{Receipt: receipt}, nil
}
