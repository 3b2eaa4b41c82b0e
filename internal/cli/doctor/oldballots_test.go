package doctor

import (
	"context"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// An oldLedger has an open poll, and on its next page one that has just ended and one that is past its retention.
type oldLedger struct {
	apiconnect.UnimplementedLedgerServiceHandler
	network [32]byte
	open    uint32
}

func (l oldLedger) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	return &api.GetStatusResponse{Network: l.network[:], Edition: 2, Open: true, Leader: 1, TimeMs: time.Now().UnixMilli()}, nil
}

func (l oldLedger) ListJobs(_ context.Context, request *api.ListJobsRequest) (*api.ListJobsResponse, error) {
	if request.Before == 0 {
		return &api.ListJobsResponse{Jobs: []*api.Job{{Turnout: &api.Turnout{Ballots: l.open}}}, Next: 3}, nil
	}
	return &api.ListJobsResponse{Jobs: []*api.Job{
		{Turnout: &api.Turnout{Ballots: 7}, Final: &api.Final{TimeMs: time.Now().UnixMilli()}},
		{Turnout: &api.Turnout{Ballots: 100}, Final: &api.Final{TimeMs: 1}},
	}}, nil
}

// That is the only finding, since there are no boxes yet.
func TestAKeeperIsToldTheRoomForOldBallots(t *testing.T) {
	dir := recordings.Unpack(t, recordings.Wide).Dir
	g, err := client.LoadGenesis(filepath.Join(dir, "genesis.json"))
	if err != nil {
		t.Fatal(err)
	}
	for open, want := range map[uint32]string{1000: "1007 ballots of earlier polls, in about 40 MB", 4e9: "MB are free"} {
		_, handler := apiconnect.NewLedgerServiceHandler(oldLedger{network: g.ID(), open: open}, rpc.HandlerOptions())
		server := httptest.NewServer(handler)
		defer server.Close()
		config := Config{Genesis: g, KeysDir: filepath.Join(dir, "replica-1", "keys"), DataDir: filepath.Join(dir, "replica-1", "data")}
		e := examination{Config: config, ledger: ledgerclient.ViaGateways(g, []string{server.URL}, server.Client())}
		if found := e.ballotKeeping(t.Context()); len(found) != 1 || !strings.Contains(found[0].Detail, want) || (open > 1000 && found[0].OK) {
			t.Errorf("wanted %q, and got %+v", want, found)
		}
	}
}
