package ledger

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
)

// Replica 3 is a little behind when the power fails. Replica 1's database does not survive,
// and replica 2's machine is replaced as the runbook says. Nobody lies, and nobody resets.
func TestAPowerCutLeadsToTwoSignedHistories(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"control, a clean stop", "a power cut"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, nil)
			check := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			floorFile := filepath.Join(c.replicas[1].dir, "keys", floor.Name)
			c.accept(c.signed(c.treasury, transfer(newKey(), 1), nil))
			c.settle()
			offlineCopy := must(os.ReadFile(floorFile))

			// From here on replica 1's disk knows what has been synced.
			disk, data := vfs.NewCrashableMem(), filepath.Join(c.replicas[0].dir, "data")
			c.replicas[0].stop()
			CopyDurably(disk, data)
			c.replicas[0].adjust = func(cfg *replica.Config) { cfg.FS = disk }
			c.start(0)
			c.settle()

			c.replicas[2].stop()
			payee := newKey()
			c.accept(c.signed(c.treasury, transfer(payee, 1000), nil))
			before := c.tree(c.checkpoint())

			after := disk
			if name == "a power cut" {
				after = disk.CrashClone(vfs.CrashCloneCfg{})
			}
			c.replicas[0].stop()
			c.replicas[1].stop()
			must(after.Stat(filepath.Join(data, "PROMISES")))
			check(after.RemoveAll(filepath.Join(data, "db")))
			c.replicas[0].adjust = func(cfg *replica.Config) { cfg.FS = after }
			check(os.RemoveAll(filepath.Join(c.replicas[1].dir, "data")))
			check(os.WriteFile(floorFile, offlineCopy, 0o600))
			for i := range 3 {
				c.start(i)
			}

			ctx, cancel := context.WithTimeout(c.ctx, 15*time.Second)
			defer cancel()
			if _, err := c.client.Submit(ctx, c.signed(c.treasury, transfer(newKey(), 7), nil)); err != nil {
				t.Logf("the ledger waits, as it should: %v", err)
				return
			}
			response := must(c.client.GetCheckpoint(ctx, &api.GetCheckpointRequest{SinceSize: uint64(before.N)}))
			now := c.tree(response.Checkpoint)
			if tlog.CheckTree(treeHashes(response.Consistency), now.N, now.Hash, before.N, before.Hash) != nil {
				t.Errorf("two checkpoints with Q signatures conflict, at sizes %d and %d; the payee of a cosigned 1000 has %d", before.N, now.N, c.balance(payee))
			}
		})
	}
}
