package handover_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// The leaver's box had moved, and in the end has the only copy of the ballots.
func TestRestartedBoxesStillKnowWhereALeaversIs(t *testing.T) {
	t.Parallel()
	config := bubble.Config{Replicas: 3, Shards: 1, Genesis: func(g *genesis.Genesis) { g.Signers = 2 }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		const address = "127.252.0.9:7403"
		old, leaver := n.Boxes[2], n.Add("moved-box", 2, n.BoxAt(address))
		old.Stop()
		must(0, os.CopyFS(leaver.KeysDir, os.DirFS(old.KeysDir)))
		must(0, os.Chmod(filepath.Join(leaver.KeysDir, "identity.key"), 0o600))
		n.Boxes[2] = leaver
		amend(n, func(s *genesis.Settings) {
			s.Shards[0].Boxes = slices.Clone(s.Shards[0].Boxes)
			s.Shards[0].Boxes[2].Address = address
		})
		leaver.Start()
		n.Boxes[1].Stop()
		time.Sleep(5 * time.Second)
		openPoll(t, n, time.Hour)
		n.Boxes[1].Start()
		n.PrepareHandover(3).Begin()
		time.Sleep(5 * time.Second)

		leaver.Cut()
		for _, step := range []func(*bubble.Node){(*bubble.Node).Stop, (*bubble.Node).Wipe, (*bubble.Node).Start, (*bubble.Node).Stop, (*bubble.Node).Start} {
			for _, box := range n.Boxes {
				step(box)
			}
			time.Sleep(5 * time.Second)
		}
		leaver.Heal()
		for _, box := range n.Boxes {
			box.AwaitReady()
		}
	})
}
