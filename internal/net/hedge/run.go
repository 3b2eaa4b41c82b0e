package hedge

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/stack"
)

// LeastPause and LongestPause bound the wait before a peer that failed is asked again.
// Thousands of callers must leave a server the processors to recover with.
const LeastPause, LongestPause = 20 * time.Millisecond, time.Second

// ErrNobodyLeft means that a call ended because no peer was left to ask or to wait for.
var ErrNobodyLeft = errors.New("nobody is left to ask")

// A Verdict is what a caller makes of one peer's answer.
type Verdict int

const (
	// Done ends the call.
	Done Verdict = iota
	// Keep counts the answer toward Want. If that many are kept and the call is
	// still not done, it asks for one more.
	Keep
	// Retry has the peer asked again, after the others.
	Retry
	// Drop asks no more of the peer.
	Drop
)

// A Call is a question that can be put to several peers, any number of times.
type Call[T any] struct {
	// Peers are asked in this order, once Health has sorted it.
	Peers  []int
	Health *Health
	// Insist keeps the first peer first, even if it is suspect.
	Insist bool
	// Want is how many answers it should take. Zero means one.
	Want int
	// Patience is how long a peer that seems well has before another is asked too.
	Patience time.Duration
	// Urgent cuts that short for a peer that has fallen silent to all callers.
	Urgent bool
	// Haste, if not zero, takes the place of Patience for the first attempt, unless the peers are swamped or all slow.
	Haste time.Duration
	// Reached, if set, reports whether the first attempt has got to its peer's machine. Until then it has no more than a silence.
	Reached func(peer int) bool
	// Vouched, if set, says until when a peer is to be counted on whatever its health.
	Vouched func(peer int) time.Time

	// Ask is called concurrently, and must return soon after ctx ends.
	Ask func(ctx context.Context, peer int) (T, error)
	// Weigh is called with each answer, on the goroutine that called Run.
	Weigh func(peer int, value T, err error) Verdict
	// GiveUp, if set, is called now and then on that goroutine, to end the call with [ErrNobodyLeft].
	GiveUp func() bool
}

