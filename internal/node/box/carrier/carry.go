package carrier

// One piece's way, from its member to the log.

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/box/holder"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/turnstile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// longestCarry is how long a piece may stay with none of its bytes moving. Its member then sends it again.
const longestCarry = time.Minute

// longestOutstay is how long spares wait for a piece that nobody will send again.
const longestOutstay = 500 * time.Millisecond

var errGaveUp = api.Refuse(api.Reason_REASON_UNAVAILABLE, "this ballot box could not get the work to the ledger")

// A parcel is a checked piece, on one try to reach the ledger. Once it is queued, only its flight may use it until it has landed.
type parcel struct {
	*holder.Piece
	history
	progress *Progress
	turn     turnstile.Claim
	// discount takes it out of its lane's backlog.
	discount func()
	// moved lets it stay longer.
	moved func()
	// round is nil unless it is a share that may be combined early.
	round *round
	// restUntil is zero unless its poll lacks other such pieces too.
	restUntil time.Time
	// checking is how long the check took, with its wait for a processor.
	checking time.Duration
	landed   chan outcome
}

func (p *parcel) size() int { return len(p.Attachment) + p.loggedSize() }

// loggedSize leaves room for its keys, signature and digests.
func (p *parcel) loggedSize() int { return len(p.Signed.GetWrite()) + len(p.Work.GetKeyPart()) + 256 }

// Carry returns nil once the ledger has taken a piece. Its caller must have seen to it that the sender is a member or a replica.
func (c *Carrier) Carry(ctx context.Context, request *api.CarryRequest, progress *Progress) error {
	if request.Shard != c.cfg.Shard {
		return api.Refuse(api.Reason_REASON_NOT_ALLOWED, "this box is of shard %d, not %d", c.cfg.Shard, request.Shard)
	}
	if request.Write == nil {
		return c.showService(ctx)
	}
	ctx, cancel := hedge.WhileMoving(ctx, longestCarry)
	defer cancel()
	defer context.AfterFunc(c.life, cancel)()
	piece, err := c.cfg.Holder.Open(ctx, bare(request.Write))
	if err != nil {
		return err
	}
	l := c.laneOf(piece.Named.Kind == api.Worked_KIND_DEALING)
	if settled, err := c.awaitRoom(ctx, l, piece, progress); settled {
		return err
	}
	turn, err := c.awaitTurn(ctx, piece, progress)
	if turn == nil {
		return err
	}
	defer c.turnstile.Leave(*turn)
	defer c.outstay(ctx, piece, progress)
	discount := l.backlog.enter()
	defer discount()

	began := time.Now()
	if err := c.cfg.Holder.Check(ctx, piece, request.Attachment); err != nil {
		return err
	}
	progress.reach(api.CarryResponse_STEP_CHECKED)
	p := parcel{Piece: piece, history: history{alone: piece.Named.Lasting}, progress: progress, turn: *turn, discount: discount, checking: time.Since(began)}
	p.moved = func() { hedge.Moved(ctx) }
	if l == c.dealings {
		return c.deliverDealing(ctx, p)
	}
	return c.deliverShare(ctx, p)
}

// outstay keeps the turn of a piece that is on its way to the ledger, and whose member has hung up. A member does so
// once a replica shows it the piece in the log, which this box may not have read yet. A spare would be checked for nothing.
func (c *Carrier) outstay(call context.Context, piece *holder.Piece, progress *Progress) {
	if call.Err() == nil || !progress.isAt(api.CarryResponse_STEP_STORED) {
		return
	}
	ctx, cancel := context.WithTimeout(c.life, longestOutstay)
	defer cancel()
	awaitLog(ctx, c.cfg.Holder, piece, nil, new(struct{}))
}

// bare drops whatever no signature covers, with which a member could swell or spoil a command.
func bare(signed *api.SignedWrite) *api.SignedWrite {
	return &api.SignedWrite{Signer: signed.GetSigner(), Write: signed.GetWrite(), Signature: signed.GetSignature()}
}

// awaitRoom holds back a piece whose poll prefers another box that is well, while this one is slow.
func (c *Carrier) awaitRoom(ctx context.Context, l *lane, piece *holder.Piece, progress *Progress) (settled bool, err error) {
	eased := l.backlog.slow()
	if eased == nil || boxclient.IsCarrier(int(c.cfg.Keeper-1), piece.Named.Job, c.cfg.Health) {
		return false, nil
	}
	c.cfg.Metrics.heldBack.Inc()
	progress.reach(api.CarryResponse_STEP_SPARE)
	defer c.cfg.Holder.Waiting()()
	return awaitLog(ctx, c.cfg.Holder, piece, eased, new(struct{}))
}

