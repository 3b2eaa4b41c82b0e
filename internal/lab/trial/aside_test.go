package trial_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"flag"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

var (
	awayAfter = flag.Duration("away-after", time.Second, "the networks' setting, of which setting aside takes about 50, and coming back 120 more")
	// Tests the way back too; the gain was not measured. Off, because it takes two minutes more. Turn it on after
	// a change to probation (journal/setting-aside.md).
	awaitReturn = flag.Bool("return", false, "also wait for the operator that was set aside to come back")
)

// A town is a network of real processes, whose first operator does not do its work.
type town struct {
	*testing.T
	*devnet.Network
	ctx    context.Context
	ledger *ledgerclient.Client
	idler  *devnet.Node
}

func newTown(t *testing.T) *town {
	config := devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(4), FoundFlags: []string{"--away-after", awayAfter.String()}}
	w := &town{T: t, Network: devnettest.Start(t, config)}
	ctx, cancel := context.WithTimeout(t.Context(), 400**awayAfter)
	t.Cleanup(cancel)
	w.ctx, w.idler, w.ledger = ctx, w.Operators[0], ledgerclient.New(w.Genesis, ledgerclient.Options{})
	t.Cleanup(w.ledger.Close)
	return w
}

func (w *town) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *town) keyOf(node *devnet.Node) ed25519.PrivateKey {
	key, err := keyfile.Read(filepath.Join(node.KeysDir, "identity.key"))
	w.must(err)
	return key
}

func (w *town) record(node *devnet.Node) *api.Operator {
	response, err := w.ledger.GetOperator(w.ctx, &api.GetOperatorRequest{Identity: node.Identity})
	w.must(err)
	return response.Operator
}

// spec is of a poll that lasts long enough to count against its members.
func (w *town) spec(members, threshold uint32) *api.JobSpec {
	long := (5 * *awayAfter).Milliseconds()
	return &api.JobSpec{
		Version: uint32(bfv.V3), Title: "Lunch", Questions: []*api.Question{{Text: "Soup?", Options: []string{"no", "yes"}, Min: 1, Max: 1}},
		Committee: members, Threshold: threshold, Registrar: keyfile.Public(w.Treasury), MaxVoters: 100, MaxWeight: 100, MinBallots: 1,
		ClosesMs: time.Now().UnixMilli() + long + 1000, KeygenWindowMs: long, DecryptWindowMs: 60_000,
	}
}

// request returns a poll's record once it has reached a stage, or ended.
func (w *town) request(spec *api.JobSpec, stage api.Stage) *api.Job {
	outcome, err := w.ledger.Write(w.ctx, w.Treasury, &api.Write{Action: &api.Write_Request{Request: spec}}, nil)
	if api.ReasonOf(err) == api.Reason_REASON_NETWORK_FULL { // a busy machine has had one marked away
		w.must(sleep.For(w.ctx, 100*time.Millisecond))
		spec.ClosesMs = w.spec(0, 0).ClosesMs
		return w.request(spec, stage)
	}
	w.must(err)
	return w.await(outcome.Job, stage)
}

func (w *town) await(id uint64, stage api.Stage) *api.Job {
	for {
		response, err := w.ledger.GetJob(w.ctx, &api.GetJobRequest{Id: id})
		w.must(err)
		if response.Job.Stage >= stage {
			return response.Job
		}
		w.must(sleep.For(w.ctx, 50*time.Millisecond))
	}
}

func (w *town) wantOnlyTheIdlerAside() {
	for _, node := range w.Operators {
		if record := w.record(node); (record.AsideUntilMs != 0) != (node == w.idler) {
			w.Errorf("%s has %d misses, and is set aside until %d", node.Name, record.Misses, record.AsideUntilMs)
		}
	}
}

// anyAway reports whether a busy machine has had one of the others marked away, so that the idler was needed.
func (w *town) anyAway(job *api.Job) bool {
	return slices.ContainsFunc(w.Operators[1:], func(node *devnet.Node) bool {
		record := w.record(node)
		return record.Away || record.PresentSinceMs >= job.Requested.TimeMs
	})
}

// seatAll returns a poll that has its key, and needs every operator.
func (w *town) seatAll() (job *api.Job) {
	for job.GetKeyed() == nil {
		job = w.request(w.spec(4, 4), api.Stage_STAGE_VOTING)
	}
	return job
}

