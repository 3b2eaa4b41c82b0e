package ledger

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// Operators erase what a reset has lost, and organisers keep lost polls' passes out of new ones, only if replicas tell
// them of it. One that took no part, or whose keys folder is from an older copy, has no note of it. So it takes that from its peers.

const (
	// A note on resetTopic is the time of the last reset, in nanoseconds since 1970.
	resetTopic = "reset"
	// A replica that has been replaced can be ready in a third of a second, and its keeper then stops the next.
	tellResetEvery = 50 * time.Millisecond
)

// longAgo stands for a reset of which only a few peers have told. It answers a client, which asks whether there
// has ever been one and believes any one replica. It is too old to make an operator erase, or a gateway stop.
var longAgo = time.Unix(1, 0).UTC()

type lastReset struct {
	mu sync.Mutex
	// at is zero if there has been none.
	at    time.Time
	heard [core.MaxMembers]time.Time
}

func (r *lastReset) within(ms int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return ms > 0 && !r.at.IsZero() && time.Since(r.at).Milliseconds() <= ms
}

func (r *lastReset) hear(from int, data []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(data) == 8 {
		r.heard[from] = time.Unix(0, int64(binary.BigEndian.Uint64(data))).UTC()
	}
}

// learn moves on to the latest time that k peers have reached, since one of those is honest.
func (r *lastReset) learn(k int) (at time.Time, isNew bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	heard := slices.SortedFunc(slices.Values(r.heard[:]), time.Time.Compare)
	if r.at.IsZero() && !heard[len(heard)-1].IsZero() {
		r.at, isNew = longAgo, true
	}
	if vouched := heard[len(heard)-k]; vouched.After(r.at) && vouched.Before(time.Now()) {
		r.at, isNew = vouched, true
	}
	return r.at, isNew
}

func (n *node) shareLastReset(ctx context.Context) {
	k := max(n.genesis.Attesters(), 1)
	for sleep.For(ctx, tellResetEvery) == nil {
		at, isNew := n.lastReset.learn(k)
		if at.IsZero() {
			continue
		}
		n.replica.Tell(resetTopic, binary.BigEndian.AppendUint64(nil, uint64(at.UnixNano())))
		if !isNew {
			continue
		}
		// If this fails, it is learnt again at the next start.
		if err := writeNote(n.withdrawing.keysDir, lastResetFile, at); err != nil {
			n.log.Warn("could not note that the network has been reset", "error", err)
		}
	}
}
