package ledger

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A total's attestations never expire, so nor may its blob while the poll could take it.
func TestATotalThatALiarHoldsBackIsNotSwept(t *testing.T) {
	t.Parallel()
	c := foundCluster(t, 3, nil)
	for i, r := range c.replicas {
		r.adjust = func(cfg *replica.Config) { cfg.BlobGrace, cfg.BlobLifetime = 100*time.Millisecond, 2*time.Minute }
		c.start(i)
	}
	c.settle()
	c.register(3)
	spec := c.spec(c.now().Add(votingTime))
	spec.DecryptWindowMs = (24 * time.Hour).Milliseconds()
	p := c.request(spec).makeKey()
	p.vote([]uint64{1, 0, 0, 0}, 1)
	c.seal(p)

	liar, stopLiar := c.takeOver(2)
	sums, total := p.totalOf(2), new(rulespb.Total)
	for keeper := range uint32(c.genesis.Signers) {
		word := c.summed(p, keeper+1, sums)
		total.Summed, total.Signatures = word.Summed, append(total.Signatures, word.Signature)
	}
	eventually(t, "the total is attested", func() bool {
		var err error
		total.Attestations, err = liar.storeTotal(c.ctx, total, sums.Bytes())
		return err == nil
	})
	for range 4 {
		time.Sleep(time.Second) // for sweeps, which date the blob and then find it old
		c.skipped.Add(int64(3 * time.Minute))
	}
	eventually(t, "the total is logged", func() bool {
		liar.propose(c.ctx, totalCommand(total))
		return p.reread().Closed != nil
	})
	stopLiar()
	eventually(t, "an honest replica gives the total", func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
		defer cancel()
		got, err := c.client.GetBlobs(ctx, &api.GetBlobsRequest{Hashes: [][]byte{total.Summed.TotalHash}})
		return err == nil && bytes.Equal(got.Blobs[0], sums.Bytes())
	})
}