func (w *town) seeItReturn() {
	for w.record(w.idler).AsideUntilMs != 0 {
		w.must(sleep.For(w.ctx, *awayAfter))
	}
	if misses := w.record(w.idler).Misses; misses < 3 {
		w.Errorf("it came back with %d misses, and so not on probation", misses)
	}
	w.must(errors.Join(w.idler.Start(), w.Gateways[0].Start(), w.Gateways[1].Start()))
	for drawn := false; !drawn; {
		drawn = w.request(w.spec(3, 2), api.Stage_STAGE_KEYGEN).MemberNumber(w.idler.Identity) > 0
	}
	c, err := client.New(client.Config{Genesis: w.Genesis, Gateways: w.GatewayURLs()})
	w.must(err)
	defer c.Close()
	job := w.seatAll()
	poll, err := voting.New(c).Open(w.ctx, job.Id)
	w.must(err)
	ballot, err := poll.Make(organising.New(c).Issue(w.Treasury, job.Id, 0, 1), []voting.Answer{{1}})
	w.must(err)
	_, err = voting.New(c).Cast(w.ctx, ballot.Data)
	w.must(err)
	w.await(job.Id, api.Stage_STAGE_COMPLETE)
	if record := w.record(w.idler); record.Misses > 0 {
		w.Errorf("it has dealt and given a share, and still has %d misses", record.Misses)
	}
}

// The organiser has two gateways of its own and one of the network's, and the other is down.
// Meanwhile the first operator only sends heartbeats, which shows that the time was enough.
func TestAnOrganiserAndAGatewayCanSetAsideOnlyWhoMissesItsWork(t *testing.T) {
	w := newTown(t)
	for _, node := range append(w.Gateways, w.idler) {
		node.Kill()
	}
	liars := []*impostor.Gateway{impostor.NewStranger(w.ctx, w.Genesis), impostor.NewStranger(w.ctx, w.Genesis), impostor.NewGateway(w.ctx, w.Genesis, w.keyOf(w.Gateways[0]))}
	go func(key ed25519.PrivateKey) {
		for sleep.For(w.ctx, *awayAfter/5) == nil {
			w.ledger.Write(w.ctx, key, &api.Write{Action: &api.Write_Heartbeat{Heartbeat: &api.Heartbeat{LatestEdition: rules.LatestEdition}}}, nil)
		}
	}(w.keyOf(w.idler))

	var lied []int64 // when, as far apart as misses must be
	for len(lied) < 3 || w.record(w.idler).AsideUntilMs == 0 {
		w.request(w.spec(4, 4), api.Stage_STAGE_KEYGEN) // it waits for the idler's dealing
		slander := w.spec(4, 3)
		slander.Gateways, slander.DecryptWindowMs = []*api.Gateway{liars[0].Named(), liars[1].Named()}, (2 * *awayAfter).Milliseconds()
		ended := w.holdToTheEnd(w.request(slander, api.Stage_STAGE_VOTING), liars)
		if ended.GetSealed().GetCutShort() && (lied == nil || ended.Final.TimeMs-lied[len(lied)-1] >= 20*awayAfter.Milliseconds()) {
			lied = append(lied, ended.Final.TimeMs)
		}
		if ended.Sealed != nil && len(ended.Final.Absent) > 0 {
			t.Errorf("poll %d failed through its gateways, and blames members %v", ended.Id, ended.Final.Absent)
		}
		hurried := w.spec(4, 4)
		hurried.KeygenWindowMs = 100
		w.request(hurried, api.Stage_STAGE_VOTING)
	}
	w.wantOnlyTheIdlerAside()
	for range 10 { // by chance it would be left out of all once in a million
		job := w.request(w.spec(3, 2), api.Stage_STAGE_KEYGEN)
		if job.MemberNumber(w.idler.Identity) > 0 && !w.anyAway(job) {
			t.Fatalf("it was drawn for poll %d", job.Id)
		}
	}
	if job := w.request(w.spec(4, 3), api.Stage_STAGE_KEYGEN); job.MemberNumber(w.idler.Identity) == 0 {
		t.Errorf("too few remain without it, and yet poll %d is %v", job.Id, job.Final)
	}
	if *awaitReturn {
		w.seeItReturn()
	}
}

// holdToTheEnd has some gateways say that they await voters, and have given others up, and returns the final record.
func (w *town) holdToTheEnd(job *api.Job, gateways []*impostor.Gateway) *api.Job {
	ctx, stop := context.WithCancel(w.ctx)
	defer stop()
	for _, g := range gateways {
		go func() {
			for sleep.For(ctx, 250*time.Millisecond) == nil {
				g.SendBeat(ctx, g.Beat(g.Key, 1, time.Now(), &api.Beat_Poll{Job: job.Id, Awaited: 50, GivenUp: 50}))
			}
		}()
	}
	return w.await(job.Id, api.Stage_STAGE_COMPLETE)
}
