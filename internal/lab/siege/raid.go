package siege

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/relay"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const (
	// raidWithin bounds a whole raid, its preparations included.
	raidWithin = 10 * time.Minute
	// honestWindow is a network's default for the least key window.
	honestWindow = 10 * time.Second
	honestVoters = 8
)

// A Raid is one attack with nothing held back, on a network that suits it. The siege's
// attackers keep to a pace, and its network has no long past and no distances.
// Every node has the real limits, at the standard profile.
type Raid struct {
	Name string
	// play's error means that the attack could not be staged.
	play               func(*fort, context.Context) error
	ledgers, operators int
	// roundTrip lies between the gateway and the replicas.
	roundTrip time.Duration
}

// Raids are all that there are.
var Raids = []Raid{
	{Name: "slices", play: (*fort).readSlices, ledgers: 1, operators: 32},
	{Name: "lists", play: (*fort).listNothing, ledgers: 1, operators: trial.Members},
	{Name: "casts", play: (*fort).castForNoPoll, ledgers: 3, operators: 3, roundTrip: 200 * time.Millisecond},
	{Name: "headers", play: (*fort).closeConnections, ledgers: 3, operators: 3, roundTrip: 200 * time.Millisecond},
	{Name: "wordless", play: (*fort).askWithoutWords, ledgers: 1, operators: 3},
	{Name: "line", play: (*fort).floodWithStubs, ledgers: 1, operators: 3},
	{Name: "memory", play: (*fort).withholdLastBytes, ledgers: 1, operators: 3},
	{Name: "disks", play: (*fort).shareQuota, ledgers: 1, operators: 3},
	{Name: "repairs", play: (*fort).leaveBallotsUnread, ledgers: 3, operators: 3},
	{Name: "junk", play: (*fort).sendJunk, ledgers: 1, operators: 3},
}

// A fort is the network of one raid. It has one gateway, and its treasury is every poll's organiser.
type fort struct {
	*devnet.Network
	*trial.Trial
	// ledger calls the replicas as an operator, and so shares no allowance with strangers.
	ledger    *ledgerclient.Client
	client    *client.Client
	attackers sync.WaitGroup
}

// Run plays the raid on a build of the product, with its nodes' data in dir, and adds what it finds.
func (r Raid) Run(ctx context.Context, binary, dir string, findings *trial.Trial) error {
	distance, err := relay.Start(relay.Config{Switches: 1, RoundTrip: r.roundTrip})
	if err != nil {
		return err
	}
	defer distance.Close()
	f := &fort{Trial: findings}
	f.Network, err = devnet.New(devnet.Config{
		Binary: binary, Dir: filepath.Join(dir, r.Name), Profile: "standard",
		Ledgers: r.ledgers, Gateways: 1, Stakes: devnet.EqualStakes(r.operators),
		FoundFlags: []string{"--away-after=1h"}, // so that an operator is drawn though a raid has stopped it
		Flags: func(node *devnet.Node) []string {
			if node.Kind != devnet.Gateway || r.roundTrip == 0 {
				return nil
			}
			return []string{"--proxy", distance.Proxy(node.Name).String()}
		},
	})
	if err != nil {
		return err
	}
	defer f.Stop()
	if err := errors.Join(f.Start(ctx), f.connect()); err != nil {
		return err
	}
	defer f.ledger.Close()
	defer f.client.Close()
	f.withstand(ctx, r)
	return ctx.Err()
}

func (f *fort) connect() error {
	operator, err := identityOf(f.Operators[len(f.Operators)-1])
	if err != nil {
		return err
	}
	f.ledger = ledgerclient.New(f.Genesis, ledgerclient.Options{Dialer: transport.Dialer{Identity: operator}})
	f.client, err = client.New(client.Config{Genesis: f.Genesis, Gateways: f.GatewayURLs()})
	return err
}

func identityOf(node *devnet.Node) (ed25519.PrivateKey, error) {
	return keyfile.Read(filepath.Join(node.KeysDir, "identity.key"))
}

