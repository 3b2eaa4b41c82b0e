package casting

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorumglass/quorumglass/internal/crypto/signature"
)

const (
	// fullBatch is how many claims are checked without waiting for more. Each then costs a third of what it would alone.
	fullBatch = 128
	// promptChecks is how many requests are checked alone in a second, and at once after a quiet spell.
	promptChecks, promptBurst = 20, 256
)

// signatures checks those of many requests together, once they come often. It is safe for concurrent use.
type signatures struct {
	wait    time.Duration
	prompts *rate.Limiter

	mu   sync.Mutex
	open *claims
}

// claims are one batch.
type claims struct {
	all []signature.Claim
	// done is closed once holds is set.
	done  chan struct{}
	holds []bool
	timer *time.Timer
}

func newSignatures(wait time.Duration) *signatures {
	return &signatures{wait: wait, prompts: rate.NewLimiter(promptChecks, promptBurst)}
}

// whichHold is [signature.WhichHold].
func (s *signatures) whichHold(own []signature.Claim) []bool {
	s.mu.Lock()
	batch := s.open
	if batch == nil && s.prompts.Allow() {
		s.mu.Unlock()
		return signature.WhichHold(own)
	} else if batch == nil {
		batch = &claims{done: make(chan struct{})}
		s.open, batch.timer = batch, time.AfterFunc(s.wait, func() { s.check(batch) })
	}
	from := len(batch.all)
	if batch.all = append(batch.all, own...); len(batch.all) >= fullBatch {
		if s.open = nil; batch.timer.Stop() {
			go s.check(batch)
		}
	}
	s.mu.Unlock()
	<-batch.done
	return batch.holds[from:][:len(own)]
}

func (s *signatures) check(batch *claims) {
	s.mu.Lock()
	if s.open == batch {
		s.open = nil
	}
	s.mu.Unlock()
	batch.holds = signature.WhichHold(batch.all)
	close(batch.done)
}
