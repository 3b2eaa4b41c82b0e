package ledger

import (
	"context"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/ledger/load"
)

// Anybody who pays for a poll can send these. If each had a place while the replica caught up to refuse it, strangers could keep all the places.
func TestABundleThatIsRefusedTakesNoPlaceInTheIntake(t *testing.T) {
	t.Parallel()
	c, opened := newCluster(t, 1, nil), make(chan *node, 1)
	c.replicas[0].stop()
	c.replicas[0].opened = func(n *node) { opened <- n }
	c.start(0)
	c.register(3)
	p := c.request(c.spec(c.now().Add(time.Hour))).makeKey()
	unknown, forged := p.bundleOf(1), p.bundleOf(2)
	unknown.Rows[0].Job++
	forged.Helds[0].Signature[0] ^= 1

	in := (<-opened).intake
	for range load.LeastIntake {
		defer must(in.Enter(c.ctx))(false)
	}
	ctx, cancel := context.WithTimeout(hedge.Pin(c.ctx, 0), 2*writeTimeout)
	defer cancel()
	for bundle, want := range map[*api.Bundle]api.Reason{
		unknown: api.Reason_REASON_BAD_CERTIFICATE, forged: api.Reason_REASON_BAD_CERTIFICATE,
	} {
		if _, err := c.intake.SubmitBundle(ctx, &api.SubmitBundleRequest{Bundle: bundle}); api.ReasonOf(err) != want {
			t.Errorf("with every place taken, a bundle got %v, and not %s", err, want.Name())
		}
	}
}
