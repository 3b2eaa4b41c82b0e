package bubble_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
	"github.com/quorumglass/quorumglass/internal/node/ledger"
)

func wantUnready(t *testing.T, replica *bubble.Node, why string) {
	t.Helper()
	if said := replica.Ready(); !strings.Contains(fmt.Sprint(said), why) {
		t.Errorf("%s says %v, and not that %s", replica.Name, said, why)
	}
}

// It need not wait the seconds after which its disk counts as hung.
func TestAReplicaIsNotReadyOnceItsDiskIsFull(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	config := bubble.Config{Replica: func(_ *bubble.Node, cfg *ledger.Config) { cfg.Disk = filling{vfs.Default, &full} }, Replicas: 3}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		full.Store(true)
		time.Sleep(400 * time.Millisecond) // for the next tick
		for _, replica := range n.Replicas {
			wantUnready(t, replica, "its disk is full")
		}
		full.Store(false)
		for _, replica := range n.Replicas {
			replica.AwaitReady()
		}
	})
}

// Another replica is down, so the damaged one cannot be spared to copy its database afresh.
func TestADamagedReplicaThatIsNeededServesButIsNotReady(t *testing.T) {
	t.Parallel()
	var bad atomic.Pointer[bubble.Node]
	config := bubble.Config{Replicas: 3, Replica: func(node *bubble.Node, cfg *ledger.Config) {
		cfg.ScrubRest = time.Second
		cfg.Disk = disktest.Ailing(vfs.Default, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "MANIFEST") && bad.Load() == node { // which only a scrub reads
				return syscall.EIO
			}
			return nil
		})
	}}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		damaged, sound := n.Replicas[0], n.Replicas[1]
		n.Replicas[2].Kill()
		bad.Store(damaged)
		poll := n.Request(n.Spec(20 * time.Second))
		crowd(t, poll)()
		wantTheCrowdsResult(t, n, poll)
		wantUnready(t, damaged, "part of its database cannot be read")
		sound.AwaitReady()
	})
}
