package gateway

import (
	"math"
	"net/http"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// A gateway fetches and checks a record's proof even for a caller that does not want it.
func TestACallerPaysOnceForAProofThatIsNotPassedOn(t *testing.T) {
	proof := history.prove(requested, drawn, keyed)
	replica := answering(&api.GetJobResponse{Job: history.record(proof), Proof: proof})
	// At a byte a second, a caller's wait is about its debt.
	debt := func(withProof bool) float64 {
		g := history.at(standIns(t, 2, replica, replica, replica))
		g.limits.calls.Rate = limit.NewRate(1, 1)
		public := apiconnect.NewLedgerServiceClient(http.DefaultClient, publicURL(t, g), rpc.ClientOptions())
		response, err := public.GetJob(t.Context(), &api.GetJobRequest{Id: 1, AtLeast: api.Stage_STAGE_KEYGEN, WithProof: withProof})
		if err != nil || (response.Proof != nil) != withProof {
			t.Fatalf("got %v, %v", response, err)
		}
		return g.limits.calls.Rate.Take(limit.Remote("127.0.0.1:1"), 0).Seconds()
	}
	if with, without := debt(true), debt(false); math.Abs(with-without) > float64(proto.Size(proof))/2 {
		t.Errorf("a proof of %d bytes was fetched, and a caller owes %v with it and %v without", proto.Size(proof), with, without)
	}
}
