package ledger

import (
	"context"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/reads"
)

// countingBarriers counts how often reads catch up with the leader.
type countingBarriers struct {
	forReads
	count int
}

func (c *countingBarriers) Barrier(ctx context.Context) error {
	c.count++
	return c.forReads.Barrier(ctx)
}

func TestFatesNeedNoBarrierFromTheSealOn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.register(3)
	open := c.request(c.spec(time.Now().Add(2 * time.Hour))).makeKey()
	sealed := c.request(c.spec(time.Now().Add(time.Hour))).makeKey().fetchKey()
	sealed.vote([]uint64{1, 0, 0, 0}, 0)
	sealed.seal()
	n, _ := c.takeOver(0)
	must(0, n.barrier(c.ctx))
	barriers, serials := &countingBarriers{forReads: forReads{n}}, []uint32{0, 1}
	service := reads.New(barriers, n.state, n.prover, n.blobs, n.verifier, n.shards)
	ask := func(p *play) *api.GetFatesResponse {
		return must(service.GetFates(c.ctx, &api.GetFatesRequest{Job: p.job.Id, Serials: serials}))
	}
	fates := must(c.evidence.BoxedFates(sealed.job, serials, ask(sealed)))
	if barriers.count != 0 || fates.EndedWithout(0, 0) || !fates.EndedWithout(1, 0) {
		t.Errorf("after %d barriers, a sealed poll's fates are %+v", barriers.count, fates)
	}
	if ask(open); barriers.count == 0 {
		t.Error("an open poll's fates were read with no barrier")
	}
}
