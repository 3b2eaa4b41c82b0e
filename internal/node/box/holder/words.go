package holder

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
	"github.com/quorumglass/quorumglass/internal/sys/stack"
)

// sound is the verdict on a piece that has failed no check.
const sound = api.Reason_REASON_UNSPECIFIED

// Keep syncs checked pieces, and returns the box's word for them in that order. Called again, it renews that.
// With none, the word shows only that the box serves.
func (h *Holder) Keep(ctx context.Context, pieces []*Piece) (*api.WorkWord, error) {
	word, err := h.keep(ctx, pieces)
	return word, rpc.Refusal(err)
}

func (h *Holder) keep(ctx context.Context, pieces []*Piece) (*api.WorkWord, error) {
	now, err := h.cfg.Log.NowMs(ctx)
	if err != nil {
		return nil, err
	}
	kept, named := make([]store.Piece, len(pieces)), make([]*api.Work_Piece, len(pieces))
	for i, p := range pieces {
		if p.Work == nil {
			return nil, api.Refuse(api.Reason_REASON_MALFORMED, "piece %d has not been checked", i)
		}
		kept[i], named[i] = store.Piece{Row: intake.RowOfPiece(p.Named), Data: p.Attachment}, p.Work
		h.seats.hold(p)
	}
	// A word is dated after the wait for a slow disk, or it could be too old when it is given. So the pieces are kept that much longer.
	latestMs := now + h.cfg.Store.KeepTime().Milliseconds()
	if len(pieces) == 0 {
		sleep.Wake(h.doubtLog) // some poll lacks its work, and this box may not know of that
	} else if err := h.sync(ctx, pieces[0].Named.Kind, kept, latestMs+intake.HeldLife.Milliseconds()); err != nil {
		return nil, err
	}
	if now, err = h.cfg.Log.NowMs(ctx); err != nil {
		return nil, err
	}
	word := &api.WorkWord{Keeper: h.cfg.Keeper, TimeMs: min(now, latestMs), Behind: h.Behind()}
	word.Signature = signature.Sign(h.cfg.Identity, h.cfg.Scope.WorkHeld(intake.WorkStoreOf(h.cfg.Shard, named), word))
	if h.cfg.Metrics.held.Add(float64(len(pieces))); word.Behind {
		h.cfg.Metrics.behind.Inc()
	}
	return word, nil
}

func (h *Holder) sync(ctx context.Context, kind api.Worked_Kind, pieces []store.Piece, expiresMs int64) error {
	if err := h.cfg.Store.Fit(kind); err != nil {
		return err
	}
	defer h.Waiting()()
	return h.cfg.Store.Keep(ctx, pieces, expiresMs)
}

// StoreWork checks and syncs another box's pieces, and signs for all of them or none. If it refuses some it still
// keeps the rest, which then need no bytes. Its caller must have seen to it that the sender is a box of the shard.
func (h *Holder) StoreWork(ctx context.Context, request *api.StoreWorkRequest) (*api.StoreWorkResponse, error) {
	response, err := h.storeWork(ctx, request)
	if response.GetWord() == nil {
		h.cfg.Metrics.refused.Inc()
	}
	return response, rpc.Refusal(err)
}

func (h *Holder) storeWork(ctx context.Context, request *api.StoreWorkRequest) (*api.StoreWorkResponse, error) {
	switch {
	case request.Shard != h.cfg.Shard:
		return nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "this box is of shard %d, not %d", h.cfg.Shard, request.Shard)
	case len(request.Pieces) > intake.MaxPieces:
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "a store has at most %d pieces, not %d", intake.MaxPieces, len(request.Pieces))
	}
	pieces, verdicts := h.decodeAll(request.Pieces)
	if err := h.checkKind(pieces); err != nil {
		return nil, err
	}
	var checks sync.WaitGroup
	for i, p := range pieces {
		if verdicts[i] == sound {
			checks.Go(func() {
				stack.Grow()
				verdicts[i] = api.ReasonOf(rpc.Refusal(h.take(ctx, p, request.Pieces[i].Attachment)))
			})
		}
	}
	checks.Wait()
	passed := slices.DeleteFunc(slices.Clone(pieces), func(p *Piece) bool { return p == nil || p.Work == nil })
	if len(passed) == 0 && len(pieces) > 0 {
		return &api.StoreWorkResponse{Verdicts: verdicts}, nil
	}
	switch word, err := h.keep(ctx, passed); {
	case err == nil && len(passed) == len(pieces):
		return &api.StoreWorkResponse{Word: word}, nil
	case err == nil:
		return &api.StoreWorkResponse{Verdicts: verdicts}, nil
	case !errors.Is(err, store.ErrLacking):
		return nil, err
	}
	for i, p := range pieces {
		if verdicts[i] == sound && p.Attachment == nil {
			verdicts[i] = api.Reason_REASON_NOT_FOUND
		}
	}
	return &api.StoreWorkResponse{Verdicts: verdicts}, nil
}

// decodeAll checks the authors' signatures together. A piece that cannot be read is nil.
func (h *Holder) decodeAll(offered []*api.StoreWorkRequest_Piece) ([]*Piece, []api.Reason) {
	pieces, verdicts := make([]*Piece, len(offered)), make([]api.Reason, len(offered))
	var claims []signature.Claim
	var places []int
	for i, offer := range offered {
		var err error
		if pieces[i], err = h.decode(offer.Write); err == nil {
			claims, places = append(claims, records.WriteClaim(offer.Write)), append(places, i)
		}
		verdicts[i] = api.ReasonOf(records.Refusal(err))
	}
	for i, holds := range signature.WhichHold(claims) {
		if !holds {
			verdicts[places[i]] = api.ReasonOf(errUnsigned)
		}
	}
	return pieces, verdicts
}

// checkKind refuses a store of both kinds, or of one for which the box has no room.
func (h *Holder) checkKind(pieces []*Piece) error {
	kind := api.Worked_KIND_UNSPECIFIED
	for _, p := range pieces {
		if p != nil && kind != api.Worked_KIND_UNSPECIFIED && p.Named.Kind != kind {
			return api.Refuse(api.Reason_REASON_MALFORMED, "a store has dealings or shares, and not both")
		} else if p != nil {
			kind = p.Named.Kind
		}
	}
	if kind == api.Worked_KIND_UNSPECIFIED {
		return nil
	}
	return h.cfg.Store.Fit(kind)
}

// take checks even a share that the log has ceased to need, if that is quick. To refuse it would cost its whole batch another
// round, just when several carriers are racing. The rules give each piece its own verdict.
func (h *Holder) take(ctx context.Context, p *Piece, attachment []byte) error {
	err := h.place(ctx, p)
	if give := p.Write.GetGiveShare(); give != nil && len(give.AnchorHash) == 0 && (err == nil || isNeedless(err)) {
		p.anyway = p.job.GetClosed() != nil && h.verifier.IsPrepared(p.job.Id)
	}
	switch {
	case err != nil && !p.anyway:
		return err
	case len(attachment) == 0:
		return h.recall(p)
	}
	return h.Check(ctx, p, attachment)
}

func isNeedless(err error) bool {
	return api.ReasonOf(err) == api.Reason_REASON_TOO_LATE || api.ReasonOf(err) == api.Reason_REASON_DUPLICATE
}
