package operator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/node/operator/piecestore"
)

// A dawdler lists one batch at a time, just before it would be passed over.
type dawdler struct{ apiconnect.LedgerServiceClient }

func (dawdler) ListBatches(_ context.Context, request *api.ListBatchesRequest) (*api.ListBatchesResponse, error) {
	time.Sleep(4 * time.Second)
	digest := make([]byte, 32)
	entry := &api.Certificate_Entry{Weight: 1, BallotDigest: digest, CiphertextDigest: digest}
	certificate := &api.Certificate{SumDigest: digest, PiecesRoot: digest, Entries: []*api.Certificate_Entry{entry}}
	return &api.ListBatchesResponse{Batches: []*api.Batch{{Number: request.From, Certificate: certificate}}}, nil
}

func TestAListOfBatchesThatDragsOnIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &repairer{node: &node{ledger: &ledgerclient.Client{LedgerServiceClient: dawdler{}}}}
		digest := make([]byte, 32)
		job := &api.Job{Drawn: &api.Drawn{JobDigest: digest}, Keyed: &api.Keyed{KeyDigest: digest}, Turnout: &api.Turnout{Batches: batchesPerPage}}
		visited := 0
		err := r.eachBatch(t.Context(), job, hearsay, func(*api.Batch, piecestore.Piece) { visited++ })
		if err == nil || visited < 10 {
			t.Errorf("%d batches were listed, and then: %v", visited, err)
		}
	})
}
