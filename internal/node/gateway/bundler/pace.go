package bundler

// A store and its bundle cost the network as much as several ballots. So steady traffic goes in rounds. Those
// begin at the same ledger times at every gateway, and so share the boxes' syncs and the ledger's commits.

import (
	"math"
	"time"

	"golang.org/x/time/rate"
)

const (
	// promptStores is how many need not wait for a round, after a quiet spell. One is earned in each promptEvery.
	promptStores, promptEvery = 48, 2 * time.Second
	// manyShards is how many a gateway serves before its rounds are twice as long, since each has a bundle in every round.
	manyShards = 8
)

func newPrompts() *rate.Limiter { return rate.NewLimiter(rate.Every(promptEvery), promptStores) }

// hurry has the lane's next store go by some ledger time, or sooner.
func (l *lane) hurry(byMs int64) {
	for was := l.dueMs.Load(); byMs < was; was = l.dueMs.Load() {
		if l.dueMs.CompareAndSwap(was, byMs) {
			l.wake()
		}
	}
}

// linger returns when a ballot waits and the next store is due, or the bundler stops.
func (l *lane) linger(last time.Time) {
	for l.dueMs.Load() == math.MaxInt64 && l.await(nil) {
	}
	round, now := l.cfg.Round, l.cfg.Keepers().Ledger.Now()
	if l.shards.Load() > manyShards {
		round *= 2
	}
	// Ledger time may stand still or jump, so it only sets the timer.
	began, toRound := time.Now(), now.Truncate(round).Add(round).Sub(now)
	overloaded := l.cfg.Source.Overloaded()
	if !overloaded && l.prompts.Allow() {
		toRound = 0
	}
	for again := true; again; {
		wait, dueMs := toRound, l.dueMs.Load()
		if !overloaded { // or else what a store costs matters more to a seal than its delay
			wait = time.Duration(min(wait.Milliseconds(), dueMs-now.UnixMilli()-l.cfg.Gather.Milliseconds())) * time.Millisecond
		}
		wait = max(wait-time.Since(began), l.cfg.Gather-time.Since(last))
		again = dueMs != AtOnce && wait > 0 && l.await(time.After(wait))
	}
}

// await reports whether the lane was woken before a timer fired.
func (l *lane) await(timer <-chan time.Time) bool {
	select {
	case <-l.work:
		return true
	case <-timer:
	case <-l.ctx.Done():
	}
	return false
}
