package gateway_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// fixture is an open poll of 3 of 5, and its gateways without the client's
// retries and second opinions.
type fixture struct {
	*testing.T
	network  *devnet.Network
	client   *client.Client
	poll     *client.Poll
	gateways []apiconnect.GatewayServiceClient
}

func open(t *testing.T, duration time.Duration) *fixture { return openFor(t, duration, time.Minute) }

func openFor(t *testing.T, duration, decryptWindow time.Duration) *fixture {
	return openAt(t, duration, decryptWindow, nil)
}

func openAt(t *testing.T, duration, decryptWindow time.Duration, flags func(*devnet.Node) []string) *fixture {
	t.Parallel()
	f := &fixture{T: t, network: devnettest.Start(t, devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(5), Flags: flags})}
	for _, url := range f.network.GatewayURLs() {
		f.gateways = append(f.gateways, apiconnect.NewGatewayServiceClient(http.DefaultClient, url, rpc.ClientOptions()))
	}
	var err error
	f.client, err = client.New(client.Config{Genesis: f.network.Genesis, Gateways: f.network.GatewayURLs()})
	f.must(err)
	t.Cleanup(f.client.Close)
	id, err := f.client.Request(t.Context(), f.network.Treasury, &api.JobSpec{
		Title:     "Lunch",
		Questions: []*api.Question{{Text: "Soup?", Options: []string{"no", "yes"}, Min: 1, Max: 1}},
		Committee: 5, Threshold: 3, Registrar: keyfile.Public(f.network.Treasury),
		MaxVoters: 100, MaxWeight: 100, MinBallots: 2, Fee: 100,
		ClosesMs: time.Now().Add(duration).UnixMilli(), KeygenWindowMs: 60_000, DecryptWindowMs: decryptWindow.Milliseconds(),
	})
	f.must(err)
	f.poll, err = f.client.Open(t.Context(), id)
	f.must(err)
	return f
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) weighted(serial uint32, weight uint64, choice int) []byte {
	b, err := f.poll.Make(f.client.Issue(f.network.Treasury, f.poll.Job.Id, serial, weight), []client.Answer{{choice}})
	f.must(err)
	return b.Data
}

func (f *fixture) ballot(serial uint32, choice int) []byte {
	return f.weighted(serial, 1, choice)
}

func (f *fixture) cast(gateway int, data []byte) (*api.Receipt, error) {
	return rpc.Cast(f.Context(), http.DefaultClient, f.network.GatewayURLs()[gateway], data, false, func(rpc.Place) {})
}

func (f *fixture) wantRefusal(what string, gateway int, data []byte, want ...api.Reason) {
	f.Helper()
	if _, err := f.cast(gateway, data); !slices.Contains(want, api.ReasonOf(err)) {
		f.Errorf("%s: got %v, want %v", what, err, want)
	}
}

func TestRefusalsAndResending(t *testing.T) {
	f := open(t, 40*time.Second)
	first := f.ballot(0, 1)
	receipt, err := f.cast(0, first)
	f.must(err)
	_, err = f.cast(0, f.ballot(1, 1))
	f.must(err)
	resend := func() {
		for gateway := range f.gateways {
			if again, err := f.cast(gateway, first); !proto.Equal(again.ByLeaf(), receipt.ByLeaf()) {
				t.Errorf("gateway %d gave another receipt for the same ballot (%v)", gateway, err)
			}
		}
	}
	resend()

	altered := f.ballot(2, 0)
	altered[len(altered)/2] ^= 1
	f.wantRefusal("a second ballot", 1, f.ballot(0, 0), api.Reason_REASON_ALREADY_VOTED)
	f.wantRefusal("garbage", 0, []byte("hello"), api.Reason_REASON_MALFORMED)
	f.wantRefusal("an altered ballot", 0, altered, api.Reason_REASON_BAD_SIGNATURE, api.Reason_REASON_MALFORMED)
	f.wantRefusal("too much", 0, make([]byte, 1<<20), api.Reason_REASON_TOO_LARGE)
	late := f.ballot(3, 0)

	observer := f.client.NewObserver()
	defer observer.Close()
	result, err := observer.Await(t.Context(), f.poll.Job.Id)
	f.must(err)
	if !slices.Equal(result.Counts, []uint64{0, 2}) {
		t.Errorf("the counts are %v", result.Counts)
	}
	f.network.Gateways[1].Kill()
	f.must(f.network.Start(t.Context()))
	http.DefaultClient.CloseIdleConnections()
	resend()
	f.wantRefusal("a late ballot", 0, late, api.Reason_REASON_TOO_LATE)
}

