package moduletest

import (
	"net/http"
	"net/http/httptest"
	"path"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A script has a gateway's answer to each method. To any other it says NotFound.
type script map[string]proto.Message

func (s script) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if response, ok := s[path.Base(r.URL.Path)]; ok {
		w.Write(asJSON(response))
		return
	}
	http.Error(w, `{"message": "NotFound: no", "details": [{}]}`, http.StatusNotFound)
}

var honestAfterAReset = script{"GetCheckpoint": &api.GetCheckpointResponse{WasReset: true}}

// lostReceipt is signed by the replicas, as is one that a reset has lost.
func lostReceipt() (*genesis.Genesis, *api.Receipt) {
	g := genesis.New("test", "toy")
	keys := checkpointtest.Enrol(g, 2, 3)
	var log checkpointtest.Log
	log.Append(must(proto.Marshal(batchEvent(1))))
	return g, &api.Receipt{Job: 1, BallotDigest: digestOf(10), Proof: log.Prove(checkpointtest.Sign(g, log.Head(), keys...), 0)}
}

// wantLost has the module look a kept receipt up at three gateways, of which the last two are honest.
func wantLost(t *testing.T, g *genesis.Genesis, kept *api.Receipt, first script) {
	t.Helper()
	var urls []string
	for _, gateway := range []script{first, honestAfterAReset, honestAfterAReset} {
		server := httptest.NewServer(gateway)
		defer server.Close()
		urls = append(urls, server.URL)
	}
	given := object{"genesis": string(g.Marshal()), "gateways": urls, "receipt": asJSON(kept)}
	if got := ask[string](t, "currentReceipt", []object{given})[0]; got.Value != "lost" {
		t.Errorf("of a lost ballot the module says: %s%s", got.Value, got.Error)
	}
}

func TestAReceiptThatAResetHasLostIsCalledLost(t *testing.T) {
	t.Parallel()
	g, kept := lostReceipt()
	wantLost(t, g, kept, honestAfterAReset)
}

func TestBugALiarHasALostBallotShownAsCounted(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	g, kept := lostReceipt()
	t.Run("it denies the reset", func(t *testing.T) {
		wantLost(t, g, kept, script{"GetCheckpoint": &api.GetCheckpointResponse{}})
	})
	t.Run("it replays the receipt", func(t *testing.T) {
		wantLost(t, g, kept, script{"GetCheckpoint": &api.GetCheckpointResponse{WasReset: true}, "GetReceipt": &api.GetReceiptResponse{Receipt: kept}})
	})
}
