package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

const (
	signTimeout = 10 * time.Second
	// reviewEvery is how often a certification looks for slow members and new ones.
	reviewEvery = 40 * time.Millisecond
	// crowdedPatience is how long other members are tried once one has refused a
	// batch for its quota, so that one liar cannot break up every batch.
	crowdedPatience = time.Second
)

// errCrowded means that somebody has used up members' room for some of a batch's
// ballots, by sending them in many other batches. Each alone will still be taken.
var errCrowded = errors.New("members have no more room for this batch")

// A certification is the gathering of one batch's signatures.
type certification struct {
	*committee
	ballots [][]byte
	batch   bfv.Digest

	signatures []ballot.Signature
	// engaged are the seats that have signed or are being asked, and awaited
	// those of the latter that are still counted on, with the time of asking.
	engaged map[*seat]bool
	awaited map[*seat]time.Time
	replies chan reply
	lastErr error
	crowded bool
}

type reply struct {
	seat      *seat
	signature []byte
	took      time.Duration
	err       error
}

// certify returns the first t signatures of a batch. It asks only t members,
// since each that is asked must check and store the batch, and asks another for
// each that fails or is slow. A slow member's signature still counts.
//
// The gateway has verified the ballots, so a member's refusal, whatever it
// claims, is taken as the member's failure and never as a voter's.
func (c *committee) certify(ctx context.Context, ballots [][]byte, batch bfv.Digest) ([]ballot.Signature, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	x := &certification{
		committee: c,
		ballots:   ballots,
		batch:     batch,
		engaged:   make(map[*seat]bool),
		awaited:   make(map[*seat]time.Time),
		replies:   make(chan reply, len(c.seats)),
		lastErr:   errors.New("no answer"),
	}
	deadline, _ := ctx.Deadline()
	review := time.NewTicker(reviewEvery)
	defer review.Stop()
	for start := time.Now(); len(x.signatures) < c.threshold; {
		if x.crowded && time.Since(start) > crowdedPatience {
			return nil, errCrowded
		}
		if ctx.Err() != nil {
			return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "only %d of the %d members needed have signed the ballot (%v)",
				len(x.signatures), c.threshold, x.lastErr)
		}
		if !x.gateway.priority.givesWay(time.Since(start), time.Until(deadline), x.congested()) {
			x.askMore(ctx)
		}
		select {
		case r := <-x.replies:
			x.receive(ctx, r)
		case <-review.C:
			x.passOverSlow(time.Until(deadline))
		case <-ctx.Done():
		}
	}
	slices.SortFunc(x.signatures, func(a, b ballot.Signature) int { return a.Member - b.Member })
	return x.signatures, nil
}

// congested is true of an outage, and of the backlog after it, but not of one poll's troubles.
func (c *committee) congested() bool { return c.congestion.present() && c.gateway.congestion.present() }

func (x *certification) askMore(ctx context.Context) {
	wanted := x.threshold - len(x.signatures) - len(x.awaited)
	if wanted <= 0 {
		return
	}
	// Without a threshold in sight, do not make the few store a batch for nothing.
	least := x.threshold - len(x.engaged)
	for _, s := range x.choose(wanted, least, len(x.ballots), x.engaged) {
		x.engaged[s], x.awaited[s] = true, time.Now()
		go func() { x.replies <- x.ask(ctx, s) }()
	}
}

func (x *certification) ask(ctx context.Context, s *seat) reply {
	defer x.unload(s, len(x.ballots))
	ctx, cancel := context.WithTimeout(ctx, signTimeout)
	defer cancel()
	start := time.Now()
	signature, err := x.gateway.members.Certify(ctx, s.identity, x.job, x.ballots)
	if err == nil && !ballot.VerifyBatchSignature(s.identity, x.batch, signature) {
		err = errors.New("its signature is not of this batch")
	}
	return reply{s, signature, time.Since(start), err}
}

func (x *certification) receive(ctx context.Context, r reply) {
	delete(x.awaited, r.seat)
	switch {
	case r.err == nil:
		x.signed(r.seat, r.took)
		x.signatures = append(x.signatures, ballot.Signature{Member: r.seat.number, Bytes: r.signature})
	case ctx.Err() == nil:
		x.gateway.log.Debug("member did not sign", "job", x.job, "member", r.seat.number, "err", r.err)
		x.lastErr = r.err
		if refusal, ok := errors.AsType[*api.Refusal](r.err); ok && refusal.Reason == api.Reason_REASON_OVERLOADED {
			x.crowded = x.crowded || len(refusal.Serials) > 0 && len(x.ballots) > 1
		}
		x.failed(r.seat)
		delete(x.engaged, r.seat)
	}
}

func (x *certification) passOverSlow(left time.Duration) {
	patience := x.patience(left)
	for s, asked := range x.awaited {
		if time.Since(asked) > patience {
			x.gateway.metrics.hedges.Inc()
			x.failed(s)
			delete(x.awaited, s)
		}
	}
}
