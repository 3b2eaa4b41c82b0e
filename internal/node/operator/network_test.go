package operator_test

// The tests of package operator_test run the product's own processes, and look
// at them only through the API, their folders and their logs.

import (
	"context"
	"crypto/ed25519"
	"flag"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// patience is how long anything may take that should happen, on a loaded machine.
const patience = 90 * time.Second

// briefly is how long a poll stays open that a test needs to see closed. It must
// be enough, on a slow machine, to make the key and cast a round or two of ballots.
const briefly = 30 * time.Second

func TestMain(m *testing.M) {
	// These tests mostly wait for polls to close, so overlap them even on two cores.
	flag.Set("test.parallel", "16")
	os.Exit(m.Run())
}

type network struct {
	*devnet.Network
	t      *testing.T
	ctx    context.Context
	client *client.Client
	ledger *ledgerclient.Client
	// flags are given to each operator that starts.
	flags *[]string
}

func start(t *testing.T, config devnet.Config, operators int, flags ...string) *network {
	if testing.Short() {
		t.Skip("starts processes")
	}
	t.Parallel()
	config.Gateways, config.Stakes = max(config.Gateways, 1), devnet.EqualStakes(operators)
	config.Flags = func(node *devnet.Node) []string {
		if node.Kind == devnet.Operator {
			return flags
		}
		return nil
	}
	n := &network{Network: devnettest.Start(t, config), t: t, flags: &flags}
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	t.Cleanup(cancel)
	c, err := client.New(client.Config{Genesis: n.Genesis, Gateways: n.GatewayURLs()})
	n.check(err)
	n.ctx, n.client, n.ledger = ctx, c, ledgerclient.New(n.Genesis, ledgerclient.Options{})
	t.Cleanup(n.client.Close)
	t.Cleanup(n.ledger.Close)
	return n
}

func (n *network) check(err error) {
	if n.t.Helper(); err != nil {
		n.t.Fatal(err)
	}
}

func (n *network) eventually(what string, holds func() bool) {
	n.t.Helper()
	for start := time.Now(); !holds(); time.Sleep(25 * time.Millisecond) {
		if time.Since(start) > patience {
			n.t.Fatalf("it never came about that %s", what)
		}
	}
}

// restart kills nodes, does something to each, and starts them again.
func (n *network) restart(meanwhile func(*devnet.Node), nodes ...*devnet.Node) {
	for _, node := range nodes {
		node.Kill()
		meanwhile(node)
	}
	for _, node := range nodes {
		n.check(node.Start())
	}
}

func (n *network) wipe(node *devnet.Node) { n.check(os.RemoveAll(node.DataDir)) }

func (n *network) logged(node *devnet.Node, text string) bool {
	log, err := os.ReadFile(node.LogPath)
	n.check(err)
	return strings.Contains(string(log), text)
}

func (n *network) record(node *devnet.Node) *api.Operator {
	record, err := n.client.Operator(n.ctx, ed25519.PublicKey(node.Identity))
	n.check(err)
	return record
}

// A testPoll has one question of two options, and every vote is for the second.
type testPoll struct {
	*network
	*voting.Poll
	id      uint64
	members []*devnet.Node
	votes   uint32
}

func (n *network) open(committee, threshold uint32, lasting, decrypting time.Duration, own ...*api.Gateway) *testPoll {
	n.t.Helper()
	return n.openFor(200, committee, threshold, lasting, decrypting, own...)
}

func (n *network) openFor(voters, committee, threshold uint32, lasting, decrypting time.Duration, own ...*api.Gateway) *testPoll {
	n.t.Helper()
	id, err := organising.New(n.client).Request(n.ctx, n.Treasury, &api.JobSpec{
		Title:     "A test",
		Questions: []*api.Question{{Text: "Which?", Options: []string{"this", "that"}, Min: 1, Max: 1}},
		Committee: committee, Threshold: threshold, Registrar: keyfile.Public(n.Treasury),
		MaxVoters: voters, MaxWeight: uint64(voters), MinBallots: 1, Fee: 100, Gateways: own,
		ClosesMs:       time.Now().Add(lasting).UnixMilli(),
		KeygenWindowMs: lasting.Milliseconds(), DecryptWindowMs: decrypting.Milliseconds(),
	})
	n.check(err)
	p := &testPoll{network: n, id: id}
	p.Poll, err = voting.New(n.client).Open(n.ctx, id)
	n.check(err)
	for _, member := range p.job().Drawn.Committee {
		p.members = append(p.members, n.Operator(member.Operator))
	}
	return p
}

func (p *testPoll) job() *api.Job {
	response, err := p.ledger.GetJob(p.ctx, &api.GetJobRequest{Id: p.id})
	p.check(err)
	return response.Job
}

func (p *testPoll) ballot(serial uint32) []byte {
	made, err := p.Make(organising.New(p.client).Issue(p.Treasury, p.id, serial, 1), []voting.Answer{{1}})
	p.check(err)
	return made.Data
}

// vote casts so many rounds of ballots, each round at once, and so at least that many batches.
func (p *testPoll) vote(rounds, each int) {
	p.t.Helper()
	for range rounds {
		var casts errgroup.Group
		for range each {
			data := p.ballot(p.votes)
			p.votes++
			casts.Go(func() error { _, err := voting.New(p.client).Cast(p.ctx, data); return err })
		}
		p.check(casts.Wait())
	}
}

func (p *testPoll) expectTally() {
	p.t.Helper()
	p.eventually("the poll ended", func() bool { return p.job().Stage.Final() })
	result, err := observing.New(p.client).Result(p.ctx, p.id)
	if p.check(err); !slices.Equal(result.Counts, []uint64{0, uint64(p.votes)}) {
		p.t.Fatalf("%d votes were counted as %v", p.votes, result.Counts)
	}
}

func (p *testPoll) expectFailure(want api.Failure) {
	p.t.Helper()
	p.eventually("the poll ended", func() bool { return p.job().Stage.Final() })
	if got := p.job().Final.Failure; got != want {
		p.t.Fatalf("the poll ended with failure %v, want %v", got, want)
	}
}

// within reports whether something comes about in time.
func within(limit time.Duration, holds func() bool) bool {
	for start := time.Now(); time.Since(start) < limit; time.Sleep(100 * time.Millisecond) {
		if holds() {
			return true
		}
	}
	return false
}
