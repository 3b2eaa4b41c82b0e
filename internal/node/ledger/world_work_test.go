package ledger

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/net/verify"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
)

// newFifthCluster has three replicas and three operators, in edition 5. The world plays the carrier.
func newFifthCluster(t *testing.T, amend func(*genesis.Genesis)) *cluster {
	c := newCluster(t, 3, func(g *genesis.Genesis) {
		if g.Edition, g.Signers = genesis.FifthEdition, 2; amend != nil {
			amend(g)
		}
	})
	c.register(3)
	return c
}

// carried is what a carrier sends once Q boxes have checked and synced some of a job's dealings or shares.
func (p *play) carried(requests ...*api.SubmitRequest) *api.SubmitWorkRequest {
	work := new(api.Work)
	for _, request := range requests {
		work.Pieces = append(work.Pieces, p.piece(request))
	}
	store := intake.WorkStoreOf(0, work.Pieces)
	for keeper := uint32(1); int(keeper) <= p.genesis.Signers; keeper++ {
		word := &api.WorkWord{Keeper: keeper, TimeMs: p.now().Add(time.Minute).UnixMilli()} // so that no machine is too slow for it
		word.Signature = ed25519.Sign(p.box(keeper), p.scope.WorkHeld(store, word))
		work.Words = append(work.Words, word)
	}
	return &api.SubmitWorkRequest{Work: work}
}

func (p *play) piece(request *api.SubmitRequest) *api.Work_Piece {
	w := openedWrite(request.Write, must(records.OpenWrite(request.Write, p.network.ID)))
	if w.Write.GetDeal() != nil {
		verifier := verify.New(p.network, sched.NewSparing(1), p.epochKey, p.t.TempDir())
		defer verifier.Close()
		proof := must(verifier.Dealing(p.ctx, p.job, p.job.MemberNumber(w.Signer), request.Attachment))
		w.KeyPart, w.SlicesHash = proof.KeyPart, proof.SlicesHash
	}
	statement := must(records.AttachmentDigest(p.scope.Era, w, p.job))
	return &api.Work_Piece{Write: request.Write, Statement: statement[:], KeyPart: w.KeyPart, SlicesHash: w.SlicesHash}
}

func (w *world) epochKey(ctx context.Context, hash [32]byte) ([]byte, error) {
	response, err := w.client.GetBlobs(ctx, &api.GetBlobsRequest{Hashes: [][]byte{hash[:]}})
	if err != nil {
		return nil, err
	}
	return response.Blobs[0], nil
}

func (w *world) carry(request *api.SubmitWorkRequest) ([]api.Reason, error) {
	return w.newClient(ledgerclient.Options{Dialer: transport.Dialer{Identity: w.box(1)}}).SendWork(w.ctx, request, 0)
}
