package carrier

import (
	"sync"
	"time"
)

const (
	// A box has so long to sign before another may be asked too, beside twice what the checks took here.
	sharePatience, dealingPatience = 250 * time.Millisecond, time.Second
	// lookAgain is how often a batch that may not ask another box sees whether it now may.
	lookAgain = 50 * time.Millisecond
	// aliveFor is how long an answer, or a stride of an upload, outweighs a failed probe.
	aliveFor = time.Second
)

// patience decides when one lane's batches stop waiting for a box. It has no I/O or clock.
//
// A box that is late is slow, or else all are busy, and then each copy makes it worse. So only one batch at
// a time, the scout, asks a further box. The others follow if that one turns out to be much quicker.
type patience struct {
	mu    sync.Mutex
	scout *attempt
	// These are by box: when it last answered, and when it was last outrun.
	heard, outrun [32]time.Time
}

// An attempt is one batch's calls. The lock of its patience guards it.
type attempt struct {
	allowed time.Duration
	// These are by box. asked is zero unless its answer is awaited, and moved is the last stride of the upload.
	asked, moved [32]time.Time
}

func newAttempt(batch []*parcel) *attempt {
	allowed, checking := sharePatience, time.Duration(0)
	if isDealings(batch) {
		allowed = dealingPatience
	}
	for _, p := range batch {
		checking = max(checking, p.checking)
	}
	return &attempt{allowed: min(allowed+2*checking, longestSilence/4)}
}

func (p *patience) ask(a *attempt, box int, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	a.asked[box] = now
}

func (p *patience) move(a *attempt, box int, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	a.moved[box] = now
}

// answer returns the boxes that this one has outrun with its word: it took less than half of the time that they have had.
func (p *patience) answer(a *attempt, box int, signed bool, now time.Time) (outrun []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	took := now.Sub(a.asked[box])
	if a.asked[box] = (time.Time{}); !signed {
		return nil
	}
	p.heard[box] = now
	for other, asked := range a.asked {
		if had := now.Sub(asked); !asked.IsZero() && had-took >= a.allowed && had >= 2*took {
			p.outrun[other], outrun = now, append(outrun, other)
		}
	}
	return outrun
}

// until returns how long a box is counted on. It may make the attempt the scout.
func (p *patience) until(a *attempt, box int, suspect bool, now time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	asked := a.asked[box]
	switch {
	case asked.IsZero(): // its call is only just starting
		return now.Add(lookAgain)
	case now.Sub(a.moved[box]) < aliveFor && now.Sub(asked) < longestCarry: // a second copy would share the link, but it may be lying
		return now.Add(lookAgain)
	case suspect && now.Sub(p.heard[box]) >= aliveFor:
		return asked
	case now.Before(asked.Add(a.allowed)):
		return asked.Add(a.allowed)
	case p.outrun[box].After(asked):
		return asked
	case p.scout == nil || p.scout == a:
		p.scout = a
		return asked
	}
	return now.Add(lookAgain)
}

// seemsDead reports whether a box has failed a probe, and has shown no life in a fair time.
func (p *patience) seemsDead(a *attempt, box int, suspect bool, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	waited := !a.asked[box].IsZero() && now.Sub(a.asked[box]) >= 2*sharePatience
	return suspect && waited && now.Sub(a.moved[box]) >= aliveFor && now.Sub(p.heard[box]) >= aliveFor
}

// end must be called for each attempt.
func (p *patience) end(a *attempt) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.scout == a {
		p.scout = nil
	}
}
