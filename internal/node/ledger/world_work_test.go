package ledger

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// newFifthCluster has three replicas and three operators, in edition 5.
func newFifthCluster(t *testing.T, amend func(*genesis.Genesis)) *cluster {
	c := newCluster(t, 3, func(g *genesis.Genesis) {
		if g.Edition, g.Signers = genesis.FifthEdition, 2; amend != nil {
			amend(g)
		}
	})
	c.register(3)
	return c
}

// carried is what a carrier sends once Q boxes have checked and synced some dealings or shares.
func (c *cluster) carried(requests ...*api.SubmitRequest) *api.SubmitWorkRequest {
	c.t.Helper()
	var pieces []*api.Work_Piece
	for _, request := range requests {
		piece, _, err := c.shard.check(c.ctx, request.Write, request.Attachment)
		if err != nil {
			c.t.Fatal(err)
		}
		pieces = append(pieces, piece)
	}
	return &api.SubmitWorkRequest{Work: c.worded(pieces)}
}

func (w *world) worded(pieces []*api.Work_Piece) *api.Work {
	work, store := &api.Work{Pieces: pieces}, intake.WorkStoreOf(0, pieces)
	for keeper := uint32(1); int(keeper) <= w.genesis.Signers; keeper++ {
		word := &api.WorkWord{Keeper: keeper, TimeMs: w.now().Add(time.Minute).UnixMilli()} // so that no machine is too slow for it
		word.Signature = ed25519.Sign(w.box(keeper), w.scope.WorkHeld(store, word))
		work.Words = append(work.Words, word)
	}
	return work
}

func (c *cluster) carry(request *api.SubmitWorkRequest) ([]api.Reason, error) {
	return c.shard.client().SendWork(c.ctx, request, 0)
}
