package ledgerclient

import (
	"context"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

const (
	// agreementTimeout bounds the wait for replicas that never answer.
	agreementTimeout = 30 * time.Second
	// askAgainAfter is the first of the pauses, which double, before replicas are asked again.
	askAgainAfter = 250 * time.Millisecond
)

// Agreed asks every replica, and returns an answer whose key Q of them share,
// or a refusal whose reason Q of them share. Otherwise its error is Unavailable.
// It is for what the log cannot prove, such as an absence or a list. Only what
// goes into the key has been agreed: the rest of the answer is one replica's word.
//
// Fewer than Q will not do. A lying leader can keep all but Q replicas in the past,
// and those then answer honestly and wrongly. Among any Q, one that is honest has
// signed the latest checkpoint.
//
// An election, or a write between two replicas' reads, can leave the outcome to a replica
// that is paused. While that one is waited for, those that have answered are asked again.
//
// ask must make its calls through c, with the context that it is given.
func Agreed[T any, K comparable](ctx context.Context, c *Client, ask func(context.Context) (T, error), key func(T) K) (T, error) {
	value, _, err := agreedOnAny(ctx, c, ask, func(value T) []K { return []K{key(value)} })
	return value, err
}

// agreedOnAny is [Agreed] for answers that have several keys. It also returns the one that Q share.
func agreedOnAny[T any, K comparable](ctx context.Context, c *Client, ask func(context.Context) (T, error), keys func(T) []K) (none T, noKey K, _ error) {
	type reply struct {
		replica int
		value   T
		err     error
	}
	ctx, cancel := hedge.WhileMoving(ctx, agreementTimeout)
	defer cancel()
	replies := make(chan reply, c.Pool.Len())
	askEach := func(replicas []int) {
		for _, replica := range replicas {
			go func() {
				value, err := ask(hedge.Pin(ctx, replica))
				replies <- reply{replica, value, err}
			}()
		}
	}
	askEach(c.Pool.From(0))
	heard, pause := newOpinions[K](), askAgainAfter
	var again <-chan time.Time
	for heard.most+c.Pool.Len()-len(heard.answered) >= c.quorum {
		select {
		case <-again:
			askEach(heard.idle)
			heard.idle, again, pause = nil, nil, 2*pause
		case r := <-replies:
			said := []K{noKey}
			if r.err == nil {
				said = keys(r.value)
			}
			for _, key := range said {
				if heard.add(r.replica, opinion[K]{key, api.ReasonOf(r.err)}, r.err); heard.most == c.quorum {
					return r.value, key, r.err
				}
			}
			heard.answered[r.replica], heard.idle = true, append(heard.idle, r.replica)
			if again == nil && len(heard.answered) >= c.quorum {
				again = time.After(pause)
			}
		}
	}
	return none, noKey, api.Refuse(api.Reason_REASON_UNAVAILABLE, "fewer than %d replicas gave the same answer", c.quorum)
}

// An opinion is the key of an answer, or the reason for a refusal.
type opinion[K comparable] struct {
	key     K
	refusal api.Reason
}

// opinions is what the replicas have said to one question.
type opinions[K comparable] struct {
	holders map[opinion[K]][]int
	// most is the number of replicas that share the commonest one.
	most     int
	answered map[int]bool
	// idle has the replicas that have answered since they were last asked.
	idle []int
}

func newOpinions[K comparable]() *opinions[K] {
	return &opinions[K]{holders: map[opinion[K]][]int{}, answered: map[int]bool{}}
}

// add takes a replica's reply. An error that may pass is no opinion.
func (all *opinions[K]) add(replica int, o opinion[K], err error) {
	mayPass := err != nil && (o.refusal.Retryable() || o.refusal == api.Reason_REASON_UNSPECIFIED)
	if mayPass || slices.Contains(all.holders[o], replica) {
		return
	}
	all.holders[o] = append(all.holders[o], replica)
	all.most = max(all.most, len(all.holders[o]))
}
