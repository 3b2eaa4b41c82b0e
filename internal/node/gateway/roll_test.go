package gateway

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// A longWinded replica refuses a gateway's first call, so that all are asked. One then gives
// a record that takes long to measure, and the others say nothing until the roll is asked for.
type longWinded struct {
	bookkeeper
	calls *atomic.Int32
}

func (l longWinded) GetJob(ctx context.Context, request *api.GetJobRequest) (*api.GetJobResponse, error) {
	response, err := l.bookkeeper.GetJob(ctx, request)
	if !request.WithAgreedRoll {
		return response, err
	}
	switch l.calls.Add(1) {
	case 1:
		return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "no")
	case 2:
		response.Job.Anchors = slices.Repeat([]*api.Anchor{{Member: 1, Hash: make([]byte, 32)}}, 100_000)
		return response, err
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// It takes the race detector to fail this.
func TestTheAgreedRollChangesNoAnswerThatACallStillReads(t *testing.T) {
	calls := new(atomic.Int32)
	_, replica := apiconnect.NewLedgerServiceHandler(longWinded{bookkeeper{number: 7}, calls}, rpc.HandlerOptions())
	g := history.at(standIns(t, 2, replica, replica, replica))
	public := apiconnect.NewLedgerServiceClient(http.DefaultClient, publicURL(t, g), rpc.ClientOptions())
	response, err := public.GetJob(t.Context(), &api.GetJobRequest{Id: 1, WithProof: true, AtLeast: api.Stage_STAGE_DRAWING, WithAgreedRoll: true})
	if size := response.GetJob().GetRoll().GetSize(); size != 7 {
		t.Errorf("the roll has %d voters, and the error is %v", size, err)
	}
}
