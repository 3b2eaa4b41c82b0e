package gateway_test

import (
	"context"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/stream"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// Five operators, who sit on no committee, ask a gateway to rebuild pieces and read nothing.
func TestBugAFewOperatorsStopEverybodysRepairs(t *testing.T) {
	t.Parallel()
	n := &fixture{T: t, network: devnettest.Start(t, devnet.Config{Profile: "standard", Gateways: 1, Stakes: devnet.EqualStakes(11)})}
	n.client = n.connect(n.network.GatewayURLs()[0])
	f := addPoll(n, time.Hour, time.Minute)
	var ballots [][]byte
	for serial := range uint32(128) {
		ballots = append(ballots, f.ballot(serial, 0))
	}
	var voters sync.WaitGroup
	for _, data := range ballots {
		voters.Go(func() { f.cast(0, data) })
	}
	voters.Wait()
	ledger := apiconnect.NewLedgerServiceClient(http.DefaultClient, f.network.GatewayURLs()[0], rpc.ClientOptions())
	listed, err := ledger.ListBatches(t.Context(), &api.ListBatchesRequest{Job: f.poll.Job.Id})
	f.must(err)
	largest := slices.MaxFunc(listed.Batches, func(a, b *api.Batch) int { return len(a.Certificate.Entries) - len(b.Certificate.Entries) })
	request := &api.RebuildRequest{Job: f.poll.Job.Id, Batch: largest.Number, Seat: 1}

	var streams []*stream.Stream
	gateway := f.poll.Job.Requested.Gateways[0]
	for _, node := range f.network.Operators {
		identity, err := keyfile.Read(filepath.Join(node.KeysDir, "identity.key"))
		f.must(err)
		if f.poll.Job.MemberNumber(keyfile.Public(identity)) == 0 {
			s, err := stream.NewDialer(identity, nil, true).Dial(t.Context(), gateway)
			f.must(err)
			t.Cleanup(s.Close)
			s.Hello(gateway.Address)
			streams = append(streams, s)
		}
	}
	honest := streams[0]
	go honest.Serve(nil)
	repair := func() (time.Duration, error) {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		began := time.Now()
		_, err := honest.Ask(ctx, stream.Rebuild, request)
		return time.Since(began).Round(time.Millisecond), err
	}
	usual, err := repair()
	f.must(err)
	for _, s := range streams[1:] {
		for range 16 {
			go s.Ask(t.Context(), stream.Rebuild, request)
		}
	}
	time.Sleep(3 * time.Second)
	if took, err := repair(); err != nil {
		t.Errorf("rebuilding a piece took %v before; now, after %v: %v", usual, took, err)
	}
}
