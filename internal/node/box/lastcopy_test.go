package box_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
)

// One segment has the dealings, and the other the ballot. The bits are in the first dealing, and in both parts of the ballot.
func TestALoneBoxMendsFlippedBitsInItsOnlyCopies(t *testing.T) {
	t.Parallel()
	disk := disktest.New()
	bubble.Run(t, bubble.Config{Shards: 1, Box: func(node *bubble.Node, c *box.Config) {
		if c.Disk, c.Dir = disk, "box"; node.Name == "replica-1" {
			c.Disk = disktest.New()
		}
	}}, func(t *testing.T, n *bubble.Network) {
		p := n.Request(n.Spec(20 * time.Second))
		must(p.Vote(0, voting.Answer{1}))
		n.Boxes[0].Stop()
		files := disk.Files(segments, "")
		for _, file := range files {
			disk.Flip(file, 1000)
		}
		last := files[len(files)-1]
		disk.Flip(last, must(disk.Stat(last)).Size()-1)
		n.Boxes[0].Start()
		if job := n.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE); job.Stage != api.Stage_STAGE_COMPLETE {
			t.Fatalf("the poll failed as %v", job.Final.GetFailure())
		}
		report := must(audit.Live(n.Context(), n.Client, p.ID, audit.Options{}))
		if counts := p.Result().Counts; !report.Established || !slices.Equal(counts, []uint64{0, 1, 0}) {
			t.Errorf("its counts are %v, and its audit gives %+v", counts, report)
		}
		n.Boxes[0].AwaitReady()
	})
}
