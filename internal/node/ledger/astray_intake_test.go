package ledger

import (
	"crypto/sha256"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

func TestAReplicaThatHasGoneAstrayServesNoIntake(t *testing.T) {
	t.Parallel()
	const stray = 2
	c, opened := newClusterWithGateway(t), make(chan *node, 1)
	p := c.open()
	bundle := c.bundle(p, p.row(0, 0))
	must(only(c.world, stray, c.client.GetCheckpoint, new(api.GetCheckpointRequest)))
	c.replicas[stray].stop()
	c.falsifyTreasury(stray, 500)
	c.replicas[stray].opened = func(n *node) { opened <- n }
	c.start(stray)
	c.settle()

	ctx := hedge.Pin(c.ctx, stray)
	follow := func(begun func()) error {
		stream, err := c.intake.FollowLog(ctx, new(api.FollowLogRequest))
		if err != nil {
			return err
		}
		defer stream.Close()
		if stream.Receive() {
			for begun(); stream.Receive(); {
			}
		}
		return stream.Err()
	}
	ended := follow(func() {
		must(only(c.world, 0, c.client.Submit, c.signed(c.treasury, transfer(newKey(), 1000), nil)))
	})
	c.awaitReason(stray, "the network has cosigned another log")

	errOf := func(_ any, err error) error { return err }
	for call, err := range map[string]error{
		"an open FollowLog": ended,
		"a new FollowLog":   follow(func() { t.Fatal("a new FollowLog is served") }),
		"SubmitBundle":      errOf(c.intake.SubmitBundle(ctx, &api.SubmitBundleRequest{Bundle: bundle})),
		"SubmitBeat":        errOf(c.intake.SubmitBeat(ctx, new(api.SubmitBeatRequest))),
		"SubmitTotal":       errOf(c.intake.SubmitTotal(ctx, new(api.SubmitTotalRequest))),
		"GetFrozenSum":      errOf(c.intake.GetFrozenSum(ctx, &api.GetFrozenSumRequest{Job: p.job.Id})),
		"ListRows":          errOf(c.client.ListRows(ctx, &api.ListRowsRequest{Job: p.job.Id})),
		"GetRoll":           errOf(c.client.GetRoll(ctx, &api.GetRollRequest{Id: p.job.Id})),
	} {
		if err == nil || !strings.Contains(err.Error(), "the replica does not serve") {
			t.Errorf("%s got %v", call, err)
		}
	}
	hash := sha256.Sum256([]byte("a total"))
	if (<-opened).attestTotal(0, &api.Summed{Job: p.job.Id, TotalHash: hash[:]}, hash) != nil {
		t.Error("it says that it keeps a total, in a folder that must be deleted")
	}
}