// Run makes a call, and returns nil once an answer's verdict is Done. Otherwise it
// returns [ErrNobodyLeft] or ctx's error. It does not wait for attempts to end.
func Run[T any](ctx context.Context, call Call[T]) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &running[T]{
		Call:    call,
		race:    Race{Want: max(call.Want, 1), LeastPause: LeastPause, LongestPause: LongestPause, Spread: call.Health.Backoff},
		pending: map[int]attempt{},
		suspect: map[int]bool{},
		answers: make(chan answer[T], len(call.Peers)),
	}
	order := r.Health.Sort(r.Peers)
	if r.Insist && order[0] != r.Peers[0] {
		r.Health.Check(r.Peers[0]) // a suspect that passes is waited for as any other
		order = slices.Insert(slices.DeleteFunc(order, func(peer int) bool { return peer == r.Peers[0] }), 0, r.Peers[0])
	}
	r.race.Enter(order...)
	timer := time.NewTimer(silence)
	defer timer.Stop()
	for ctx.Err() == nil {
		changed, now := r.Health.nextChange(), time.Now()
		r.probePending(now)
		r.askAll(ctx, now)
		if r.race.Left() == r.race.Answers() || (r.GiveUp != nil && r.GiveUp()) {
			return ErrNobodyLeft
		}
		timer.Reset(Sooner(now, r.probeAt, r.race.Wake(now)).Sub(now))
		select {
		case a := <-r.answers:
			if (a.err == nil || ctx.Err() == nil) && r.take(a) {
				return nil
			}
		case <-timer.C:
		case <-changed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// running is a call under way, with at most one attempt at each peer.
type running[T any] struct {
	Call[T]
	race     Race
	pending  map[int]attempt
	attempts int
	// latest is when the last attempt began, and probeAt when to look at the pending ones.
	latest, probeAt time.Time
	// suspect holds the peers that were suspect when last looked at.
	suspect map[int]bool
	answers chan answer[T]
}

type attempt struct {
	began     time.Time
	patience  time.Duration
	ofSuspect bool
	first     bool
}

type answer[T any] struct {
	peer  int
	value T
	err   error
}

// askAll brings the race up to date with the peers' health, and asks whom it says.
func (r *running[T]) askAll(ctx context.Context, now time.Time) {
	for _, peer := range r.Peers {
		suspect := r.Health.IsSuspect(peer)
		if r.suspect[peer] && !suspect {
			r.race.Revive(peer)
		}
		r.suspect[peer] = suspect
	}
	for peer := range r.pending {
		r.race.CountOn(peer, r.countedUntil(peer))
	}
	for peer, ok := r.race.Next(now); ok; peer, ok = r.race.Next(now) {
		r.pending[peer] = r.newAttempt(peer, now)
		r.race.CountOn(peer, r.countedUntil(peer))
		go func() {
			stack.Grow()
			value, err := r.Ask(ctx, peer)
			r.answers <- answer[T]{peer, value, err}
		}()
	}
}

func (r *running[T]) newAttempt(peer int, now time.Time) attempt {
	if r.attempts > 0 && r.attempts%len(r.Peers) == 0 {
		r.Health.Sort(r.Peers) // for its probe of a suspect, once in each round
	}
	r.attempts++
	r.latest, r.probeAt = now, now.Add(min(r.Health.probeAfter(), rushSilences*silence))
	if r.suspect[peer] {
		// A suspect gets a chance, but holds nobody up. Nor must one that is
		// slow to refuse bring the next attempt sooner than one that is quick.
		return attempt{began: now, patience: max(r.Health.probeAfter(), r.race.Pause(now)), ofSuspect: true}
	}
	// Peers that pass their probes and are late all the same are a sign of load, so add to it more slowly.
	a := attempt{began: now, patience: r.Patience, first: r.attempts == 1}
	for other := range r.pending {
		if r.Health.probe != nil && !r.suspect[other] {
			a.patience += r.Patience
		}
	}
	return a
}

// countedUntil returns how long a pending peer can be counted on, by what is known now.
func (r *running[T]) countedUntil(peer int) time.Time {
	until := r.patientUntil(peer)
	if r.Vouched == nil {
		return until
	}
	return slices.MaxFunc([]time.Time{until, r.Vouched(peer)}, time.Time.Compare)
}

func (r *running[T]) patientUntil(peer int) time.Time {
	a := r.pending[peer]
	switch {
	case a.ofSuspect && r.suspect[peer]:
		return a.began.Add(a.patience)
	case r.suspect[peer]:
		return a.began
	case a.first && r.Reached != nil && !r.Reached(peer):
		return a.began.Add(silence)
	case a.first && r.Haste > 0 && !r.Health.strained():
		return a.began.Add(r.Haste)
	}
	until := a.began.Add(r.Health.Allow(max(a.patience, r.Patience)))
	if r.Urgent {
		quiet := max(r.Health.of(peer).heard.Sub(a.began), 0) + silence
		return a.began.Add(min(quiet, until.Sub(a.began)))
	}
	return until
}

// probePending probes the peers that keep the call waiting: less often, the longer they have.
func (r *running[T]) probePending(now time.Time) {
	if now.Before(r.probeAt) {
		return
	}
	r.probeAt = now.Add(max(min(now.Sub(r.latest)/2, maxStretch*silence), r.Health.probeAfter()))
	for peer := range r.pending {
		if !r.suspect[peer] {
			r.Health.Check(peer)
		}
	}
}

// take passes an answer to the caller, and reports whether the call is done.
func (r *running[T]) take(a answer[T]) (done bool) {
	delete(r.pending, a.peer)
	if a.err == nil {
		r.Health.Heard(a.peer)
	}
	switch r.Weigh(a.peer, a.value, a.err) {
	case Done:
		r.shunOutrun()
		return true
	case Keep:
		r.race.Answered(a.peer)
		r.race.Want = max(r.race.Want, r.race.Answers()+1)
	case Retry:
		r.race.Failed(a.peer, time.Now())
	case Drop:
		r.race.Drop(a.peer)
	}
	return false
}

// shunOutrun shuns the peers that kept a finished call waiting, unless they are
// answering others. They are then only busy, and moving all of this caller's load
// to their neighbours would swamp those in turn.
func (r *running[T]) shunOutrun() {
	for peer := range r.pending {
		late := !time.Now().Before(r.countedUntil(peer))
		if late && !r.suspect[peer] && time.Since(r.Health.of(peer).heard) >= r.Patience {
			r.Health.Shun(peer)
		}
	}
}
