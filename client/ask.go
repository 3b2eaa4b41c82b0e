package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

const (
	// defaultPatience is how long a gateway has before the next is asked as well.
	defaultPatience = time.Second
	// urgentSilence is how long a gateway may answer nobody before an urgent
	// question goes to the next as well, and any other has it probed. One that is
	// only busy keeps answering.
	urgentSilence = 200 * time.Millisecond
	// attemptTimeout is how long a gateway has before its attempt is given up.
	attemptTimeout = 30 * time.Second
	// maxAttempts bounds the attempts under way at once for one question, so
	// that a slow network is not made slower by being asked ever more often.
	maxAttempts = 3
	// witnessWait is how long one gateway's word waits for gateways that are down.
	witnessWait = 5 * time.Second
	// shunPeriod is how long a gateway that let us down is asked last.
	shunPeriod = 5 * time.Second

	minBackoff = 20 * time.Millisecond
	maxBackoff = time.Second
)

// ErrFalseAnswer means that every gateway gave an answer that failed its check.
// Either they all lie, or the genesis file is that of another network.
var ErrFalseAnswer = errors.New("false answer")

// falseAnswer marks an error as a gateway's fault. A nil error stays nil, and a
// fork stays the replicas' fault.
func falseAnswer(err error) error {
	if err == nil || errors.Is(err, ErrFork) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrFalseAnswer, err)
}

// A question can be put to any gateway, any number of times.
type question[T any] struct {
	// put asks one gateway, and marks an answer that fails its check with falseAnswer.
	put func(context.Context, *gateway) (T, error)
	// first picks the gateway that is asked first, modulo their number.
	first uint64
	// patience, if set, replaces defaultPatience.
	patience time.Duration
	// urgent cuts patience short for a gateway that has fallen silent.
	urgent bool
	// noRetry takes a gateway's own Unavailable for a refusal like any other.
	noRetry bool
	// doubt, if set, picks out the answers that carry no proof and so need a
	// second gateway as their witness.
	doubt func(T) bool
	// same, if set, tells whether two doubted answers agree. Otherwise all do.
	same func(a, b T) bool
}

type answer[T any] struct {
	from  *gateway
	value T
	err   error
}

// ask puts a question to one gateway after another until it has an answer to
// believe: one that is proven, or a refusal or unproven answer that two gateways
// give. One gateway's word is taken only if no other can be reached.
func ask[T any](ctx context.Context, c *Client, q question[T]) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	q.patience = cmp.Or(q.patience, defaultPatience)
	in := &inquiry[T]{
		question:    q,
		queue:       c.order(q.first),
		answers:     make(chan answer[T], maxAttempts),
		unreachable: map[*gateway]bool{},
	}
	final := in.run(ctx)
	return final.value, final.err
}

// An inquiry is one question under way.
type inquiry[T any] struct {
	question[T]
	queue   []*gateway // yet to be asked, or to be asked again
	pending []*gateway // being asked, the longest first
	answers chan answer[T]
	// unreachable holds the gateways whose last attempt got no reply at all.
	unreachable map[*gateway]bool

	unwitnessed []answer[T]
	lastErr     error
	backoff     time.Duration
}

func (in *inquiry[T]) run(ctx context.Context) answer[T] {
	next := time.NewTimer(in.patience)
	defer next.Stop()
	var witnessDue <-chan time.Time
	var overdue bool
	checkSilence := time.Tick(urgentSilence)
	var vanished <-chan struct{}
	in.askNext(ctx)
	for len(in.queue)+len(in.pending) > 0 && !(overdue && in.restUnreachable()) {
		select {
		case <-next.C:
			in.askNext(ctx)
			next.Reset(in.patience)
		case <-checkSilence:
			if len(in.pending) == 0 {
				continue
			}
			latest := in.pending[len(in.pending)-1]
			if vanished = latest.vanished(); latest.silent() && (in.urgent || vanished == nil) {
				in.askNext(ctx)
			}
		case <-vanished:
			vanished = nil
			in.askNext(ctx)
		case a := <-in.answers:
			if ctx.Err() != nil && a.err != nil {
				return answer[T]{err: interrupted(ctx, in.lastErr)} // the error may be of our own making
			}
			believed, pause := in.weigh(a)
			if believed {
				return a
			}
			if witnessDue == nil && len(in.unwitnessed) > 0 {
				witnessDue = time.After(witnessWait)
			}
			next.Reset(pause)
		case <-witnessDue:
			overdue = true
		case <-ctx.Done():
			return answer[T]{err: interrupted(ctx, in.lastErr)}
		}
	}
	return in.withoutWitness()
}

