package handover_test

import (
	"context"
	"crypto/ed25519"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func amend(n *bubble.Network, change func(*genesis.Settings)) {
	inForce := must(n.Client.Settings(n.Context()))
	inForce.Shards = slices.Clone(inForce.Shards)
	change(&inForce.Settings)
	amendment := &api.Amendment{Number: inForce.Number + 1, Settings: inForce.Text()}
	for i, node := range n.Replicas {
		key := must(keyfile.Read(filepath.Join(filepath.Dir(node.KeysDir), "keeper.key")))
		signature := ed25519.Sign(key, records.AmendmentMessage(n.Genesis.ID(), amendment))
		amendment.Signatures = append(amendment.Signatures, &api.Amendment_Signature{Replica: uint32(i + 1), Signature: signature})
	}
	must(n.Ledger.Write(n.Context(), n.Treasury, &api.Write{Action: &api.Write_Amend{Amend: amendment}}, nil))
}

func TestAClosedShardsBoxesMustBeLevelJustUntilItsLastRetentionEnds(t *testing.T) {
	t.Parallel()
	const retention = time.Minute
	config := bubble.Config{Replicas: 3, Shards: 2, Genesis: func(g *genesis.Genesis) { g.Signers, g.RetentionMs = 2, retention.Milliseconds() }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		closeOnly := func(shard int) {
			amend(n, func(s *genesis.Settings) { s.Shards[shard].Closed, s.Shards[1-shard].Closed = true, false })
		}
		closeOnly(1)
		openPoll(t, n, 12*time.Second).poll.Result()
		closeOnly(0)
		each(n.Boxes[:3], (*bubble.Node).Kill)

		h := n.PrepareHandover(3)
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		if err := h.Try(ctx); err == nil || !strings.Contains(err.Error(), "its box in shard 0") {
			t.Fatalf("with a retained poll's boxes all down, the handover gives %v", err)
		}
		time.Sleep(retention - 15*time.Second)
		h.Begin()
		h.Finish() // though the newcomer's box in that shard runs
	})
}

func TestALossFromBeforeAHandoverKeepsThatHandoversSettings(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		old := k.CopyLedger()
		amend(k.Network, func(s *genesis.Settings) {
			s.Shards = []genesis.Shard{{}, {Closed: true}}
			for _, node := range k.Replicas {
				box, _, _ := ed25519.GenerateKey(nil)
				key := must(keyfile.Read(filepath.Join(filepath.Dir(node.KeysDir), "keeper.key")))
				s.Shards[1].Boxes = append(s.Shards[1].Boxes, genesis.NewBox(key, 1, box, "127.252.0.1:7403"))
			}
		})
		k.handOver(0)
		if verdict := k.ResetTo(old); string(verdict.Next.Settings.Text()) != string(verdict.Present.Settings.Text()) {
			k.t.Errorf("the loss puts older boxes in force:\n%s", verdict.Next.Settings.Text())
		}
	})
}
