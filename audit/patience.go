package audit

import (
	"context"
	"sync"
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

// A series is many parts of one kind, such as ballots, which gateways may hold back while they answer all else.
// Once several have been waited for and no byte of any has come, no more are.
type series struct {
	mu        sync.Mutex
	lastBytes time.Time
	// missing counts the parts that are under way, and lapsed those that have timed out since lastBytes.
	missing, lapsed int
	isHeldBack      bool
}

func (s *series) within(p *patience) limiter {
	return func(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
		return s.limit(ctx, p, timeout)
	}
}

func (s *series) limit(ctx context.Context, p *patience, timeout time.Duration) (context.Context, context.CancelFunc) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isHeldBack {
		return context.WithTimeout(ctx, 0)
	}
	s.missing++
	part, cancel := p.limit(ctx, timeout)
	return client.WithProgress(part, s.noteBytes), func() {
		cancel()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.missing--
		if context.Cause(part) == context.DeadlineExceeded && time.Since(s.lastBytes) > timeout/2 {
			s.lapsed++
			s.isHeldBack = s.missing+s.lapsed > 1
		}
	}
}

func (s *series) noteBytes() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastBytes, s.lapsed = time.Now(), 0
}

// A limiter is the limit of a patience or a series.
type limiter func(context.Context, time.Duration) (context.Context, context.CancelFunc)