// Ballots that come together are verified together, in full groups and a rest.
func TestForgeriesCostNobodyElse(t *testing.T) {
	f := open(t, time.Hour)
	var ballots [][]byte
	for serial := range uint32(21) {
		forged := f.ballot(serial, 0)
		forged[len(forged)-40] ^= 1
		ballots = append(ballots, forged, f.ballot(serial+50, 1))
	}
	_, err := f.cast(0, f.ballot(99, 1)) // a quiet lane would not wait
	f.must(err)
	var voters sync.WaitGroup
	for pair := range slices.Chunk(ballots, 2) {
		voters.Go(func() { f.wantRefusal("a forgery", 0, pair[0], api.Reason_REASON_BAD_SIGNATURE) })
		voters.Go(func() {
			receipt, err := f.cast(0, pair[1])
			if digest := client.BallotDigest(pair[1]); !slices.Equal(receipt.GetBallotDigest(), digest[:]) {
				t.Errorf("a valid ballot did not get its receipt (%v)", err)
			}
		})
	}
	voters.Wait()
}

// Every other voter casts a different ballot at each gateway at once, so batch
// after batch is refused, and two members are out of action.
func TestClashesCostNobodyElse(t *testing.T) {
	f := open(t, time.Hour)
	f.network.Operators[0].Kill()
	f.network.Operators[1].Signal(syscall.SIGSTOP)
	const voters = 80
	var ballots [voters][2][]byte
	for serial := range ballots {
		ballots[serial][0] = f.ballot(uint32(serial), 0)
		if serial%2 == 0 {
			ballots[serial][1] = f.ballot(uint32(serial), 1)
		}
	}
	var answers [voters][2]error
	var casting sync.WaitGroup
	for serial := range ballots {
		for gateway, data := range ballots[serial] {
			if answers[serial][gateway] = api.Refuse(api.Reason_REASON_ALREADY_VOTED, "not sent"); data != nil {
				casting.Go(func() { _, answers[serial][gateway] = f.cast(gateway, data) })
			}
		}
	}
	casting.Wait()
	for serial, a := range answers {
		winner := slices.Index(a[:], nil)
		if winner < 0 || api.ReasonOf(a[1-winner]) != api.Reason_REASON_ALREADY_VOTED {
			t.Errorf("voter %d was answered %v; want one receipt", serial, a)
		}
	}
}

func TestOverWeightBallotCostsNobodyElse(t *testing.T) {
	f := open(t, time.Hour)
	_, err := f.cast(0, f.weighted(0, 60, 0))
	f.must(err)
	heavy := f.weighted(1, 60, 0)
	var light [][]byte
	for serial := range uint32(10) {
		light = append(light, f.ballot(2+serial, 1))
	}
	var casting sync.WaitGroup
	for i, data := range light {
		casting.Go(func() {
			if _, err := f.cast(0, data); err != nil {
				t.Errorf("a light ballot: %v", err)
			}
		})
		if i == len(light)/2 {
			casting.Go(func() { f.wantRefusal("the heavy ballot", 0, heavy, api.Reason_REASON_OVER_WEIGHT) })
		}
	}
	casting.Wait()
}

func TestBallotWaitsForAThreshold(t *testing.T) {
	f := open(t, time.Hour)
	for _, node := range f.network.Operators[:3] {
		node.Kill()
	}
	data := f.ballot(0, 0)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := f.client.Cast(ctx, data); err == nil {
		t.Fatal("two members acknowledged a ballot")
	}
	f.must(f.network.Operators[0].Start())
	_, err := f.client.Cast(t.Context(), data)
	f.must(err)
}

func TestJSON(t *testing.T) {
	f := open(t, time.Hour)
	getJob := func(id uint64) (status int, body struct {
		Job  struct{ Stage string }
		Code string
	}) {
		url := f.network.GatewayURLs()[0] + apiconnect.LedgerServiceGetJobProcedure
		response, err := http.Post(url, "application/json", strings.NewReader(fmt.Sprintf(`{"id": %d}`, id)))
		f.must(err)
		defer response.Body.Close()
		f.must(json.NewDecoder(response.Body).Decode(&body))
		return response.StatusCode, body
	}
	if status, body := getJob(f.poll.Job.Id); status != http.StatusOK || body.Job.Stage != "STAGE_VOTING" {
		t.Errorf("the open poll: %d %+v", status, body)
	}
	if status, body := getJob(99); status != http.StatusNotFound || body.Code != "not_found" {
		t.Errorf("no such poll: %d %+v", status, body)
	}
}
