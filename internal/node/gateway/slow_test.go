package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/gateway/line"
)

// A full batch takes 42 s through a link of 400 kbit/s, and may have others ahead of it.
func TestBugABatchOnASlowLinkIsSentAgainForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gateway{ctx: t.Context(), lines: line.New(line.Config{Capacity: 64, Workers: 1})}
		now := time.Now()
		g.lines.Open(now, line.Poll{ID: 1, Members: 3, Threshold: 2, Closes: now.Add(time.Hour), SealsBy: now.Add(2 * time.Hour), MaxWeight: 1}, nil)
		g.lines.Admit(now, 1, g.lines.Arrive(now, 1), &line.Ballot{Weight: 1})
		batch := g.lines.Actions()[0].(line.Prepare).Batch
		batch.Tag = &work{wanted: context.Background()}
		g.lines.Prepared(now, batch, []error{nil})

		call, cancel := g.callToMember(batch)
		defer cancel()
		time.Sleep(3 * time.Minute)
		if call.Err() != nil {
			t.Fatal("the call was given up, and the batch needs it")
		}
		g.mu.Lock()
		g.lines.Signed(time.Now(), batch, 2, nil)
		g.lines.Signed(time.Now(), batch, 3, nil)
		g.mu.Unlock()
		time.Sleep(time.Second)
		if call.Err() == nil {
			t.Error("the batch has its signatures, and a silent member's call still keeps its ballots in memory")
		}
	})
}