func (f *fort) withstand(ctx context.Context, r Raid) {
	ctx, lift := context.WithTimeout(ctx, raidWithin)
	f.attackers.Go(func() { f.WatchMemory(ctx, f.Nodes(), trial.DocumentedMemory(), lift) })
	if err := r.play(f, ctx); err != nil {
		f.Expect(false, "the raid", "could not be staged, or was lifted: %v", err)
	}
	lift()
	f.attackers.Wait()
	var crashes error
	for _, node := range f.Nodes() {
		crashes = errors.Join(crashes, node.Crashed())
	}
	f.ExpectNo(crashes, "no node crashes", "none did")
}

// spec is for a poll that outlasts the raid.
func (f *fort) spec(committee, threshold int) *api.JobSpec {
	const voters = 1 << 15
	return &api.JobSpec{
		Version: uint32(bfv.V3), Title: "Motion", Questions: []*api.Question{{Text: "Agreed?", Options: []string{"Yes", "No"}, Min: 1, Max: 1}},
		Committee: uint32(committee), Threshold: uint32(threshold), Registrar: keyfile.Public(f.Treasury),
		MaxVoters: voters, MaxWeight: voters, MinBallots: 1, Fee: 1000, ClosesMs: time.Now().Add(time.Hour).UnixMilli(),
		KeygenWindowMs: raidWithin.Milliseconds(), DecryptWindowMs: raidWithin.Milliseconds(),
	}
}

func (f *fort) request(ctx context.Context, spec *api.JobSpec) (uint64, error) {
	outcome, err := f.ledger.Write(ctx, f.Treasury, &api.Write{Action: &api.Write_Request{Request: spec}}, nil)
	return outcome.GetJob(), err
}

// open requests a poll, and waits for its key.
func (f *fort) open(ctx context.Context, spec *api.JobSpec) (*voting.Poll, error) {
	id, err := f.request(ctx, spec)
	if err != nil {
		return nil, err
	}
	return voting.New(f.client).Open(ctx, id)
}

// openMany opens so many polls, a few at a time.
func (f *fort) openMany(ctx context.Context, count int, spec func() *api.JobSpec) ([]*voting.Poll, error) {
	polls := make([]*voting.Poll, count)
	return polls, each(count, 4, func(i int) (err error) {
		polls[i], err = f.open(ctx, spec())
		return err
	})
}

// each calls do for every number below n, so many at a time.
func each(n, atOnce int, do func(int) error) error {
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

// freshBallots returns new ballots of a poll's first so many voters.
func (f *fort) freshBallots(poll *voting.Poll, voters int) ([][]byte, error) {
	ballots := make([][]byte, voters)
	return ballots, each(voters, 4, func(serial int) (err error) {
		pass := organising.New(f.client).Issue(f.Treasury, poll.Job.Id, uint32(serial), 1)
		ballots[serial], _, err = poll.Crypto().Make(pass, []voting.Answer{{serial % 2}})
		return err
	})
}

// vote has a poll's first so many voters send their ballots together, once each, and wants a receipt for all.
func (f *fort) vote(ctx context.Context, poll *voting.Poll, voters int) error {
	ballots, err := f.freshBallots(poll, voters)
	if err != nil {
		return err
	}
	return each(voters, voters, func(serial int) error {
		_, err := rpc.Post{Path: rpc.CastPath, Body: ballots[serial]}.To(ctx, http.DefaultClient, f.GatewayURLs()[0])
		return err
	})
}

// expectHonestPoll is what most raids are after: that somebody else cannot hold a poll.
func (f *fort) expectHonestPoll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	committee, began := min(len(f.Operators), trial.Members), time.Now()
	spec := f.spec(committee, committee/2+1)
	spec.KeygenWindowMs = honestWindow.Milliseconds()
	poll, err := f.open(ctx, spec)
	if err == nil {
		err = f.vote(ctx, poll, honestVoters)
	}
	f.ExpectNo(err, "a new poll gets its key, and its voters their receipts", fmt.Sprintf("in %.1f s", time.Since(began).Seconds()))
}