func (in *inquiry[T]) restUnreachable() bool {
	return !slices.ContainsFunc(slices.Concat(in.queue, in.pending), func(g *gateway) bool { return !in.unreachable[g] && !g.gone() })
}

func (in *inquiry[T]) askNext(ctx context.Context) {
	if len(in.queue) == 0 || len(in.pending) == maxAttempts {
		return
	}
	g := in.queue[0]
	in.queue, in.pending = in.queue[1:], append(in.pending, g)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		value, err := in.put(ctx, g)
		if err == nil {
			g.heardAt.Store(new(time.Now()))
		}
		in.answers <- answer[T]{g, value, err}
	}()
}

// weigh decides whether an answer ends the inquiry and, if not, how long to
// pause before the next gateway is asked.
func (in *inquiry[T]) weigh(a answer[T]) (believed bool, pause time.Duration) {
	place := slices.Index(in.pending, a.from)
	overtaken := slices.Clone(in.pending[:place])
	in.pending = slices.Delete(in.pending, place, place+1)
	if a.err != nil {
		in.lastErr = fmt.Errorf("gateway %s: %w", a.from.url, a.err)
	}
	reason := api.ReasonOf(a.err)
	in.unreachable[a.from] = unreached(a.err)

	switch {
	case errors.Is(a.err, ErrFalseAnswer):
		a.from.shun()
		return false, 0
	case in.unreachable[a.from]:
		a.from.shun()
		return false, in.retry(a.from)
	case reason == api.Reason_REASON_OVERLOADED && len(overtaken) > 0:
		// An earlier gateway is still at work, and asking ever more of them is the overload.
		return false, max(in.retry(a.from), in.patience)
	case reason.Retryable() && !(in.noRetry && reason == api.Reason_REASON_UNAVAILABLE):
		return false, in.retry(a.from)
	case a.err == nil && (in.doubt == nil || !in.doubt(a.value)), in.witnessed(a):
		a.from.believedAt.Store(new(time.Now()))
		for _, g := range overtaken {
			g.overtake(in.patience)
		}
		for _, other := range in.unwitnessed {
			if !in.agree(a, other) {
				other.from.shun()
			}
		}
		return true, 0
	default:
		in.unwitnessed = append(in.unwitnessed, a)
		return false, 0
	}
}

// retry puts a gateway back in the queue. The pause is zero the first time.
func (in *inquiry[T]) retry(g *gateway) (pause time.Duration) {
	in.queue = append(in.queue, g)
	pause = in.backoff/2 + rand.N(in.backoff/2+1)
	in.backoff = min(max(2*in.backoff, minBackoff), maxBackoff)
	return pause
}

func (in *inquiry[T]) witnessed(a answer[T]) bool {
	return slices.ContainsFunc(in.unwitnessed, func(other answer[T]) bool { return in.agree(a, other) })
}

func (in *inquiry[T]) agree(a, b answer[T]) bool {
	if a.err == nil && b.err == nil {
		return in.same == nil || in.same(a.value, b.value)
	}
	return a.err != nil && b.err != nil && api.ReasonOf(a.err) == api.ReasonOf(b.err)
}

// withoutWitness is the answer when no gateway is left to ask. Refusals that
// differ only in their reasons still agree that the answer is no.
func (in *inquiry[T]) withoutWitness() answer[T] {
	switch {
	case len(in.unwitnessed) == 0:
		return answer[T]{err: in.lastErr}
	case len(in.unwitnessed) > 1 && slices.ContainsFunc(in.unwitnessed, func(a answer[T]) bool { return a.err == nil }):
		return answer[T]{err: api.Refuse(api.Reason_REASON_UNAVAILABLE,
			"gateways %s and %s disagree, and neither has proof", in.unwitnessed[0].from.url, in.unwitnessed[1].from.url)}
	}
	// One gateway's final no must not outweigh another's "try again".
	retryable := slices.IndexFunc(in.unwitnessed, func(a answer[T]) bool { return api.ReasonOf(a.err).Retryable() })
	return in.unwitnessed[max(retryable, 0)]
}
