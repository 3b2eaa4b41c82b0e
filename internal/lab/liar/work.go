package liar

// The ledger takes dealings and shares on the word of Q boxes. These make such commands, true and false.

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// pieceOf returns a write as it now stands, with the statement that fits it.
func (t *town) pieceOf(w *rulespb.Write, job *api.Job) *api.Work_Piece {
	statement, err := records.AttachmentDigest(t.Genesis.EraID(), w, job)
	if err != nil {
		panic(err) // the acts wait for the job's stage
	}
	return &api.Work_Piece{Write: w.Signed, Statement: statement[:], KeyPart: w.KeyPart, SlicesHash: w.SlicesHash}
}

// wordsOf has the first boxes' words for a piece, signed with these keys.
func (t *town) wordsOf(keys []ed25519.PrivateKey, piece *api.Work_Piece) (words []*api.WorkWord) {
	for i, key := range keys {
		words = append(words, t.signer(key).WorkHeld(uint32(i+1), piece, time.Now()))
	}
	return words
}

// carried is the command for one piece, with the first Q of some words.
func (t *town) carried(piece *api.Work_Piece, words ...[]*api.WorkWord) *rulespb.Command {
	all := slices.Concat(words...)
	work := &api.Work{Pieces: []*api.Work_Piece{piece}, Words: all[:min(len(all), t.Signers)]}
	return &rulespb.Command{Kind: &rulespb.Command_Work{Work: &rulespb.Work{Work: work}}}
}

// askBoxes stores a piece at every honest box, as the liar's. It returns the words that they give, and their verdicts against it.
func (t *town) askBoxes(ctx context.Context, w *rulespb.Write, attachment []byte) (words []*api.WorkWord, verdicts []api.Reason, err error) {
	boxes := impostor.NewGateway(ctx, t.Genesis, t.replicaKeys[0]).Boxes
	request := &api.StoreWorkRequest{Pieces: []*api.StoreWorkRequest_Piece{{Write: w.Signed, Attachment: attachment}}}
	for _, node := range t.honest() {
		var response *api.StoreWorkResponse
		err := impostor.Answered(ctx, func() (err error) {
			if response, err = boxes.StoreWork(ctx, uint32(node.Index+1), w.Write.GetDeal() != nil, request); err == nil && slices.ContainsFunc(response.Verdicts, api.Reason.Retryable) {
				return api.Refuse(response.Verdicts[0], "that is the box's verdict")
			}
			return err
		})
		if err != nil {
			return nil, nil, fmt.Errorf("storing work at the box of %s: %w", node.Name, err)
		}
		if verdicts = append(verdicts, response.Verdicts...); response.Word != nil {
			words = append(words, response.Word)
		}
	}
	return words, verdicts, nil
}

// expectUnsigned asks the honest boxes to sign for a forgery, and then commits it with the liars' words and these.
func (t *town) expectUnsigned(ctx context.Context, what string, want api.Reason, w *rulespb.Write, attachment []byte, job *api.Job, overheard []*api.WorkWord) error {
	given, verdicts, err := t.askBoxes(ctx, w, attachment)
	if err != nil {
		return err
	}
	piece := t.pieceOf(w, job)
	t.expectRefused(ctx, what, badCertificate, encode(t.carried(piece, t.wordsOf(t.liarKeys(), piece), given)))
	t.expectRefused(ctx, "  the same, with the honest boxes' words for the true one", badCertificate, encode(t.carried(piece, t.wordsOf(t.liarKeys(), piece), overheard)))
	refused := len(given) == 0 && slices.Equal(verdicts, slices.Repeat([]api.Reason{want}, len(t.honest())))
	t.Expect(refused, "  no honest box signs for it", "%d of %d did; the verdicts are %v", len(given), len(t.honest()), verdicts)
	return nil
}
