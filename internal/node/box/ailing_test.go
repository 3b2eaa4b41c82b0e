package box_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
)

// runAiling gives a test the means to set the ailment of the first box's disk.
func runAiling(t *testing.T, test func(r *rig, ail func(disktest.Ailment))) {
	type patient struct {
		node    *bubble.Node
		ailment disktest.Ailment
	}
	var ill atomic.Pointer[patient]
	config := apart
	config.Box = func(node *bubble.Node, c *box.Config) {
		c.Disk = disktest.Ailing(c.Disk, func(op errorfs.Op) error {
			if p := ill.Load(); p != nil && p.node == node && p.ailment != nil {
				return p.ailment(op)
			}
			return nil
		})
	}
	run(t, config, func(r *rig) {
		test(r, func(ailment disktest.Ailment) { ill.Store(&patient{r.node(1), ailment}) })
	})
}

func TestABoxThatCannotWriteGivesBallotsAndTotals(t *testing.T) {
	for name, ailment := range map[string]disktest.Ailment{"full": disktest.Full, "read-only": disktest.ReadOnly} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " restarts=", restarts), func(t *testing.T) {
				runAiling(t, func(r *rig, ail func(disktest.Ailment)) {
					p := r.request(15 * time.Second)
					held := p.ballot(0, 0)
					r.cast(1, 2, held)
					if ail(ailment); restarts {
						r.node(1).Stop()
						r.node(1).Start()
					}
					r.want("REASON_UNAVAILABLE", 1, p.ballot(1, 1))
					r.cast(2, 3, p.ballot(1, 1))
					r.node(2).Kill()
					p.wantCounts(1, 1, 0)
					if reason := r.fetch(held); reason != 0 || r.status(1) != nil {
						r.t.Fatalf("it does not give its ballot (%v), or says that it is well", reason)
					}
					ail(nil)
					r.awaitLevel(1)
					r.cast(1, 3, r.request(time.Minute).ballot(0, 0))
				})
			})
		}
	}
}

// The box can open without the sector. Its scrub meets that, or a compaction of the index does.
func TestABadSectorInTheIndexHasItRebuilt(t *testing.T) {
	runAiling(t, func(r *rig, ail func(disktest.Ailment)) {
		p := r.request(30 * time.Second)
		var ballots [][]byte
		for serial := range uint32(100) {
			ballots = append(ballots, p.ballot(serial, 0))
		}
		r.cast(1, 2, ballots...)
		r.awaitLevel(1)
		r.node(1).Stop()
		var removed atomic.Bool
		ail(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemoveAll {
				removed.Store(true)
			}
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && op.Offset > 2000 && op.Offset < 6000 && !removed.Load() {
				return syscall.EIO
			}
			return nil
		})
		r.node(1).Start()
		r.until("it meets the sector", func(context.Context) bool { return removed.Load() })
		r.awaitLevel(1)
		r.node(2).Kill()
		p.wantCounts(100, 0, 0)
	})
}
