package ledgerclient

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// An answer is one replica's to a write.
type answer struct {
	response *api.SubmitResponse
	err      error
}

// verdict is what answers must have in common to agree.
type verdict struct {
	refusal api.Reason
	job     uint64
}

// SubmitToAll offers a write to every replica, and returns the first answer that k
// of them give. It is for an answer that the log cannot prove, as no refusal can be:
// one replica could otherwise refuse a transfer, and make it once its author has
// signed another. If no k agree, the error is Unavailable.
func (c *Client) SubmitToAll(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer, c.Pool.Len())
	for replica := range c.Pool.Len() {
		go func() {
			response, err := c.Submit(hedge.Pin(ctx, replica), request)
			answers <- answer{response, err}
		}()
	}
	agreeing := map[verdict]int{}
	for range c.Pool.Len() {
		a := <-answers
		v := verdict{api.ReasonOf(a.err), a.response.GetOutcome().GetJob()}
		agreeing[v]++
		if agreeing[v] == c.clock.believes && !v.refusal.Retryable() {
			return a.response, a.err
		}
	}
	return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "fewer than %d replicas agree on what became of the write", c.clock.believes)
}
