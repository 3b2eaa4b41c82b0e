package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/cosign"
	"github.com/quorumglass/quorumglass/internal/node/ledger/drawing"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func (c *cluster) floorOf(i int) tlog.Tree {
	return must(floor.Read(filepath.Join(c.replicas[i].dir, "keys")))
}

func TestAWriteIsAnsweredOnlyOnceItsLeafIsCosigned(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, func(g *genesis.Genesis) { g.Signers = 3 })
	for range 20 {
		leaf := c.accept(c.signed(c.treasury, transfer(newKey(), 1), nil)).Leaf
		for i := range c.replicas {
			if signed := c.floorOf(i).N; uint64(signed) <= leaf {
				t.Fatalf("leaf %d was confirmed when replica %d had signed for only %d leaves", leaf, i+1, signed)
			}
		}
	}
}

func TestAWatcherGetsEachJobsProof(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.register(3)
	p := c.request(c.spec(time.Now().Add(time.Hour)))
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	proved := make(chan *api.WatchJobsResponse_Update, 10)
	go c.client.Watch(ctx, &api.WatchJobsRequest{Ids: []uint64{p.job.Id}, WithProof: true}, func(response *api.WatchJobsResponse) error {
		for _, update := range response.Updates {
			proved <- update
		}
		return nil
	})
	p.makeKey()
	for update := range proved {
		events := c.events(update.Proof)
		if len(events) != len(update.Job.Leaves) {
			t.Fatalf("%d of the job's %d milestones are proved", len(events), len(update.Job.Leaves))
		}
		if keyed := events[len(events)-1].GetKeyed(); keyed != nil {
			wantEqual(t, "the proved key", keyed, update.Job.Keyed)
			return
		}
	}
}

// The replica's data folder is blank. Only its floor remembers that it has signed another history.
func TestAReplicaSignsNothingOffItsFloor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, func(g *genesis.Genesis) { g.Signers = 3 })
	c.register(2)
	signed := c.tree(c.checkpoint())
	for i := range c.replicas {
		if got := c.floorOf(i); got.N < signed.N {
			t.Fatalf("replica %d signed for %d leaves, and its floor is at %d", i+1, signed.N, got.N)
		}
	}

	r := c.replicas[2]
	r.stop()
	keys, other := filepath.Join(r.dir, "keys"), tlog.Tree{N: signed.N + 1, Hash: tlog.RecordHash([]byte("another history"))}
	file, _, err := floor.Open(keys)
	must(0, err)
	must(0, file.Write(other))
	must(0, file.Close())
	must(0, os.RemoveAll(filepath.Join(r.dir, "data")))
	c.start(2)

	eventually(t, "the replica says why it does not sign", func() bool { return c.metric(2, "replica_faults_total") > 0 })
	c.wantNoAnswers(2)
	eventually(t, "the others say that they are not ready", func() bool { return c.metric(0, "ready")+c.metric(1, "ready") == 0 })
	payment := c.signed(c.treasury, transfer(newKey(), 1), nil)
	_, err = c.client.Submit(hedge.Pin(c.ctx, 0), payment)
	wantRefusal(t, "a write with a signer short", err, api.Reason_REASON_UNAVAILABLE)
	if got := c.floorOf(2); got != other {
		t.Errorf("the floor has moved to %v", got)
	}

	// Its keeper deletes the stray floor, which counts as a restore.
	r.stop()
	must(0, os.Remove(filepath.Join(keys, floor.Name)))
	c.start(2)
	c.accept(payment)
	if got := c.tree(c.checkpoint()); got.N <= signed.N {
		t.Errorf("the checkpoint is still of %d leaves", got.N)
	}
	eventually(t, "they are ready again", func() bool { return c.metric(0, "ready")+c.metric(1, "ready") == 2 })
}

// faultsOf returns how often one replica has refused a kind of message from another.
func (c *cluster) faultsOf(witness, sender int, kind string) float64 {
	for _, family := range must(c.replicas[witness].metrics.Gather()) {
		for _, m := range family.Metric {
			if family.GetName() == metricPrefix+"replica_faults_total" && m.Label[0].GetValue() == kind && m.Label[1].GetValue() == fmt.Sprint(sender+1) {
				return m.GetCounter().GetValue()
			}
		}
	}
	return 0
}

// startLiar runs a replica that follows raft, and sends nothing but false
// signatures and false parts of beacons.
func (c *cluster) startLiar(i int) {
	ctx, stop := context.WithCancel(context.Background())
	r := c.replicas[i]
	n := must(open(ctx, Config{Genesis: c.genesis, KeysDir: filepath.Join(r.dir, "keys"), DataDir: filepath.Join(r.dir, "data"), Log: slog.New(slog.DiscardHandler)}))
	n.state.OnTick(func(head cosign.Head) {
		forged := cosign.Signature{Head: head, Bytes: make([]byte, checkpoint.SignatureSize)}
		rival := forged
		rival.Head.Hash[0] ^= 1
		n.replica.Tell(cosignTopic, cosign.Message{Signatures: []cosign.Signature{forged, rival}}.Encode())
		part := drawing.Part{Job: n.state.Summary().Jobs + 1, Bytes: n.secrets.Beacon.Part(new(api.Requested))}
		n.replica.Tell(partsTopic, drawing.Encode([]drawing.Part{part}))
	})
	var running sync.WaitGroup
	running.Go(func() { n.replica.Run(ctx) })
	running.Go(func() {
		transport.Serve(ctx, transport.NewServer(n.replica.Handler(), n.secrets.Identity), r.listener.lend())
	})
	c.t.Cleanup(func() {
		stop()
		running.Wait()
	})
}

func TestFalseSignaturesAndPartsAreNamedAndStopNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.register(3)
	c.settle()
	c.replicas[0].stop()
	c.barrierAt(1)
	c.startLiar(0) // the first, whose part is tried first
	eventually(t, "the liar's signatures are refused", func() bool { return c.faultsOf(1, 0, "signatures") > 0 })

	p := c.request(c.spec(time.Now().Add(time.Hour)))
	c.events(must(c.client.GetJob(c.at(1), &api.GetJobRequest{Id: p.job.Id, WithProof: true})).Proof)
	if p.job.Drawn == nil || c.faultsOf(1, 0, "beacon part")+c.faultsOf(2, 0, "beacon part") == 0 {
		t.Error("the job is not drawn, or the false part is not named")
	}
	for _, kind := range []string{"signatures", "beacon part"} {
		if c.faultsOf(1, 2, kind)+c.faultsOf(2, 1, kind) > 0 {
			t.Errorf("an honest replica is blamed for its %s", kind)
		}
	}
}

// barrierAt waits until a replica has a leader.
func (c *cluster) barrierAt(i int) {
	must(c.client.GetCheckpoint(c.at(i), new(api.GetCheckpointRequest)))
}
