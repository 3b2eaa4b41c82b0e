package ledger

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func (c *cluster) floorOf(i int) tlog.Tree {
	return must(floor.Read(filepath.Join(c.replicas[i].dir, "keys")))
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

// The replica's data folder is blank, and the other two will commit anything. Only
// its floor remembers that it has signed another history.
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
	c.register(2)

	eventually(t, "the replica says why it does not sign", func() bool { return c.metric(2, "replica_faults_total") > 0 })
	_, err = c.client.GetCheckpoint(hedge.Pin(c.ctx, 0), new(api.GetCheckpointRequest))
	wantRefusal(t, "a checkpoint with a signer short", err, api.Reason_REASON_UNAVAILABLE)
	if got := c.floorOf(2); got != other {
		t.Errorf("the floor has moved to %v", got)
	}

	// Its keeper deletes the stray floor, which counts as a restore.
	r.stop()
	must(0, os.Remove(filepath.Join(keys, floor.Name)))
	c.start(2)
	if got := c.tree(c.checkpoint()); got.N <= signed.N {
		t.Errorf("the checkpoint is still of %d leaves", got.N)
	}
}
