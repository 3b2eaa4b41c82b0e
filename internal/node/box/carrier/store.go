package carrier

// Getting Q boxes' words for a batch.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/box/holder"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

var errFalseWord = errors.New("it gave a word that the ledger would not take")

// gatherWords asks this box and the next ones. A poll's work meets at one carrier, and so the same boxes check all of it.
// Its own word is only one among them, so a carrier whose disk is full or hangs still carries.
// The words that it already has, by box, are not asked for again.
func (c *Carrier) gatherWords(ctx context.Context, batch []*parcel, had map[int]*api.WorkWord) (*words, error) {
	began := time.Now()
	ctx, cancel := hedge.WhileMoving(ctx, longestSilence)
	defer cancel()
	health, self, patience := c.cfg.Health, int(c.cfg.Keeper-1), &c.laneOf(isDealings(batch)).patience
	gathered, s, a := newWords(health.Len(), c.cfg.Quorum, len(batch)), c.newStore(batch), newAttempt(batch)
	defer patience.end(a)
	var failure error
	err := hedge.Run(ctx, hedge.Call[*api.StoreWorkResponse]{
		Peers: health.From(uint64(self)), Insist: true, Health: health, Want: c.cfg.Quorum,
		Patience: lookAgain, // the rest is for the lane to say
		Vouched:  func(box int) time.Time { return patience.until(a, box, health.IsSuspect(box), time.Now()) },
		Ask: func(ctx context.Context, box int) (*api.StoreWorkResponse, error) {
			if patience.ask(a, box, time.Now()); had[box] != nil {
				return &api.StoreWorkResponse{Word: had[box]}, nil
			} else if box == self {
				word, err := c.cfg.Holder.Keep(ctx, s.pieces)
				return &api.StoreWorkResponse{Word: word}, err
			}
			return c.ask(hedge.OnMove(ctx, func() {
				patience.move(a, box, time.Now())
				for _, p := range batch {
					p.moved()
				}
			}), box, s)
		},
		Weigh: func(box int, response *api.StoreWorkResponse, err error) hedge.Verdict {
			for _, other := range patience.answer(a, box, response.GetWord() != nil, time.Now()) {
				health.Shun(other)
			}
			if err != nil {
				failure, response = err, nil
				health.Shun(box)
				health.Check(box)
			}
			return gathered.take(box, response)
		},
		GiveUp: func() bool {
			dead := uint32(0)
			for box := range health.Len() {
				if patience.seemsDead(a, box, health.IsSuspect(box), time.Now()) {
					dead |= 1 << box
				}
			}
			if gathered.blocked(dead) {
				for _, p := range batch {
					sleep.Wake(p.progress.stuck)
				}
			} else if time.Since(began) < intake.HeldLife {
				hedge.Moved(ctx) // a slow disk may need twice that, and its box says so itself if it hangs
			}
			return gathered.hopeless(dead)
		},
	})
	if gathered.quorum() != nil {
		return gathered, nil
	}
	return gathered, api.Refuse(api.Reason_REASON_UNAVAILABLE, "too few of the shard's boxes signed: %v", cmp.Or(failure, err))
}

// freshWords renews words that have aged while a slow box was awaited, and might lapse on their way to the ledger.
func (c *Carrier) freshWords(ctx context.Context, batch []*parcel) (gathered *words, err error) {
	var young map[int]*api.WorkWord
	for range 2 {
		gathered, err = c.gatherWords(ctx, batch, young)
		for i, p := range batch {
			p.heldBy = gathered.holders(i, p.heldBy)
		}
		if young = gathered.since(c.cfg.Ledger.Now().Add(-intake.HeldLife / 2).UnixMilli()); err != nil || len(young) == len(gathered.given) {
			break
		}
	}
	return gathered, err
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
