package hedge

import (
	"context"
	"io"
	"sync"

	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

type copiesKey struct{}

// LimitCopies keeps calls with the returned context from asking a further server while so many are
// being sent a large body, or have had it and not answered. Copies share the caller's link, so on a slow
// one each makes the rest later, and that looks like more servers that have failed. Such a body is sent
// only when its server asks for it, so one that was dead or paused before the call does not count.
func LimitCopies(ctx context.Context, most int) context.Context {
	return context.WithValue(ctx, copiesKey{}, most)
}

// copies counts those of one call's body.
type copies struct {
	most int // zero for no limit

	mu    sync.Mutex
	count int
	fewer chan struct{} // closed and replaced when the count falls
}

func newCopies(ctx context.Context, size int) *copies {
	most, limited := ctx.Value(copiesKey{}).(int)
	if !limited || size <= rpc.LargeBody {
		return new(copies)
	}
	return &copies{most: most, fewer: make(chan struct{})}
}

// admit returns an attempt's copy, once there is room for one. It is to be ended if the attempt fails.
func (c *copies) admit(ctx context.Context) (*oneCopy, error) {
	for {
		c.mu.Lock()
		room, fewer := c.most == 0 || c.count < c.most, c.fewer
		c.mu.Unlock()
		if room {
			return &oneCopy{of: c}, nil
		}
		select {
		case <-fewer:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// A oneCopy counts from the first read of its body. The transport may still read that after its end.
type oneCopy struct {
	of           *copies
	begun, ended bool
}

func (o *oneCopy) track(body io.Reader) io.Reader {
	if o.of.most == 0 {
		return body
	}
	return trackedBody{body, o}
}

func (o *oneCopy) begin() {
	o.of.mu.Lock()
	defer o.of.mu.Unlock()
	if !o.begun && !o.ended {
		o.begun = true
		o.of.count++
	}
}

func (o *oneCopy) end() {
	o.of.mu.Lock()
	defer o.of.mu.Unlock()
	o.ended = true
	if o.begun {
		o.of.count--
		close(o.of.fewer)
		o.of.fewer = make(chan struct{})
	}
}

type trackedBody struct {
	io.Reader
	copy *oneCopy
}

func (b trackedBody) Read(p []byte) (int, error) {
	b.copy.begin()
	return b.Reader.Read(p)
}
