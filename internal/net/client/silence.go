package client

import (
	"context"
	"sync/atomic"
	"time"
)

// silenceMemory spares the steps of one task a wait each for the same gateway.
const silenceMemory = 30 * time.Second

// A silence says when a gateway was last found to hang. A late probe does not show that, since it may only be slow.
type silence struct{ at atomic.Pointer[time.Time] }

func (s *silence) note()   { s.at.Store(new(time.Now())) }
func (s *silence) forget() { s.at.Store(nil) }

func (s *silence) isKnown() bool {
	at := s.at.Load()
	return at != nil && time.Since(*at) < silenceMemory
}

// witnessLimit is witnessWait, but leaves half of a caller's time for what follows.
func witnessLimit(ctx context.Context) time.Duration {
	limit := WitnessWait
	if deadline, ok := ctx.Deadline(); ok {
		limit = min(limit, time.Until(deadline)/2)
	}
	for f := flowOf(ctx); f != nil; f = f.outer {
		if f.stall != 0 {
			limit = min(limit, f.stall/2)
		}
	}
	return limit
}
