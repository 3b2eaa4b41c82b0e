package browsertest

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"

	// The import makes a change to the pages run these tests again.
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	_ "github.com/quorumglass/quorumglass/web"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A network is a running devnet whose gateway has its pages.
type network struct {
	*devnet.Network
	binary, gateway string
	client          *client.Client
}

func startNetwork(t testing.TB, profile string, operators, gateways int) *network {
	return startNetworkOf(t, devnet.Config{Profile: profile, Ledgers: 3, Gateways: gateways, Stakes: devnet.EqualStakes(operators)})
}

func startNetworkOf(t testing.TB, config devnet.Config) *network {
	if config.Binary == "" {
		config.Binary = devnettest.Binary(t)
	}
	n := &network{binary: config.Binary, Network: devnettest.Start(t, config)}
	n.gateway = n.GatewayURLs()[0]
	var err error
	n.client, err = client.New(client.Config{Genesis: n.Genesis, Gateways: n.GatewayURLs()})
	must(t, err)
	t.Cleanup(n.client.Close)
	return n
}

// townMeeting is a short poll. The survey has the other kinds of question.
func townMeeting(open time.Duration) *api.JobSpec {
	return &api.JobSpec{
		Title: "Harbour district: spring ballot", Organiser: "Harbour Residents' Association", Contact: "clerk@harbour.example",
		Questions: []*api.Question{
			{Text: "What should the old boathouse become?", Options: []string{"A library", "A market hall", "A sauna"}, Min: 0, Max: 1},
			{Text: "Which streets should close to cars?", Options: []string{"Quay Street", "Net Lane", "Mill Road"}, Min: 1, Max: 2},
			{Text: "How were last year's changes?", Options: []string{"The ferry", "The cycle path"}, Kind: api.Question_KIND_SCALE, Max: 4},
		},
		Committee: 5, Threshold: 3, RollSize: 40, MaxVoters: 44, MaxWeight: 100, MinBallots: 2, Fee: 1000,
		ClosesMs: time.Now().Add(open).UnixMilli(), KeygenWindowMs: 120_000, DecryptWindowMs: 120_000,
	}
}

// chaired returns a town meeting that is open until closeNow, so that no test races a close.
func chaired() *api.JobSpec {
	spec := townMeeting(time.Hour)
	spec.EarliestCloseMs = time.Now().UnixMilli()
	return spec
}

func (n *network) closeNow(t testing.TB, poll *voting.Poll) {
	t.Helper()
	_, err := organising.New(n.client).CloseNow(t.Context(), n.Treasury, poll.Job.Id)
	must(t, err)
}

func (n *network) open(t testing.TB, spec *api.JobSpec) *voting.Poll {
	t.Helper()
	spec.Registrar = keyfile.Public(n.Treasury)
	id, err := organising.New(n.client).Request(t.Context(), n.Treasury, spec)
	must(t, err)
	poll, err := voting.New(n.client).Open(t.Context(), id)
	must(t, err)
	return poll
}

func (n *network) pass(poll *voting.Poll, serial uint32) client.Pass {
	return organising.New(n.client).Issue(n.Treasury, poll.Job.Id, serial, 1)
}

// voteInTownMeeting casts five weighted ballots, with serials from 30.
func (n *network) voteInTownMeeting(t testing.TB, poll *voting.Poll) {
	for i, answers := range [][]voting.Answer{
		{{0}, {0, 1}, {4, 1}},
		{{1}, {0}, {3, 2}},
		{{}, {2}, {0, 4}},
		{{1}, {0, 2}, {4, 2}},
		{{2}, {1}, {2, 3}},
	} {
		made, err := poll.Make(organising.New(n.client).Issue(n.Treasury, poll.Job.Id, uint32(30+i), uint64(1+i%2*2+i/4)), answers)
		must(t, err)
		_, err = voting.New(n.client).Cast(t.Context(), made.Data)
		must(t, err)
	}
}

func (n *network) awaitResult(t testing.TB, poll *voting.Poll) {
	observer := observing.New(n.client).NewObserver()
	defer observer.Close()
	_, err := observer.Await(t.Context(), poll.Job.Id)
	must(t, err)
}

// cli runs the product's own command, and returns what it prints.
func (n *network) cli(t testing.TB, args ...string) string {
	t.Helper()
	command := exec.Command(n.binary, args...)
	command.Env = append(os.Environ(), "QUORUMGLASS_GENESIS="+n.GenesisPath, "QUORUMGLASS_GATEWAY="+n.gateway)
	command.Stderr = t.Output()
	output, err := command.Output()
	must(t, err)
	return string(output)
}
