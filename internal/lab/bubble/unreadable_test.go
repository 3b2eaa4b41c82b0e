package bubble_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/ledger"
)

// withDisksToFill gives a test what fills every replica's disk, and returns once each has found that out.
func withDisksToFill(t *testing.T, test func(t *testing.T, n *bubble.Network, fill func())) {
	var full atomic.Bool
	config := bubble.Config{Replicas: 3, Replica: func(_ *bubble.Node, cfg *ledger.Config) { cfg.Disk = filling{vfs.Default, &full} }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		defer full.Store(false) // or they could not stop
		test(t, n, func() {
			full.Store(true)
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			organising.New(n.Client).Request(ctx, n.Treasury, n.Spec(time.Hour)) // a write, which finds no room
		})
	})
}

func TestBugFullDisksHideALockedResultFromItsOrganiser(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	withDisksToFill(t, func(t *testing.T, n *bubble.Network, fill func()) {
		spec := n.Spec(10 * time.Second)
		spec.LockKey = organising.AskForLock(true)
		p := n.Request(spec)
		must(p.Vote(0, voting.Answer{1}))
		n.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE)
		must(observing.New(n.Client).ResultFor(n.Context(), n.Treasury, p.ID))
		fill()
		if _, err := observing.New(n.NewClient()).ResultFor(n.Context(), n.Treasury, p.ID); err != nil {
			t.Errorf("with full disks the organiser gets no result: %v", err)
		}
	})
}

func TestBugFullDisksGiveNoReceiptForACountedBallotThatIsSentAgain(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	withDisksToFill(t, func(t *testing.T, n *bubble.Network, fill func()) {
		p := n.Request(n.Spec(time.Hour))
		pass := organising.New(n.Client).PassFor(n.Treasury, p.Job, organising.Voter{Weight: 1})
		saved := must(p.Make(pass, []voting.Answer{{1}})).Data
		must(voting.New(n.Client).Cast(n.Context(), saved))
		fill()
		must(voting.New(n.NewClient()).Receipt(n.Context(), p.ID, 0))
		if _, err := voting.New(n.NewClient()).Cast(n.Context(), saved); err != nil {
			t.Errorf("with full disks a counted voter who asks again gets no receipt: %v", err)
		}
	})
}

func TestBugACompletePollHasNoResultWhileItsBoxesAreDown(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	bubble.Run(t, bubble.Config{Replicas: 3, Shards: 1}, func(t *testing.T, n *bubble.Network) {
		p := n.Request(n.Spec(10 * time.Second))
		must(p.Vote(0, voting.Answer{1}))
		p.Result()
		for _, box := range n.Boxes {
			box.Kill()
		}
		if _, err := observing.New(n.NewClient()).Result(n.Context(), p.ID); err != nil {
			t.Errorf("with the boxes down a reader gets no result: %v", err)
		}
	})
}
