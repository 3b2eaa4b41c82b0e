package bundler

import (
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

const (
	// leastWindow keeps stores large enough to be cheap, however slow the shard.
	leastWindow = intake.MaxRows / 4
	// mostStores are under way at once. When boxes are slow, stores thus grow and do not multiply.
	mostStores = 32
)

// A window bounds a shard's ballots between the queue and the ledger's first answer, to as many as pass in a
// target time. Any more would only wait, until their voters sent them through other gateways too.
type window struct {
	most   int
	target time.Duration

	mu                    sync.Mutex
	size, ballots, stores int
	// allowed is the most that the link can bear.
	allowed int
}

func newWindow(most int, target time.Duration) *window {
	return &window{most: most, allowed: most, target: target, size: min(most, intake.MaxRows)}
}

// spare returns how many ballots the next store may have: at most half, so that boxes work while answers travel.
func (w *window) spare() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	size := min(w.size, w.allowed)
	// A sliver is not worth a store, and a full window would break up into ever more of them.
	if spare := min(size-w.ballots, size/2, intake.MaxRows); w.stores < mostStores && spare >= min(size/4, leastWindow) {
		return spare
	}
	return 0
}

func (w *window) allow(ballots int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.allowed = ballots
}

// enter counts a store. It returns what to call, once, with the time that it took.
func (w *window) enter(ballots int) (leave func(took time.Duration)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ballots, w.stores = w.ballots+ballots, w.stores+1
	// That a few ballots are quick says nothing of many.
	tested := w.ballots >= w.size/2
	return func(took time.Duration) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.ballots, w.stores = w.ballots-ballots, w.stores-1
		if took > w.target {
			w.size = max(w.size-(ballots+1)/2, leastWindow)
		} else if tested {
			w.size += int(time.Duration(ballots) * (w.target - took) / w.target)
		}
		w.size = min(w.size, w.most)
	}
}
