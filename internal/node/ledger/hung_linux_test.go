package ledger

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/cli/doctor"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// "A leader whose disk hangs for 5 s falls silent." There is no reader or writer here until it has had 15.
func TestTwoReplicasOfThreeServeWhileTheLeadersDiskHangs(t *testing.T) {
	if testing.Short() {
		t.Skip("starts processes")
	}
	t.Parallel()
	network := devnettest.Start(t, devnet.Config{Ledgers: 3, Flags: func(*devnet.Node) []string { return []string{"--scrub-rest", "1s"} }})
	w := worldOf(t, network)
	leader := w.settle()
	follower := (leader + 1) % 3

	devnettest.HangWrites(t, network.Ledgers[leader])
	patience := time.After(15 * time.Second)
	eventuallyWithin(t, 15*time.Second, "another replica leads", func() bool {
		now := int(w.status(follower).GetLeader()) - 1
		return now >= 0 && now != leader
	})
	eventually(t, "doctor names the disk", func() bool {
		finding := doctor.Examine(w.ctx, doctor.Config{Genesis: network.Genesis, Now: time.Now})[leader]
		return !finding.OK && strings.Contains(finding.Detail, "its disk hangs")
	})
	<-patience

	// Both of the others are needed, so if the machine stalls either for a second there is an election. The 20 s end before the hang does.
	ctx, cancel := context.WithTimeout(hedge.Pin(w.ctx, follower), 20*time.Second)
	defer cancel()
	request := w.signed(w.treasury, transfer(newKey(), 1), nil)
	_, err := w.client.Submit(ctx, request)
	for api.ReasonOf(err).Retryable() && sleep.For(ctx, 50*time.Millisecond) == nil {
		_, err = w.client.Submit(ctx, request)
	}
	if err != nil {
		t.Fatalf("replica %d's disk hangs, replica %d says that %d leads, and a transfer there ends with: %v",
			leader+1, follower+1, w.status(follower).GetLeader(), err)
	}
}
