package carrier

// Getting Q boxes' words for a batch.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/box/holder"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// A box has so long before another is asked too, beside twice what the checks took here. So a rush that slows all boxes adds no copies.
const sharePatience, dealingPatience = 250 * time.Millisecond, time.Second

var errFalseWord = errors.New("it gave a word that the ledger would not take")

// gatherWords asks this box and the next ones. A poll's work meets at one carrier, and so the same boxes check all of it.
// Its own word is only one among them, so a carrier whose disk is full or hangs still carries.
func (c *Carrier) gatherWords(ctx context.Context, batch []*parcel) (*words, error) {
	ctx, cancel := hedge.WhileMovingUpTo(ctx, longestSilence, longestCarry)
	defer cancel()
	health, self, patience := c.cfg.Health, int(c.cfg.Keeper-1), patienceFor(batch)
	gathered, s := newWords(health.Len(), c.cfg.Quorum, len(batch)), c.newStore(batch)
	calls := make([]call, health.Len())
	var failure error
	err := hedge.Run(ctx, hedge.Call[*api.StoreWorkResponse]{
		Peers: health.From(uint64(self)), Insist: true, Health: health, Want: c.cfg.Quorum,
		// A race multiplies its patience by the boxes that are asked together. Here each has the same, unless it seems dead.
		Patience: patience / time.Duration(c.cfg.Quorum),
		Vouched: func(box int) time.Time {
			if began := calls[box].began.Load(); began != nil && !health.IsSuspect(box) && began.Add(patience).After(calls[box].vouchedUntil()) {
				return began.Add(patience)
			}
			return calls[box].vouchedUntil()
		},
		Ask: func(ctx context.Context, box int) (*api.StoreWorkResponse, error) {
			calls[box].began.Store(new(time.Now()))
			if box == self {
				word, err := c.cfg.Holder.Keep(ctx, s.pieces)
				return &api.StoreWorkResponse{Word: word}, err
			}
			return c.ask(hedge.OnMove(ctx, calls[box].move), box, s)
		},
		Weigh: func(box int, response *api.StoreWorkResponse, err error) hedge.Verdict {
			began := calls[box].began.Swap(nil)
			switch {
			case err != nil:
				failure = err
				gathered.fail(box)
				health.Shun(box)
				health.Check(box)
				return hedge.Retry
			case response.Word == nil:
				gathered.object(box, response.Verdicts)
				return hedge.Drop
			case !gathered.sign(response.Word):
				return hedge.Drop
			case !gathered.enough():
				return hedge.Keep
			}
			for other := range calls {
				if asked := calls[other].began.Load(); asked != nil && began.Sub(*asked) >= patience {
					health.Shun(other) // it was outrun by one that was asked because it was late
				}
			}
			return hedge.Done
		},
		GiveUp: func() bool { return gathered.hopeless(c.dead(calls)) },
	})
	if gathered.quorum() != nil {
		return gathered, nil
	}
	return gathered, api.Refuse(api.Reason_REASON_UNAVAILABLE, "too few of the shard's boxes signed: %v", cmp.Or(failure, err))
}

func patienceFor(batch []*parcel) time.Duration {
	patience, checking := sharePatience, time.Duration(0)
	if isDealings(batch) {
		patience = dealingPatience
	}
	for _, p := range batch {
		checking = max(checking, p.checking)
	}
	return min(patience+2*checking, longestSilence/2)
}

// A call is one box's part in a store. Its times are nil until they come, and began is again once the box has answered.
type call struct{ began, moved atomic.Pointer[time.Time] }

func (c *call) move() { c.moved.Store(new(time.Now())) }

// vouchedUntil counts on a box that a batch is still reaching. A second copy would share the link.
func (c *call) vouchedUntil() time.Time {
	if moved := c.moved.Load(); moved != nil {
		return moved.Add(dealingPatience)
	}
	return time.Time{}
}

// dead returns the boxes that have failed a probe, and have had a fair time to answer all the same.
func (c *Carrier) dead(calls []call) (set uint32) {
	for box := range calls {
		began := calls[box].began.Load()
		if began != nil && c.cfg.Health.IsSuspect(box) && time.Since(*began) >= 2*sharePatience && time.Now().After(calls[box].vouchedUntil()) {
			set |= 1 << box
		}
	}
	return set
}

// A store is a batch as the boxes are asked for it. It does not change, since calls may outlast their flight.
type store struct {
	pieces   []*holder.Piece
	heldBy   []uint32
	dealings bool
	digest   intake.WorkStore
}

func (c *Carrier) newStore(batch []*parcel) *store {
	s := &store{dealings: isDealings(batch), digest: intake.WorkStoreOf(c.cfg.Shard, namesOf(batch))}
	for _, p := range batch {
		s.pieces, s.heldBy = append(s.pieces, p.Piece), append(s.heldBy, p.heldBy)
	}
	return s
}

// ask returns a word that the ledger will take, or else a verdict for each piece. A box that has signed for a piece before is spared its bytes.
func (c *Carrier) ask(ctx context.Context, box int, s *store) (*api.StoreWorkResponse, error) {
	keeper, earliest := uint32(box+1), c.cfg.Ledger.Now().Add(-intake.WorkLag)
	request, renews := &api.StoreWorkRequest{Shard: c.cfg.Shard}, false
	for i, piece := range s.pieces {
		offer := &api.StoreWorkRequest_Piece{Write: piece.Signed, Attachment: piece.Attachment}
		if s.heldBy[i]>>box&1 == 1 {
			offer.Attachment, renews = nil, true
		}
		request.Pieces = append(request.Pieces, offer)
	}
	response, err := c.cfg.Boxes.StoreWork(ctx, keeper, s.dealings, request)
	if renews && slices.Contains(response.GetVerdicts(), api.Reason_REASON_NOT_FOUND) {
		for i, offer := range request.Pieces {
			offer.Attachment = s.pieces[i].Attachment
		}
		response, err = c.cfg.Boxes.StoreWork(ctx, keeper, s.dealings, request)
	}
	if err != nil {
		return nil, err
	}
	objects := func(verdict api.Reason) bool { return verdict != api.Reason_REASON_UNSPECIFIED }
	if response.Word == nil && len(response.Verdicts) == len(s.pieces) && slices.ContainsFunc(response.Verdicts, objects) {
		return response, nil
	}
	// Whatever else the box sent could have the ledger refuse the command.
	given := response.Word
	word := &api.WorkWord{Keeper: keeper, TimeMs: given.GetTimeMs(), Behind: given.GetBehind(), Signature: given.GetSignature()}
	claim := signature.Claim{Key: c.cfg.Boxes.Key(keeper), Message: c.cfg.Scope.WorkHeld(s.digest, word), Signature: word.Signature, Recurs: true}
	if word.TimeMs < earliest.UnixMilli() || !claim.Holds() {
		return nil, errFalseWord
	}
	return &api.StoreWorkResponse{Word: word}, nil
}
