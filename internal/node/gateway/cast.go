package gateway

import (
	"bytes"
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// A hedged ballot stands by for at most maxStandby, and looks up every standbyStep.
	maxStandby  = 10 * time.Second
	standbyStep = 100 * time.Millisecond
	// lastChance is how long before the close it goes ahead whatever the congestion.
	// If the other gateway is alive it waits until lastResort, which still leaves time
	// for one batch: after an outage, the last seconds are needed for the backlog.
	lastChance = 2 * time.Second
	lastResort = time.Second
)

// cast is the gateway's [caster].
func (g *gateway) cast(ctx context.Context, data []byte, isCopy bool, inLine func()) (*api.Receipt, error) {
	credential, err := ballot.Peek(data)
	if err != nil {
		return nil, records.Refusal(err)
	}
	if !g.held.try() {
		return nil, api.Refuse(api.Reason_REASON_OVERLOADED, "this gateway holds too many ballots")
	}
	defer g.held.release()
	l, err := g.lanes.get(ctx, credential.Job)
	if err != nil {
		return nil, err
	}
	if !l.decided(credential.Serial) {
		if err := l.poll.CheckCredential(credential); err != nil {
			return nil, records.Refusal(err)
		}
		inLine()
	}
	if isCopy {
		if err := l.standBy(ctx, true); err != nil {
			return nil, err
		}
	}
	if l.decided(credential.Serial) {
		// No proof is worth checking: the answer is on the ledger, or soon will be.
		if err := l.poll.CheckCredential(credential); err != nil {
			return nil, records.Refusal(err)
		}
		return l.lookUp(ctx, credential.Serial, ballot.Digest(data))
	}

	// Checking here is what keeps a bad ballot from spoiling other voters' batch.
	verified, err := l.verify(credential.Serial, data)
	if err != nil {
		return nil, err
	}
	return l.cast(ctx, verified, data)
}

// standBy holds back a ballot that another gateway has too, while this one is
// congested. The other is then most likely slow for the same reason, and not dead.
// If both went on they would spoil each other's batches, and double the work when
// there is already too much. The voter hangs up once either has answered.
func (l *lane) standBy(ctx context.Context, otherAlive bool) error {
	g := l.gateway
	if !g.standing.try() {
		return api.Refuse(api.Reason_REASON_OVERLOADED, "this gateway holds too many ballots that others have too")
	}
	defer g.standing.release()
	reserve := lastChance
	if otherAlive {
		reserve = lastResort
	}
	for began := time.Now(); time.Since(began) < maxStandby; {
		left := l.remaining()
		congested := left > reserve && (g.congestion.present() || l.committee.congestion.present())
		// However late it is, a copy that races the backlog of an outage can cost a
		// whole batch of originals their turn.
		racing := left > 0 && otherAlive && (g.backlog.unsettled() || g.ledgerSilent())
		if !congested && !racing {
			break
		}
		if err := sleep.For(ctx, standbyStep); err != nil {
			return err
		}
	}
	return nil
}

// cast sees a verified ballot through to its answer.
func (l *lane) cast(ctx context.Context, verified *ballot.Ballot, data []byte) (*api.Receipt, error) {
	for !l.decided(verified.Serial) {
		e, err := l.enqueue(verified, data)
		if err != nil {
			return nil, err
		}
		select {
		case <-e.done:
		case <-ctx.Done():
			l.abandon(e)
			return nil, ctx.Err()
		}
		switch {
		case e.Digest != verified.Digest:
			// The voter's other ballot was ahead of this one. If it failed, this has a turn.
		case e.proof != nil:
			return &api.Receipt{Job: l.job.Id, Serial: e.Serial, BallotDigest: e.Digest[:], Proof: e.proof}, nil
		case !l.decided(e.Serial):
			return nil, e.err
		}
	}
	return l.lookUp(ctx, verified.Serial, verified.Digest)
}

// lookUp answers a ballot whose serial has voted or whose poll has closed. It
// may be the very ballot that was counted, sent again.
func (l *lane) lookUp(ctx context.Context, serial uint32, digest bfv.Digest) (*api.Receipt, error) {
	// Until the ledger has closed the poll, a missing receipt could yet appear.
	if err := l.awaitClosedUnlessVoted(ctx, serial); err != nil {
		return nil, err
	}
	if err := l.gateway.lookingUp.take(ctx); err != nil {
		return nil, err
	}
	defer l.gateway.lookingUp.release()
	response, err := l.gateway.ledger.GetReceipt(ctx, &api.GetReceiptRequest{Job: l.job.Id, Serial: serial})
	switch {
	case api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND:
		return nil, api.Refuse(api.Reason_REASON_TOO_LATE, "poll %d has closed, and this ballot was not counted", l.job.Id)
	case err != nil:
		return nil, err
	case !bytes.Equal(response.GetReceipt().GetBallotDigest(), digest[:]):
		return nil, api.Refuse(api.Reason_REASON_ALREADY_VOTED,
			"voter %d of poll %d has cast another ballot, and the first one counts", serial, l.job.Id)
	}
	return response.Receipt, nil
}
