package gateway

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
)

// After an outage, one copy spoiled a batch and another its second attempt. The third was too late.
func TestCopiesSpoilOnlyOneAttemptNearTheClose(t *testing.T) {
	const ballots, attemptTakes = 17, 600 * time.Millisecond
	for _, test := range []struct {
		closesIn time.Duration
		spoiled  int32
	}{{time.Minute, 2}, {5 * attemptTakes / 2, 1}} {
		synctest.Test(t, func(t *testing.T) {
			l := &lane{gateway: &gateway{ledger: new(ledgerclient.Client)}, closes: time.Now().Add(test.closesIn)}
			var spoiled, counted atomic.Int32
			l.persist(make([]*entry, ballots), func(batch []*entry) []*entry {
				if time.Sleep(attemptTakes); l.remaining() < 0 {
					return nil
				}
				counted.Add(1) // the lone ballot, or the copy that spoils the batch
				if len(batch) > 1 {
					spoiled.Add(1)
				}
				return batch[1:]
			})
			if counted.Load() != ballots || spoiled.Load() != test.spoiled {
				t.Errorf("%v before the close, %d of %d ballots were counted, after %d spoiled batches",
					test.closesIn, counted.Load(), ballots, spoiled.Load())
			}
		})
	}
}