// awaitTurn lets through only as much as the poll needs. It returns no claim if the log has settled the piece.
func (c *Carrier) awaitTurn(ctx context.Context, piece *holder.Piece, progress *Progress) (*turnstile.Claim, error) {
	if !c.cfg.Holder.Trusts(piece.Signer) {
		c.turnstile.Distrust(string(piece.Signer))
	}
	for wait := new(turnstile.Wait); ; {
		job, changed := c.cfg.Holder.Poll(piece.Named.Job)
		if taken, err := c.cfg.Holder.Judge(piece); taken || err != nil {
			return nil, err
		} else if job == nil {
			return nil, errGaveUp
		}
		claim := turnstile.ClaimOf(job, piece.Signer, piece.Write)
		someLeft := c.turnstile.EnterAfter(claim, wait)
		if someLeft == nil {
			return &claim, nil
		}
		progress.reach(api.CarryResponse_STEP_SPARE)
		select {
		case <-someLeft:
		case <-changed:
		case <-ctx.Done():
			return nil, errGaveUp
		}
	}
}

// deliver tries until the log settles the piece. So the piece keeps its turn until the spares can see that they are not needed.
func (c *Carrier) deliver(ctx context.Context, l *lane, p parcel) error {
	defer p.discount()
	for {
		began := time.Now()
		landed, settled, err := c.try(ctx, l, p)
		if settled {
			return err
		}
		next := p.after(landed, time.Since(began))
		// A sound proof does not show that the ledger will take a piece.
		refused := landed.suspect || landed.verdict != api.Reason_REASON_UNSPECIFIED
		if refused {
			p.discount() // or a few members could make the lane seem slow
		}
		if refused || (landed.err != nil && p.alone) {
			c.turnstile.Doubt(p.turn)
		}
		if landed.err != nil {
			sleep.Wake(p.progress.stuck)
		}
		answered := c.cfg.Ledger.Now()
		for waits := true; waits; waits = landed.err == nil && !landed.verdict.Retryable() && c.cfg.Ledger.LogIsComing(answered) {
			if settled, err := awaitLog(ctx, c.cfg.Holder, p.Piece, time.After(next.pause), new(time.Time)); settled {
				return err
			}
		}
		if next.final {
			return next.verdict
		}
		c.cfg.Metrics.retries.Inc()
	}
}

// try queues a copy of the parcel, since its flight may outlast the call.
func (c *Carrier) try(ctx context.Context, l *lane, p parcel) (landed outcome, settled bool, err error) {
	// No member can make a try slow, so none is to be blamed while one is.
	defer c.cfg.Holder.Waiting()()
	p.landed = make(chan outcome, 1)
	l.change(func(q *queue) { q.add(&p) })
	if settled, err = awaitLog(ctx, c.cfg.Holder, p.Piece, p.landed, &landed); settled {
		l.change(func(q *queue) { q.withdraw(&p) })
	}
	return landed, settled, err
}

// awaitLog waits for an event, unless the log settles the piece first or ctx ends.
func awaitLog[T any](ctx context.Context, h Holder, piece *holder.Piece, event <-chan T, got *T) (settled bool, err error) {
	for {
		_, changed := h.Poll(piece.Named.Job)
		if taken, err := h.Judge(piece); taken || err != nil {
			return true, err
		}
		select {
		case *got = <-event:
			return false, nil
		case <-changed:
		case <-ctx.Done():
			return true, errGaveUp
		}
	}
}

// An outcome is what became of one try.
type outcome struct {
	// err says why the ledger gave no verdict.
	err     error
	verdict api.Reason
	// heldBy has a bit for each box that has signed for the piece.
	heldBy uint32
	// suspect says that the piece may be why its batch failed.
	suspect bool
}

// A history decides what to do after each of a piece's tries. It has no I/O or clock.
type history struct {
	tries  int
	heldBy uint32
	// alone keeps the piece out of others' batches.
	alone bool
	// said is the last verdict, if answers is not 0.
	said    api.Reason
	answers int
}

type decision struct {
	// pause is how long to wait for the log. Then comes the next try, or a final verdict.
	pause   time.Duration
	final   bool
	verdict error
}

// after believes no box's objection, and no one replica. Where the log stays silent, it takes the same verdict twice in a row.
func (h *history) after(o outcome, took time.Duration) decision {
	h.tries, h.heldBy, h.alone = h.tries+1, o.heldBy, h.alone || o.suspect
	if o.err != nil || o.verdict.Retryable() {
		return decision{pause: min(hedge.LeastPause<<min(h.tries, 8), hedge.LongestPause)}
	}
	// If the try was slow, so will the log be.
	next := decision{pause: intake.WorkLag + took, final: h.answers > 0 && h.said == o.verdict}
	if h.said, h.answers = o.verdict, h.answers+1; o.verdict != api.Reason_REASON_UNSPECIFIED {
		next.verdict = api.Refuse(o.verdict, "the ledger did not take this work")
	}
	return next
}
