package operator_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestAnOperatorThatCannotWriteItsKeysIsNotDrawn(t *testing.T) {
	t.Parallel()
	for _, edition := range []uint32{2, 3} {
		config := bubble.Config{Genesis: func(g *genesis.Genesis) { g.Edition, g.AwayAfterMs = edition, 3000 }}
		bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
			r, unfit := &rig{Network: n, t: t}, n.Operators[0]
			away := func() bool {
				return surely(n.Client.Operator(n.Context(), keyfile.Public(surely(unfit.Identity())))).Away
			}
			// A folder in its place keeps the operator's probe from being written, as a full disk does.
			obstacle := filepath.Join(unfit.KeysDir, ".probe")
			r.until("the obstacle is in place", func() bool { return os.Mkdir(obstacle, 0o700) == nil })
			r.until("the operator is away", away)
			for range 4 {
				spec := n.Spec(time.Hour)
				spec.Committee = 2
				if slices.Contains(n.Request(spec).Members(), unfit) {
					t.Fatalf("in edition %d it was drawn", edition)
				}
			}
			os.Remove(obstacle)
			r.until("the operator is back", func() bool { return !away() })
		})
	}
}
