package bundler

import (
	"context"
	"crypto/ed25519"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// mostDoublings bounds the pause between two sendings of a bundle.
const mostDoublings = 3

// carry returns once each of some ballots is done with. It calls answered when the ledger has been heard on them.
func (l *lane) carry(ballots []*Ballot, answered func(atLedger time.Duration)) {
	ctx, cancel := untilDone(l.ctx, ballots)
	defer cancel()
	var kept *stored
	first := l.distrust.Steps(time.Now())
	for try := 0; ctx.Err() == nil; {
		if kept == nil || kept.life() <= 0 {
			if kept = l.storeOrSplit(ctx, ballots, answered); kept == nil {
				return
			}
			// If the first word has expired before the last came, the store is too large for the link.
			if kept.life() <= 0 && !kept.Era.Ended() && len(kept.ballots) > 1 {
				l.carryHalves(kept.ballots, answered)
				return
			}
		}
		logRead, timely := l.cfg.Source.Timely(kept.ballots)
		if !timely {
			kept = nil // the source has dropped the late ones, and the boxes must sign for the rest
			continue
		}
		if try > 0 {
			l.resent.Inc()
		}
		pause, settling := l.cfg.Patience, false
		switch verdicts, err := l.send(ctx, kept, logRead, first+try); {
		case api.ReasonOf(err) == api.Reason_REASON_EXPIRED:
			kept = nil
		case err == nil:
			answered(time.Since(kept.signed))
			if settling = l.weigh(kept.ballots, verdicts); settling {
				pause = kept.Ledger.Pool.Allow(l.cfg.Resend)
			}
			pause <<= min(try, mostDoublings)
		}
		if sleep.For(ctx, pause) == nil && settling && !kept.Ledger.Pool.Swamped() {
			l.distrust.Belied(time.Now(), first+try)
		}
		try++
	}
}

// carryHalves carries one half of some ballots, and the other once the ledger has been heard on those.
func (l *lane) carryHalves(ballots []*Ballot, answered func(atLedger time.Duration)) {
	var second sync.WaitGroup
	defer second.Wait()
	next := sync.OnceFunc(func() { second.Go(func() { l.carry(ballots[len(ballots)/2:], answered) }) })
	defer next()
	l.carry(ballots[:len(ballots)/2], func(time.Duration) { next() })
}

// untilDone returns a context that ends when all of some ballots are done with.
func untilDone(ctx context.Context, ballots []*Ballot) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for _, b := range ballots {
			select {
			case <-b.Done:
			case <-ctx.Done():
			}
		}
	}()
	return ctx, cancel
}

// storeOrSplit returns nil if it has seen the ballots to their end in some other way. A box signs for all of a
// store or for none. So ballots to which different boxes object part ways, and one poll cannot hold up the rest.
func (l *lane) storeOrSplit(ctx context.Context, ballots []*Ballot, answered func(atLedger time.Duration)) *stored {
	var putBack func()
	for began := time.Now(); ctx.Err() == nil; {
		if ballots = unsettled(ballots); len(ballots) == 0 {
			break
		}
		kept, byObjectors, overQuota := l.store(ctx, ballots)
		switch {
		case kept != nil || ctx.Err() != nil:
			return kept
		case l.dropsFalse(ballots):
			continue
		case len(byObjectors) == 0 && l.overdue(l.last.Load().at):
			l.loseReach(ballots)
			return nil
		case len(byObjectors) > 1:
			var parts sync.WaitGroup
			for _, part := range byObjectors {
				parts.Go(func() { l.carry(part, answered) })
			}
			parts.Wait()
			return nil
		case l.overdue(began):
			l.cfg.Source.Drop(ballots, api.Refuse(api.Reason_REASON_UNAVAILABLE, "too few ballot boxes would keep this ballot"))
		case overQuota && putBack == nil && l.aside.Load() < int64(l.cfg.Window):
			putBack = l.setAside(ballots)
			defer putBack()
			answered(0)
		}
		sleep.For(ctx, l.cfg.Patience)
	}
	return nil
}

// setAside is for ballots that wait for a quota at the boxes, which is no sign that those are busy. Other
// polls may have their part of the window, and their own get no room meanwhile, so no more pile up.
func (l *lane) setAside(ballots []*Ballot) (putBack func()) {
	l.aside.Add(int64(len(ballots)))
	lifts := map[uint64]func(){}
	for _, b := range ballots {
		if lifts[b.Row.Job] == nil {
			lifts[b.Row.Job] = l.cfg.Source.Bar(b.Row.Job)
		}
	}
	return func() {
		l.aside.Add(-int64(len(ballots)))
		for _, lift := range lifts {
			lift()
		}
	}
}

func (l *lane) send(ctx context.Context, kept *stored, logRead uint64, try int) ([]api.Reason, error) {
	ctx, stop := kept.Era.During(ctx)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, kept.life())
	defer cancel()
	return kept.Ledger.SendBundle(ctx, &api.Bundle{
		Shard: l.number, Rows: kept.rows, Contexts: kept.contexts, Helds: kept.helds, LogRead: logRead,
		Gateway: keyfile.Public(l.cfg.Identity), Signature: ed25519.Sign(l.cfg.Identity, kept.Era.Scope.Bundle(kept.digest, logRead)),
	}, try)
}

// weigh reports whether, if a replica's verdicts are true, the log is about to settle every ballot.
func (l *lane) weigh(ballots []*Ballot, verdicts []api.Reason) (settling bool) {
	settling = true
	for i, verdict := range verdicts {
		switch verdict {
		case api.Reason_REASON_UNSPECIFIED, api.Reason_REASON_ALREADY_VOTED, api.Reason_REASON_TOO_LATE:
		case api.Reason_REASON_REVOKED, api.Reason_REASON_OVER_WEIGHT, api.Reason_REASON_INELIGIBLE:
			l.cfg.Source.Doubt(ballots[i])
		default:
			settling = false
		}
	}
	return settling
}
