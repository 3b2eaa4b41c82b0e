package operator

// A share of version 2 is plain, or rests on an anchor.

import (
	"context"
	"crypto/sha256"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
)

func (w *worker) anchor(ctx context.Context, task seat.Action) error {
	if err := w.loadOpening(ctx, task); err != nil {
		return err
	}
	anchor := w.opening.Anchor()
	if w.keys.Keeps(w.placeIn(task.Job)) {
		w.dropOpening() // the close may be months away
		defer w.released()
	}
	hash := sha256.Sum256(anchor)
	_, err := w.write(ctx, &api.Write{Action: &api.Write_SetAnchor{SetAnchor: &api.SetAnchor{Job: w.id, Hash: hash[:]}}}, anchor)
	return err
}

func (w *worker) makeShareV2(ctx context.Context, task seat.Action, total *bfv.Total) (*madeShare, error) {
	made := &madeShare{anchor: task.Anchor}
	finish := func(prover *bfv.ShareProver, err error) error {
		if err == nil {
			made.Share, err = prover.Answer(total)
		}
		return err
	}
	// A plain share rests on no replica's word, so it is the one to make after a refusal.
	place := w.placeIn(task.Job)
	anchored := task.Anchor != nil && (!w.shareRefused || w.keys.Pinned(place) == nil)
	var err error
	switch {
	case anchored && (w.opening != nil || w.keys.Keeps(place)):
		err = w.loadOpening(ctx, task)
		if err == nil {
			err = w.compute(ctx, task, "share", func() error { return finish(w.crypto.ResumeShare(w.opening)) })
		}
	default:
		err = w.withSlice(ctx, task, "share", func(keyDigest bfv.Digest, secret *bfv.OperatorSecret, slice []byte) error {
			return finish(w.crypto.PrepareShare(keyDigest, task.Member, secret, slice))
		})
		made.anchor = nil
	}
	if err != nil {
		return nil, err
	}
	return made, nil
}
