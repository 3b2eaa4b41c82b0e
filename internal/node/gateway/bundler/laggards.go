package bundler

// A store ends with the slowest of its boxes. If all were asked in turn, one on a busy machine would set its whole shard's pace.

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// laggingFor is how long a box that has lagged is asked last. It is short, so that the box still gets as much as it can do in time.
const laggingFor = intake.W

// laggards are the boxes of a shard that have lately taken over twice as long for a store as another did.
// They stay ahead of any that has failed. A liar who answers at once can only have all the rest take turns, as they would anyway.
type laggards struct {
	// slack is the least lead that counts.
	slack time.Duration

	mu    sync.Mutex
	until map[int]time.Time
}

func newLaggards(slack time.Duration) *laggards {
	return &laggards{slack: slack, until: map[int]time.Time{}}
}

// last returns some boxes with the laggards moved to the end, the latest to have lagged last of all.
func (l *laggards) last(boxes []int, now time.Time) []int {
	l.mu.Lock()
	defer l.mu.Unlock()
	left := func(box int) time.Duration { return max(l.until[box].Sub(now), 0) }
	return slices.SortedStableFunc(slices.Values(boxes), func(a, b int) int { return cmp.Compare(left(a), left(b)) })
}

// compare returns what to call as each copy of one store ends, whether it was signed for, refused or overtaken.
func (l *laggards) compare() (ended func(box int, asked, now time.Time, signed bool)) {
	var quickest time.Duration
	return func(box int, asked, now time.Time, signed bool) {
		l.mu.Lock()
		defer l.mu.Unlock()
		switch took := now.Sub(asked); {
		case quickest == 0 && signed:
			quickest = max(took, time.Nanosecond)
		case quickest > 0 && took > quickest+max(l.slack, quickest):
			l.until[box] = now.Add(laggingFor)
		}
	}
}
