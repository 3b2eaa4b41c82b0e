package ledgerclient

// Every call and watch retries by itself, so that a short outage ends for it at
// once. In a long one that is several connections a second from each of thousands
// of operators. So a standing watch takes over the asking, and calls wait for it.

import (
	"context"
	"net/http"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// longOutage is well beyond an election, or a restart of every replica.
const longOutage = 10 * time.Second

// held is the pool behind a gate, which is shut during a long outage.
type held struct{ client *Client }

func (h held) Do(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if over := h.client.outage.Load(); over != nil && !hedge.Pinned(ctx) {
		select {
		case <-*over:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	response, err := h.client.Pool.Do(request)
	if err != nil || response.StatusCode != http.StatusOK {
		h.client.noteFailure()
	}
	if o, watching := ctx.Value(openingKey{}).(*opening); watching && err == nil {
		response.Body = openingBody{response.Body, o}
	}
	return response, err
}

func (c *Client) noteFailure() {
	if c.onOutage != nil && c.Pool.IsSuspect(c.Pool.Order(context.Background())[0]) {
		c.onOutage()
	}
}

// sitOut returns a replica that is serving, once there is one, or hurried holds, or ctx ends. If none
// is at first, it holds back all calls and asks one replica every second or two.
func (c *Client) sitOut(ctx context.Context, hurried func() bool) (server int) {
	back := c.Pool.Back()
	for _, server := range c.Pool.Order(ctx) {
		if c.serves(ctx, server) {
			return server
		}
	}
	over := make(chan struct{})
	c.outage.Store(&over)
	defer close(over)
	defer c.outage.Store(nil)
	for ; ; server = (server + 1) % c.Pool.Len() {
		select {
		case <-ctx.Done():
			return server
		case <-back: // a probe has found one
			return c.Pool.Order(ctx)[0]
		case <-time.After(c.Pool.Backoff(surveyPatience)):
		}
		if hurried() || c.serves(ctx, server) {
			return server
		}
	}
}

// serves uses a probe where it can, since that stays out. A replica that is too swamped to answer
// in time would otherwise never be heard to say so, and would be asked as often as a dead one.
func (c *Client) serves(ctx context.Context, server int) bool {
	if c.Pool.Len() > 1 {
		return c.Pool.Passes(ctx, server)
	}
	ctx, cancel := context.WithTimeout(hedge.Pin(ctx, server), surveyPatience)
	defer cancel()
	status, _, _ := c.status(ctx)
	return Serving(status)
}
