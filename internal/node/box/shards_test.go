package box_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/ledger"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func (r *rig) keeperKey(index int) ed25519.PrivateKey {
	return must(keyfile.Read(filepath.Join(r.Dir, r.Replicas[index].Name, "keeper.key")))
}

func (r *rig) amend(number uint64, settings genesis.Settings) {
	amendment := &api.Amendment{Number: number, Settings: settings.Text()}
	message := records.AmendmentMessage(r.Genesis.ID(), amendment)
	for i := range r.Replicas {
		amendment.Signatures = append(amendment.Signatures, &api.Amendment_Signature{Replica: uint32(i + 1), Signature: ed25519.Sign(r.keeperKey(i), message)})
	}
	must(r.Ledger.Write(r.Context(), r.Treasury, &api.Write{Action: &api.Write_Amend{Amend: amendment}}, nil))
	r.boxes.SetSettings(settings)
}

func TestAShardIsAddedClosedAndMovedWhilePollsAreOpen(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		machines, keys := 0, ceremony.NewKeys(3)
		startBox := func(key ed25519.PrivateKey) (*bubble.Node, string) {
			machines++
			address := fmt.Sprintf("127.254.%d.1:7403", machines)
			node := r.Add("box", machines, r.BoxAt(address))
			r.check(os.MkdirAll(node.KeysDir, 0o700))
			r.check(keyfile.Write(filepath.Join(node.KeysDir, "identity.key"), key))
			node.Start()
			return node, address
		}
		var nodes []*bubble.Node
		var added genesis.Shard
		for i, key := range keys {
			node, address := startBox(key)
			nodes, added.Boxes = append(nodes, node), append(added.Boxes, genesis.NewBox(r.keeperKey(i), 1, keyfile.Public(key), address))
		}
		earlier, settings := r.request(20*time.Second), r.Genesis.Settings
		settings.Shards = []genesis.Shard{{Closed: true}, added}
		r.amend(1, settings)
		time.Sleep(time.Second)

		later, latest := r.request(15*time.Second), r.request(15*time.Second)
		if later.job.Requested.Shard != 1 || latest.job.Requested.Shard != 1 {
			r.t.Fatal("a closed shard got a poll")
		}
		r.cast(1, 2, earlier.ballot(0, 0))
		r.cast(1, 2, later.ballot(0, 1))

		// The first box moves without its disk. The third then needs a ballot that only it has.
		nodes[0].Kill()
		_, added.Boxes[0].Address = startBox(keys[0])
		r.amend(2, settings)
		time.Sleep(time.Second)
		bundle := r.bundle(1, 2, later.ballot(1, 2))
		nodes[1].Kill()
		r.send(bundle)
		later.wantCounts(0, 1, 1)
		earlier.wantCounts(1, 0, 0)
	})
}

func TestABoxServesWhileItsReplicaIsAtTheGate(t *testing.T) {
	var barred []int
	run(t, bubble.Config{Replica: func(node *bubble.Node, c *ledger.Config) {
		if node.Index > 0 {
			c.Barred = barred
		}
	}}, func(r *rig) {
		p := r.request(20 * time.Second)
		r.cast(1, 2, p.ballot(0, 0))

		// The first replica loses its data, and the others will not let it catch up.
		r.Replicas[0].Kill()
		r.check(os.RemoveAll(r.Replicas[0].DataDir))
		barred = []int{1}
		r.Replicas[1].Restart()
		r.restartOn(3, r.disk(3))
		r.restartOn(1, r.disk(1))
		r.disk(2).Free.Store(0)

		r.cast(1, 3, p.ballot(1, 1))
		p.wantCounts(1, 1, 0)
		r.until("the replica is seen to be closed still", func(ctx context.Context) bool {
			status, err := r.Ledger.Status(hedge.Pin(ctx, 0))
			return err == nil && !status.Open
		})
	})
}
