package replica

import "context"

// A spell is a time in which something holds. The zero value is ready.
type spell struct {
	ctx context.Context
	end context.CancelFunc
}

// while returns a context that has ended if it does not hold, and otherwise ends at the first call that says so.
func (s *spell) while(parent context.Context, holds bool) context.Context {
	if s.ctx == nil || (holds && s.ctx.Err() != nil) {
		s.ctx, s.end = context.WithCancel(parent)
	}
	if !holds {
		s.end()
	}
	return s.ctx
}
