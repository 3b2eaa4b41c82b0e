package bubble_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger"
	"github.com/quorumglass/quorumglass/internal/node/ledger/restored"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var threeReplicas = bubble.Config{Replicas: 3, Genesis: func(g *genesis.Genesis) { g.Edition, g.Signers = genesis.BoxEdition, 2 }}

func keyedJob(n *bubble.Network, closesIn time.Duration) *api.Job {
	spec := n.Spec(closesIn)
	spec.Version = records.Version
	return n.Request(spec).Job
}

// asGateway lets a test speak in the gateway's name.
func asGateway(t *testing.T, n *bubble.Network) (ed25519.PrivateKey, *ledgerclient.Client) {
	key := must(n.Gateways[0].Identity())
	client := ledgerclient.New(n.Genesis, ledgerclient.Options{Dialer: transport.Dialer{Identity: key, Network: n.Net.NewHost().Dial}})
	t.Cleanup(client.Close)
	return key, client
}

func TestBeatsAreCheapAndHoldAPollThroughTheLossOfALeader(t *testing.T) {
	t.Parallel()
	config, metrics := threeReplicas, prometheus.NewRegistry()
	config.Replica = func(node *bubble.Node, c *ledger.Config) {
		if node.Name == "replica-1" {
			c.Metrics = metrics
		}
	}
	entries := func() (applied float64) {
		for _, family := range must(metrics.Gather()) {
			if family.GetName() == "quorumglass_ledger_applied_index" {
				applied = family.Metric[0].Gauge.GetValue()
			}
		}
		return applied
	}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		job, scope := keyedJob(n, 20*time.Second), intake.FirstEra(n.Genesis.ID())
		n.Gateways[0].Stop()
		key, client := asGateway(t, n)
		beating, die := context.WithCancel(t.Context())
		defer die()
		go func() {
			for sleep.For(beating, 250*time.Millisecond) == nil {
				beat := &api.Beat{Gateway: keyfile.Public(key), Run: 1, TimeMs: time.Now().UnixMilli(), Polls: []*api.Beat_Poll{{Job: job.Id, Awaited: 1}}}
				beat.Signature = ed25519.Sign(key, scope.Beat(beat))
				go client.SendBeat(beating, beat, false)
			}
		}()
		before := entries()
		time.Sleep(10 * time.Second)
		after := must(n.Ledger.Status(n.Context()))
		// With no beats there would be 40 ticks, and with a round for each, 80. The 20 that go round the leader do take one.
		if ticks := entries() - before - 40; ticks < 0 || ticks > 70 {
			t.Errorf("40 beats came with %v other entries", ticks)
		}

		time.Sleep(time.Until(time.UnixMilli(job.ClosesMs())))
		n.Replicas[after.Leader-1].Cut()
		sealed := func() *api.Sealed {
			return must(n.Ledger.GetJob(n.Context(), &api.GetJobRequest{Id: job.Id})).Job.Sealed
		}
		if time.Sleep(4 * intake.W); sealed() != nil {
			t.Fatal("the poll was sealed while a voter was awaited")
		}
		die()
		if time.Sleep(intake.W + 2*time.Second); !sealed().Warns() || sealed().CutShort {
			t.Errorf("after the gateway's death the seal is %v", sealed())
		}
	})
}

