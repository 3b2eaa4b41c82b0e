package moduletest

import (
	"net/http"
	"net/http/httptest"
	"path"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/era/eratest"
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

func TestNoLiarHasALostBallotShownAsCounted(t *testing.T) {
	t.Parallel()
	g := genesis.New("test", "toy")
	checkpointtest.Enrol(g, 2, 3)
	var lost, copied checkpointtest.Log
	for _, log := range []*checkpointtest.Log{&lost, &lost, &copied} {
		log.Append(must(proto.Marshal(batchEvent(1))))
	}
	head := copied.Head()
	reset, record := eratest.Begin(g, &copied, eratest.Signed(g.Loss(1000, eratest.Roster(1, 2, 0, 1, 2), g.Settings, 1, head.Hash), 0, 1))
	receipt := func(g *genesis.Genesis, log *checkpointtest.Log, leaf uint64) *api.Receipt {
		return &api.Receipt{Job: 1, BallotDigest: digestOf(10), Proof: log.Prove(eratest.Checkpoint(g, log), leaf)}
	}
	eras, replayed := &api.GetErasResponse{Records: []*api.LogProof{record}}, &api.GetReceiptResponse{Receipt: receipt(g, &lost, 1)}
	honest := script{"GetEras": eras, "GetReceipt": &api.GetReceiptResponse{Receipt: receipt(reset, &copied, 0)}}
	for _, test := range []struct {
		name  string
		first script
		leaf  uint64
		want  string
	}{
		{"nobody lies", honest, 1, "lost"},
		{"it denies the reset", script{"GetEras": new(api.GetErasResponse), "GetReceipt": replayed}, 1, "lost"},
		{"it replays the receipt", script{"GetEras": eras, "GetReceipt": replayed}, 1, "lost"},
		{"the copy had the ballot", script{"GetEras": eras}, 0, "counted"},
	} {
		var urls []string
		for _, gateway := range []script{test.first, honest} {
			server := httptest.NewServer(gateway)
			defer server.Close()
			urls = append(urls, server.URL)
		}
		given := object{"genesis": string(g.Marshal()), "gateways": urls, "receipt": asJSON(receipt(g, &lost, test.leaf))}
		if got := ask[string](t, "currentReceipt", []object{given})[0]; got.Value != test.want {
			t.Errorf("%s: the module says %s%s, want %s", test.name, got.Value, got.Error, test.want)
		}
	}
}
