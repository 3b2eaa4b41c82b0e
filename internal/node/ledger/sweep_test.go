package ledger

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/operator"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// takeOver runs a replica whose node the test can use as it likes.
func (c *cluster) takeOver(i int) (n *node, stop func()) {
	r := c.replicas[i]
	r.stop()
	ctx, cancel := context.WithCancel(context.Background())
	n = must(open(ctx, Config{
		Genesis: c.genesis, KeysDir: filepath.Join(r.dir, "keys"), DataDir: filepath.Join(r.dir, "data"), Log: slog.New(slog.DiscardHandler),
		testingOnlyAdjust: r.adjust,
	}))
	listener := r.listener.lend()
	var running sync.WaitGroup
	running.Go(func() { n.replica.Run(ctx) })
	running.Go(func() { n.cosign(ctx) })
	running.Go(func() { n.keepInTouch(ctx) })
	running.Go(func() { transport.Serve(ctx, transport.NewServer(n.replica.Handler(), n.secrets.Identity), listener) })
	stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		listener.Close()
	})
	c.t.Cleanup(stop)
	eventually(c.t, "the replica is back", func() bool { return n.ready() == nil })
	return n, stop
}

// runOperator runs a real operator, and returns its keys folder.
func (c *cluster) runOperator() string {
	key, dir := newKey(), c.t.TempDir()
	keys := filepath.Join(dir, "keys")
	if err := os.Mkdir(keys, 0o700); err != nil {
		c.t.Fatal(err)
	}
	if err := keyfile.Write(filepath.Join(keys, operator.IdentityFile), key); err != nil {
		c.t.Fatal(err)
	}
	c.accept(c.signed(c.treasury, transfer(key, 100), nil))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		log := slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelError}))
		operator.Run(ctx, operator.Config{Genesis: c.genesis, KeysDir: keys, DataDir: filepath.Join(dir, "data"), Stake: 10, Log: log})
	})
	c.t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	eventually(c.t, "the operator has registered", func() bool {
		_, err := c.client.GetOperator(c.ctx, &api.GetOperatorRequest{Identity: ed25519.PublicKey(keyfile.Public(key))})
		return err == nil
	})
	return keys
}

// One replica has an accomplice's epoch key attested, and commits the registration only
// once the others have swept the key away. Then it goes, for good. Three honest members
// of a committee of four, with a threshold of three, must still get their poll its key.
func TestASweptEpochKeySinksEveryLaterPoll(t *testing.T) {
	const sweepEvery = 200 * time.Millisecond
	for _, name := range []string{"control", "held back"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, func(g *genesis.Genesis) { g.RetentionMs = (2 * time.Minute).Milliseconds() })
			for i, r := range c.replicas {
				r.stop()
				r.adjust = func(cfg *replica.Config) { cfg.BlobGrace = sweepEvery }
				c.start(i)
			}
			c.settle()
			accomplice := c.newMember()
			c.accept(c.signed(c.treasury, transfer(accomplice.key, 10), nil))
			liar, stopLiar := c.takeOver(2)

			key := accomplice.public.Bytes()
			signed := c.signed(accomplice.key, registration(key), key).Write
			w := openedWrite(signed, must(records.OpenWrite(signed, c.network.ID)))
			w.Attestations = must(liar.gatherAttestations(c.ctx, w, key, must(liar.inquire(c.ctx, w, key))))
			if name == "held back" {
				// The liar's own sweep does for its withholding the blob.
				for deadline := time.Now().Add(25 * sweepEvery); time.Now().Before(deadline); time.Sleep(sweepEvery) {
					if _, err := liar.replica.GetBlob(c.ctx, replica.Hash(hashOf(key))); err != nil {
						break
					}
				}
			}
			must(liar.commit(c.ctx, w))
			stopLiar()

			for range 3 {
				c.runOperator()
			}
			for range 2 {
				spec := c.spec(time.Now().Add(time.Hour))
				spec.Committee, spec.Threshold, spec.KeygenWindowMs = 4, 3, 15_000
				id := c.accept(c.signed(c.treasury, &api.Write{Action: &api.Write_Request{Request: spec}}, nil)).Job
				var job *api.Job
				eventually(t, "the key window is over", func() bool {
					job = must(c.client.GetJob(c.ctx, &api.GetJobRequest{Id: id})).Job
					return job.Stage >= api.Stage_STAGE_VOTING
				})
				if job.Keyed == nil {
					t.Errorf("with the liar gone and three honest members running, poll %d failed as %v, and blames members %v", id, job.Final.Failure, job.Final.Absent)
				}
			}
		})
	}
}