func TestAGatewayPassesOnWhatTheLogHasOfRows(t *testing.T) {
	t.Parallel()
	bubble.Run(t, threeReplicas, func(t *testing.T, n *bubble.Network) {
		job, scope, ctx := keyedJob(n, time.Minute), intake.FirstEra(n.Genesis.ID()), n.Context()
		key, client := asGateway(t, n)
		rows := []*api.Row{{Job: job.Id, Serial: 5, Weight: 1, Digest: make([]byte, 32)}}
		bundle := &api.Bundle{Rows: rows, Contexts: [][]byte{intake.Context(job)}, Gateway: keyfile.Public(key)}
		store, now := intake.StoreOf(0, rows, bundle.Contexts), time.Now().UnixMilli()
		for i, replica := range n.Replicas[:2] {
			bundle.Helds = append(bundle.Helds, &api.Held{Keeper: uint32(i + 1), TimeMs: now, Signature: ed25519.Sign(must(replica.Identity()), scope.Held(store, now))})
		}
		bundle.Signature = ed25519.Sign(key, scope.Bundle(store, 0))
		must(client.SendBundle(ctx, bundle, 0))
		change := &api.ChangeRoll{Roll: job.Id, Registrar: keyfile.Public(n.Treasury), Generations: []*api.Generation{{Serial: 6, Generation: 1}}}
		must(n.Ledger.Write(ctx, n.Treasury, &api.Write{Action: &api.Write_ChangeRoll{ChangeRoll: change}}, nil))

		public, network := ledgerclient.ViaGateways(n.Genesis, []string{n.Genesis.Gateways[0].URL}, n.NewHTTPClient()), must(evidence.NewNetwork(n.Genesis))
		defer public.Close()
		list, roll, serials := &api.ListRowsRequest{Job: job.Id}, &api.GetRollRequest{Id: job.Id}, []uint32{5, 6}
		must(network.Receipt(must(public.GetReceipt(ctx, &api.GetReceiptRequest{Job: job.Id, Serial: 5})).Receipt))
		listed, changes := must(network.Rows(list, must(public.ListRows(ctx, list)))), must(network.Roll(roll, must(public.GetRoll(ctx, roll)))).Changes
		fates := must(network.BoxedFates(job, serials, must(public.GetFates(ctx, &api.GetFatesRequest{Job: job.Id, Serials: serials}))))
		if len(listed) != 1 || len(changes) != 1 || fates.Voters[5].Turns != 1 || !fates.Voters[6].Revokes(0) || fates.Ended {
			t.Errorf("got the rows %v, the changes %v and the fates %+v", listed, changes, fates)
		}
	})
}

// spoilOrigin stops a replica, and returns what makes its note readable again.
func spoilOrigin(t *testing.T, replica *bubble.Node) (mend func()) {
	replica.Stop()
	path := filepath.Join(replica.DataDir, "ORIGIN")
	if err := errors.Join(os.Rename(path, path+".kept"), os.Symlink(path, path)); err != nil { // not even root can read a link to itself
		t.Fatal(err)
	}
	return func() {
		if err := os.Rename(path+".kept", path); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAReplicaWhoseOriginIsUnreadableCatchesUpBesideSoundPeers(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Replicas: 3}, func(t *testing.T, n *bubble.Network) {
		replica := n.Replicas[0]
		spoilOrigin(t, replica)
		time.Sleep(2 * time.Second) // for an election
		replica.Start()
		replica.AwaitReady()
	})
}

// Two marks of three would keep the ledger closed for good.
func TestAPassingReadErrorAtMostReplicasMarksNone(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Replicas: 3}, func(t *testing.T, n *bubble.Network) {
		mends := []func(){spoilOrigin(t, n.Replicas[0]), spoilOrigin(t, n.Replicas[1])}
		for i, mend := range mends {
			replica := n.Replicas[i]
			listener, err := replica.Host.Listen(n.Genesis.Replicas[i].Address)
			if err == nil {
				err = ledger.Run(t.Context(), ledger.Config{Genesis: n.Genesis, KeysDir: replica.KeysDir, DataDir: replica.DataDir, Listener: listener, Network: replica.Host.Dial})
			}
			if mend(); !errors.Is(err, restored.ErrUnread) {
				t.Fatalf("%s ended with %v", replica.Name, err)
			}
		}
		n.Start()
	})
}

// A lineCounter counts the lines of a log that have some words.
type lineCounter struct {
	words string
	count atomic.Int32
}

func (c *lineCounter) Write(line []byte) (int, error) {
	if strings.Contains(string(line), c.words) {
		c.count.Add(1)
	}
	return len(line), nil
}

func TestAReplicaThatWaitsForAResetDoesNotBuryTheReason(t *testing.T) {
	t.Parallel()
	all, reasons := new(lineCounter), &lineCounter{words: "see the runbook on a reset"}
	config := bubble.Config{Replicas: 3, Replica: func(node *bubble.Node, config *ledger.Config) {
		if node.Index == 0 {
			config.Log = slog.New(slog.NewTextHandler(io.MultiWriter(all, reasons, t.Output()), nil))
		}
	}}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		n.Kill()
		n.Replicas[1].Wipe()
		n.Replicas[2].Wipe()
		for _, node := range n.Replicas {
			node.Start()
		}
		time.Sleep(5 * time.Second)
		all.count.Store(0)
		reasons.count.Store(0)
		time.Sleep(30 * time.Second)
		if all, reasons := all.count.Load(), reasons.count.Load(); 2*reasons <= all {
			t.Errorf("of %d lines, %d say why it waits", all, reasons)
		}
	})
}
