package reads_test

import (
	"context"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

func TestACheckpointOfAKnownRevisionNeedsNoLeader(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Replicas: 3, RoundTrip: 10 * time.Millisecond}, func(t *testing.T, n *bubble.Network) {
		revision := n.AwaitStage(n.Request(n.Spec(time.Hour)).Job.Id, api.Stage_STAGE_VOTING).Revision
		ask := func(enough uint64) error {
			ctx, cancel := context.WithTimeout(hedge.Pin(n.Context(), 0), 50*time.Millisecond)
			defer cancel()
			_, err := n.Ledger.GetCheckpoint(ctx, &api.GetCheckpointRequest{EnoughRevision: enough})
			return err
		}
		n.Await(func(context.Context) error { return ask(0) })
		n.Net.Cut(n.Replicas[1].Host, n.Replicas[2].Host)
		if err := ask(revision); err != nil {
			t.Errorf("a replica that has the revision did not answer: %v", err)
		}
		if ask(0) == nil || ask(2*revision) == nil {
			t.Error("a lone replica answered for what it cannot know")
		}
	})
}
