package carrier_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// The dealing is sound, so every box gives it a turn. But its write would live too long for the ledger to take it.
func TestAMemberWhoseWorkTheLedgerRefusesKeepsNoOtherOut(t *testing.T) {
	for name, locked := range map[string]bool{"in a plain poll": false, "in a locked poll": true} {
		t.Run(name, func(t *testing.T) {
			withNetwork(t, 3, func(t *testing.T, n *network) {
				for _, operator := range n.Operators {
					operator.Kill()
				}
				spec := n.Spec(time.Hour)
				if spec.KeygenWindowMs = (20 * time.Second).Milliseconds(); locked {
					spec.LockKey = organising.AskForLock(true)
				}
				id := must(organising.New(n.Client).Request(n.Context(), n.Treasury, spec))
				job, identity := n.AwaitStage(id, api.Stage_STAGE_KEYGEN), must(n.Operators[0].Identity())
				dealing := n.deal(job, n.Operators[0])
				write := &api.Write{Action: must(records.DecodeWrite(dealing.Write, n.Genesis.ID())).Action}
				dealing.Write = must(records.SignWrite(identity, n.Genesis.ID(), time.Now().Add(2*records.MaxLifetime), write))

				var pressing sync.WaitGroup
				defer pressing.Wait()
				ctx, stop := context.WithCancel(n.Context())
				defer stop()
				shard := n.shardAs(identity)
				for i := range uint32(30) {
					pressing.Go(func() {
						for sleep.For(ctx, 10*ms) == nil {
							shard.Carry(ctx, boxclient.Delivery{Job: id, Write: dealing.Write, Attachment: dealing.Attachment, First: i%3 + 1})
						}
					})
				}
				time.Sleep(time.Second)
				n.Operators[1].Start()
				n.Operators[2].Start()
				started := time.Now()
				// A member must be live for five seconds.
				if job := n.AwaitStage(id, api.Stage_STAGE_VOTING); job.Keyed == nil || time.Since(started) > 5*time.Second {
					t.Errorf("after %v the poll is at %v, with the end %v", time.Since(started), job.Stage, job.Final)
				}
			})
		})
	}
}
