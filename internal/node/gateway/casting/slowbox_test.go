package casting_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
)

// The slow box is needed, and signs only after a gateway would have given up one that hangs.
func TestABoxWhoseSyncsOutlastWBesideADeadOneTakesBallots(t *testing.T) {
	for _, syncTime := range []time.Duration{3500 * time.Millisecond, 6 * time.Second, 9 * time.Second} {
		t.Run(syncTime.String(), func(t *testing.T) {
			slow := disktest.New()
			onSlowDisk := func(node *bubble.Node, c *box.Config) {
				if node.Index == 1 {
					c.Disk, c.Dir = slow, "box"
				}
			}
			run(t, bubble.Config{Shards: 1, Box: onSlowDisk}, func(r *rig) {
				p := r.poll(45 * time.Second)
				r.cast(0, p.ballot(0)).receipt()
				r.Boxes[0].Kill()
				slow.SyncTime.Store(int64(syncTime))
				defer slow.SyncTime.Store(0)
				ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
				defer cancel()
				var voters sync.WaitGroup
				for voter := range uint32(12) {
					ballot := p.ballot(1 + voter)
					voters.Go(func() {
						if _, err := voting.New(r.Client).Cast(ctx, ballot); err != nil {
							r.t.Errorf("voter %d: %v", 1+voter, err)
						}
					})
					time.Sleep(700 * time.Millisecond)
				}
				voters.Wait()
				if job := r.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE); job.Stage != api.Stage_STAGE_COMPLETE {
					r.t.Errorf("the poll failed as %v", job.Final.GetFailure())
				}
			})
		})
	}
}
