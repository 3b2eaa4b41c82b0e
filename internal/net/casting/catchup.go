package casting

// The timer must cost nobody their vote. So in the last 30 s, one whom it has held back makes up for it: by
// the close they have tried every gateway that they could have without it. journal/review-of-crowds.md has the cost.

import (
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

const (
	// catchUpGap takes a voter to the most gateways that a poll can have within those 30 s.
	catchUpGap = 400 * time.Millisecond
	// quickUploads is how many a voter sends before the wait for a receipt is at its longest.
	quickUploads = 3
)

// catchUpAt is when such a voter tries one more gateway, however the others are doing, or zero.
func (p *Policy) catchUpAt(now time.Time) time.Time {
	if !p.heldBack || !p.hurried || len(p.untried) == 0 || !now.Before(p.nearAt.Add(intake.V+p.ahead)) {
		return time.Time{}
	}
	return p.triedAt.Add(max(catchUpGap, p.pacedAt.Add(p.spacing(now)).Sub(p.triedAt)))
}

func (p *Policy) isOverdue(now time.Time) bool {
	return hasCome(p.catchUpAt(now), now) || hasCome(p.sweepAt(now), now)
}

// receiptWait is how long an upload that leaves now is given. A gateway with room awaits
// a voter for only V after the close, so those before it that swallow ballots must be passed quickly too.
func (p *Policy) receiptWait(now time.Time) time.Duration {
	sentTo := 0
	for _, g := range p.gateways {
		sentTo += min(g.uploads, 1)
	}
	if p.heldBack && p.hurried && time.Duration(sentTo-quickUploads)*longestWait < now.Sub(p.beganAt) {
		return leastWait
	}
	return p.sweptWait(now, sentTo)
}
