package casting_test

import (
	"context"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
)

// The slow box is needed, and would sign half a second after the gateway gives it up.
func TestBugABoxWhoseSyncsOutlastWBesideADeadOneTakesNoBallot(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	slow := disktest.New()
	onSlowDisk := func(node *bubble.Node, c *box.Config) {
		if node.Index == 1 {
			c.Disk, c.Dir = slow, "box"
		}
	}
	run(t, bubble.Config{Shards: 1, Box: onSlowDisk}, func(r *rig) {
		p := r.poll(2 * time.Minute)
		r.cast(0, p.ballot(0)).receipt()
		r.Boxes[0].Kill()
		slow.SyncTime.Store(int64(3500 * time.Millisecond))
		ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
		defer cancel()
		if _, err := voting.New(r.Client).Cast(ctx, p.ballot(1)); err != nil {
			r.t.Error(err)
		}
	})
}
