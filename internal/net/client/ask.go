package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

const (
	// defaultPatience is how long a gateway has before the next is asked as well.
	defaultPatience = time.Second
	// attemptTimeout is how long a gateway has before its attempt is given up.
	attemptTimeout = 30 * time.Second
	// witnessWait is how long one gateway's word waits for gateways that are down.
	witnessWait = 5 * time.Second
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
	// askAll believes no refusal while some gateway has yet to be asked.
	askAll bool
	// doubt, if set, picks out the answers that carry no proof and so need a
	// second gateway as their witness.
	doubt func(T) bool
	// same, if set, tells whether two doubted answers agree. Otherwise all do.
	same func(a, b T) bool
}

type answer[T any] struct {
	from  int
	value T
	err   error
}

// ask puts a question to one gateway after another until it has an answer to
// believe: one that is proven, or a refusal or unproven answer that two gateways
// give. One gateway's word is taken only if no other can be reached.
func ask[T any](ctx context.Context, c *Client, q question[T]) (T, error) {
	in := &inquiry[T]{question: q, client: c, hopeful: map[int]bool{}}
	for i := range c.gateways {
		in.hopeful[i] = true
	}
	err := hedge.Run(ctx, hedge.Call[T]{
		Peers:    c.health.From(q.first),
		Health:   c.health,
		Patience: cmp.Or(q.patience, defaultPatience) + 2*c.link.estimate(0).RoundTrip,
		Urgent:   q.urgent,
		Ask: func(ctx context.Context, i int) (T, error) {
			ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
			defer cancel()
			return q.put(ctx, c.gateways[i])
		},
		Weigh:  in.weigh,
		GiveUp: in.noWitnessInReach,
	})
	switch {
	case errors.Is(err, hedge.ErrNobodyLeft):
		in.believed = in.withoutWitness()
	case err != nil:
		in.believed.err = interrupted(ctx, in.lastErr)
	}
	return in.believed.value, in.believed.err
}

// An inquiry is one question under way.
type inquiry[T any] struct {
	question[T]
	client *Client
	// hopeful holds the gateways that may yet answer, and whose last attempt did not go unheard.
	hopeful map[int]bool

	unwitnessed      []answer[T]
	unwitnessedSince time.Time
	believed         answer[T]
	lastErr          error
}

// weigh decides whether an answer ends the inquiry.
func (in *inquiry[T]) weigh(from int, value T, err error) hedge.Verdict {
	a, health, reason := answer[T]{from, value, err}, in.client.health, api.ReasonOf(err)
	if err != nil {
		in.lastErr = fmt.Errorf("gateway %s: %w", in.client.gateways[from].url, err)
	}
	in.hopeful[from] = false
	proven := err == nil && (in.doubt == nil || !in.doubt(value))
	switch {
	case errors.Is(err, ErrFalseAnswer):
		health.Shun(from)
		return hedge.Drop
	case unreached(err):
		health.Suspect(from)
		return hedge.Retry
	case reason == api.Reason_REASON_OVERLOADED, reason == api.Reason_REASON_UNAVAILABLE && !in.noRetry:
		in.hopeful[from] = true
		return hedge.Retry
	case proven || (in.witnessed(a) && !in.askAll):
		for _, other := range in.unwitnessed {
			if !in.agree(a, other) {
				health.Shun(other.from)
			}
		}
		in.believed = a
		return hedge.Done
	}
	if len(in.unwitnessed) == 0 {
		in.unwitnessedSince = time.Now()
	}
	in.unwitnessed = append(in.unwitnessed, a)
	return hedge.Drop
}

// noWitnessInReach reports whether an unproven answer has waited long enough for gateways that are down.
func (in *inquiry[T]) noWitnessInReach() bool {
	if len(in.unwitnessed) == 0 || time.Since(in.unwitnessedSince) < witnessWait {
		return false
	}
	for i, hopeful := range in.hopeful {
		if hopeful && !in.client.health.IsSuspect(i) {
			return false
		}
	}
	return true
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
		one, other := in.client.gateways[in.unwitnessed[0].from], in.client.gateways[in.unwitnessed[1].from]
		return answer[T]{err: api.Refuse(api.Reason_REASON_UNAVAILABLE, "gateways %s and %s disagree, and neither has proof", one.url, other.url)}
	}
	// One gateway's final no must not outweigh another's "try again".
	retryable := slices.IndexFunc(in.unwitnessed, func(a answer[T]) bool { return api.ReasonOf(a.err).Retryable() })
	return in.unwitnessed[max(retryable, 0)]
}
