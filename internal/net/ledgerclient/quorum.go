package ledgerclient

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// agreementTimeout bounds the wait for replicas that never answer.
const agreementTimeout = 30 * time.Second

// Agreed asks every replica once, and returns an answer whose key Q of them share,
// or a refusal whose reason Q of them share. Otherwise its error is Unavailable.
// It is for what the log cannot prove, such as an absence or a list. Only what
// goes into the key has been agreed: the rest of the answer is one replica's word.
//
// Fewer than Q will not do. A lying leader can keep all but Q replicas in the past,
// and those then answer honestly and wrongly. Among any Q, one that is honest has
// signed the latest checkpoint.
//
// ask must make its calls through c, with the context that it is given.
func Agreed[T any, K comparable](ctx context.Context, c *Client, ask func(context.Context) (T, error), key func(T) K) (T, error) {
	type reply struct {
		value T
		err   error
	}
	type opinion struct {
		key     K
		refusal api.Reason
	}
	ctx, cancel := context.WithTimeout(ctx, agreementTimeout)
	defer cancel()
	replies := make(chan reply, c.Pool.Len())
	for replica := range c.Pool.Len() {
		go func() {
			value, err := ask(hedge.Pin(ctx, replica))
			replies <- reply{value, err}
		}()
	}
	sharing, most := map[opinion]int{}, 0
	for left := c.Pool.Len(); most+left >= c.quorum; left-- {
		r := <-replies
		o := opinion{refusal: api.ReasonOf(r.err)}
		if r.err == nil {
			o.key = key(r.value)
		} else if o.refusal.Retryable() || o.refusal == api.Reason_REASON_UNSPECIFIED {
			continue
		}
		sharing[o]++
		most = max(most, sharing[o])
		if most == c.quorum {
			return r.value, r.err
		}
	}
	var none T
	return none, api.Refuse(api.Reason_REASON_UNAVAILABLE, "fewer than %d replicas gave the same answer", c.quorum)
}
