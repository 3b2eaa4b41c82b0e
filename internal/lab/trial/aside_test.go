package trial_test

import (
	"context"
	"crypto/ed25519"
	"flag"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/lab/relay"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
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

func newTown(t *testing.T, flags func(*devnet.Node) []string) *town {
	config := devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(4), Flags: flags, FoundFlags: []string{"--away-after", awayAfter.String()}}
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
		Title: "Lunch", Questions: []*api.Question{{Text: "Soup?", Options: []string{"no", "yes"}, Min: 1, Max: 1}},
		Committee: members, Threshold: threshold, Registrar: keyfile.Public(w.Treasury), MaxVoters: 100, MaxWeight: 100, MinBallots: 1,
		ClosesMs: time.Now().UnixMilli() + long + 1000, KeygenWindowMs: long, DecryptWindowMs: 60_000,
	}
}

// request returns a poll's record once it has reached a stage, or ended.
func (w *town) request(spec *api.JobSpec, stage api.Stage) *api.Job {
	outcome, err := w.ledger.Write(w.ctx, w.Treasury, &api.Write{Action: &api.Write_Request{Request: spec}}, nil)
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

func TestAnOperatorThatNeverReachesTheGatewaysIsSetAside(t *testing.T) {
	t.Parallel()
	router, err := relay.Start(relay.Config{Switches: 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(router.Close)
	w := newTown(t, func(node *devnet.Node) []string {
		if node.Kind != devnet.Operator || node.Index > 0 {
			return nil
		}
		return []string{"--proxy", router.Proxy(node.Name).String()}
	})
	w.must(router.SetCut([]string{w.Gateways[0].MemberAddress, w.Gateways[1].MemberAddress}))
	for w.record(w.idler).AsideUntilMs == 0 {
		w.request(w.spec(4, 3), api.Stage_STAGE_COMPLETE)
	}
	w.wantOnlyTheIdlerAside()
	for range 10 { // by chance it would be left out of all once in a million
		job := w.request(w.spec(3, 2), api.Stage_STAGE_KEYGEN)
		if job.MemberNumber(w.idler.Identity) > 0 && !w.anyAway(job) {
			t.Fatalf("it was drawn for poll %d", job.Id)
		}
	}
	w.seatAll() // too few remain without it
	if *awaitReturn {
		w.must(router.SetCut(nil))
		w.seeItReturn()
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
	for drawn := false; !drawn; {
		drawn = w.request(w.spec(3, 2), api.Stage_STAGE_KEYGEN).MemberNumber(w.idler.Identity) > 0
	}
	c, err := client.New(client.Config{Genesis: w.Genesis, Gateways: w.GatewayURLs()})
	w.must(err)
	defer c.Close()
	job := w.seatAll()
	poll, err := c.Open(w.ctx, job.Id)
	w.must(err)
	ballot, err := poll.Make(c.Issue(w.Treasury, job.Id, 0, 1), []client.Answer{{1}})
	w.must(err)
	_, err = rpc.Cast(w.ctx, http.DefaultClient, w.GatewayURLs()[0], ballot.Data, false, func(rpc.Place) {})
	w.must(err)
	w.await(job.Id, api.Stage_STAGE_COMPLETE)
	if record := w.record(w.idler); record.Misses > 0 {
		w.Errorf("it has signed a batch, and still has %d misses", record.Misses)
	}
}

// The organiser has two gateways of its own and one of the network's, and the other is down.
// Meanwhile the first operator only sends heartbeats, which shows that the time was enough.
func TestAnOrganiserAndAGatewayCanSetAsideOnlyWhoMissesItsWork(t *testing.T) {
	t.Parallel()
	w := newTown(t, nil)
	for _, node := range append(w.Gateways, w.idler) {
		node.Kill()
	}
	liars := []ed25519.PrivateKey{w.keyOf(w.Gateways[0])}
	var own []*api.Gateway
	for _, name := range []string{"one", "two"} {
		public, key, _ := ed25519.GenerateKey(nil)
		liars, own = append(liars, key), append(own, &api.Gateway{Key: public, Url: "http://127.0.0.1:1/" + name, Address: "127.0.0.1:1"})
	}
	go func(key ed25519.PrivateKey) {
		for sleep.For(w.ctx, *awayAfter/5) == nil {
			w.ledger.Write(w.ctx, key, &api.Write{Action: &api.Write_Heartbeat{Heartbeat: new(api.Heartbeat)}}, nil)
		}
	}(w.keyOf(w.idler))

	var lied []int64 // when, as far apart as misses must be
	for len(lied) < 3 || w.record(w.idler).AsideUntilMs == 0 {
		w.request(w.spec(4, 4), api.Stage_STAGE_KEYGEN) // it waits for the idler's dealing
		slander := w.spec(4, 3)
		slander.Gateways = own
		sealed := w.releaseNamingAll(w.request(slander, api.Stage_STAGE_VOTING), liars)
		if len(sealed.GetFinal().GetAbsent()) == 4 && (lied == nil || sealed.Final.TimeMs-lied[len(lied)-1] >= 20*awayAfter.Milliseconds()) {
			lied = append(lied, sealed.Final.TimeMs)
		}
		hurried := w.spec(4, 4)
		hurried.KeygenWindowMs = 100
		w.request(hurried, api.Stage_STAGE_VOTING)
	}
	w.wantOnlyTheIdlerAside()
}

// releaseNamingAll has some gateways say that no member was in reach, and returns the final record.
func (w *town) releaseNamingAll(job *api.Job, gateways []ed25519.PrivateKey) *api.Job {
	for _, key := range gateways {
		ledger := ledgerclient.New(w.Genesis, ledgerclient.Options{Dialer: transport.Dialer{Identity: key}})
		defer ledger.Close()
		release := seal.NewNetwork(w.Genesis).Release(key, job, 0, time.UnixMilli(0), 1, 2, 3, 4)
		_, err := ledger.KeepHolds(w.ctx, &api.KeepHoldsRequest{Released: []*api.KeepHoldsRequest_Released{{Job: job.Id, Release: release}}})
		w.must(err)
	}
	return w.await(job.Id, api.Stage_STAGE_COMPLETE)
}
