package bubble_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
	"github.com/quorumglass/quorumglass/internal/node/ledger"
)

// A follower's disk stands still for 3 s, which is too short to count as a hang. Its keepalives go on meanwhile.
func TestAReplicaThatFallsBehindSendsMembersWatchesOnOnlyInAShortWindow(t *testing.T) {
	for window, isSentOn := range map[time.Duration]bool{5 * time.Second: true, time.Minute: false} {
		t.Run(window.String(), func(t *testing.T) {
			var stopped atomic.Pointer[bubble.Node]
			config := bubble.Config{Replicas: 3, Replica: func(node *bubble.Node, cfg *ledger.Config) {
				cfg.Disk = disktest.Ailing(vfs.Default, func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileSyncData && stopped.CompareAndSwap(node, nil) {
						time.Sleep(3 * time.Second)
					}
					return nil
				})
			}}
			bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
				for _, operator := range n.Operators {
					operator.Kill()
				}
				spec := n.Spec(time.Hour)
				spec.KeygenWindowMs = window.Milliseconds()
				job := n.AwaitStage(must(organising.New(n.Client).Request(n.Context(), n.Treasury, spec)), api.Stage_STAGE_KEYGEN)
				follower := n.Replicas[int(must(n.Ledger.Status(n.Context())).Leader)%len(n.Replicas)]
				stream := must(n.Ledger.WatchJobs(hedge.Pin(n.Context(), follower.Index), &api.WatchJobsRequest{Operator: job.Drawn.Committee[0].Operator, KeepaliveMs: 200}))
				defer stream.Close()
				stream.Receive()
				stopped.Store(follower)
				for began := time.Now(); time.Since(began) < 4*time.Second && stream.Receive(); {
				}
				if err := stream.Err(); strings.Contains(fmt.Sprint(err), "fallen behind the others") != isSentOn {
					t.Errorf("the watch's error is %v", err)
				}
			})
		})
	}
}
