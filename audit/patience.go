package audit

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/client"
)

// A patience gives each part of a poll its own time, so that one which cannot be had costs no others.
// But gateways that have fallen silent would then cost that time again for each of thousands of parts.
// So while a part is late they are asked for something that they have given before. If neither comes, no more is waited for.
type patience struct {
	probe func(context.Context) error
	spent atomic.Bool
}

// limit is [client.WithStallTimeout] for one part.
func (p *patience) limit(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if p.spent.Load() {
		return context.WithTimeout(ctx, 0)
	}
	ctx, end := context.WithCancel(ctx)
	part, cancel := client.WithStallTimeout(ctx, timeout)
	var unanswered atomic.Bool
	probing := time.AfterFunc(timeout/2, func() {
		unanswered.Store(true)
		unanswered.Store(p.probe(ctx) != nil) // not with part, for which its bytes would pass as progress
	})
	return part, func() {
		if probing.Stop(); unanswered.Load() && context.Cause(part) == context.DeadlineExceeded {
			p.spent.Store(true)
		}
		cancel()
		end()
	}
}
