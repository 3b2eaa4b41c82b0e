package ledger

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestTheCachesLetGoOfAJobThatHasEnded(t *testing.T) {
	t.Parallel()
	c := newOldCluster(t, 1, 3, func(g *genesis.Genesis) { g.RetentionMs = 300 })
	keys := 0.0
	for _, m := range c.members {
		keys += float64(len(m.public.Bytes()))
	}
	p := c.keyed(c.spec(time.Now().Add(time.Hour)))
	c.upgrade()
	c.accept(p.setAnchor(p.member(1).key, p.anchoring(1).anchor))
	if held := c.metric(0, "cache_bytes"); held <= keys {
		t.Fatalf("with a job open, the caches hold %v bytes, of which %v are epoch keys", held, keys)
	}
	c.accept(p.cancel(c.treasury))
	eventually(t, "only the epoch keys are held", func() bool {
		return c.metric(0, "cache_bytes") <= keys && c.metric(0, "blob_cache_bytes") == 0
	})
}

// Its record is then only on disk.
func TestAnOperatorThatHasLeftIsStillKnown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	m := c.register(1)[0]
	leave := func() *api.SubmitRequest {
		return c.signed(m.key, &api.Write{Action: &api.Write_Leave{Leave: new(api.Leave)}}, nil)
	}
	comeBack := func(epoch uint64) *api.SubmitRequest {
		w := registration(m.public.Bytes())
		w.GetRegister().Key.Epoch = epoch
		return c.signed(m.key, w, m.public.Bytes())
	}
	check := func(left bool, epoch uint64) {
		t.Helper()
		got := must(c.client.GetOperator(c.ctx, &api.GetOperatorRequest{Identity: keyfile.Public(m.key), WithProof: true, Epochs: []uint64{epoch}}))
		if got.Operator.Left != left || got.Operator.Key.Epoch != epoch || (len(got.Proof.Leaves) == 2) != left {
			t.Fatalf("got %v, want epoch %d and left: %v", got, epoch, left)
		}
	}
	for epoch := uint64(1); epoch <= 2; epoch++ {
		c.accept(leave())
		if epoch == 2 {
			c.replicas[0].stop()
			c.start(0)
		}
		check(true, epoch)
		c.accept(leave())
		_, err := c.submit(comeBack(epoch))
		wantRefusal(t, "coming back with the last epoch", err, api.Reason_REASON_DUPLICATE)
		c.accept(comeBack(epoch + 1))
		check(false, epoch+1)
	}
}
