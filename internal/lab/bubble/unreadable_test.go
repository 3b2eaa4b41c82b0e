package bubble_test

import (
	"context"
	"errors"
	"slices"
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
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// withDisksToFill gives a test what fills every replica's disk, and returns once each has found that out.
func withDisksToFill(t *testing.T, shards int, test func(t *testing.T, n *bubble.Network, fill func())) {
	var full atomic.Bool
	config := bubble.Config{Replicas: 3, Shards: shards, Replica: func(_ *bubble.Node, cfg *ledger.Config) { cfg.Disk = filling{vfs.Default, &full} }}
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

func TestFullDisksGiveALockedResultToItsOrganiser(t *testing.T) {
	withDisksToFill(t, 0, func(t *testing.T, n *bubble.Network, fill func()) {
		spec := n.Spec(10 * time.Second)
		spec.LockKey = organising.AskForLock(true)
		p := n.Request(spec)
		must(p.Vote(0, voting.Answer{1}))
		n.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE)
		must(observing.New(n.Client).ResultFor(n.Context(), n.Treasury, p.ID))
		fill()
		organiser := &observing.Client{Client: n.NewClient(), Key: n.Treasury}
		observer := organiser.NewObserver(p.ID)
		defer observer.Close()
		for _, read := range []func(context.Context, uint64) (*observing.Result, error){organiser.Result, observer.Await} {
			if result, err := read(n.Context(), p.ID); err != nil || !result.Private || result.Unproved || result.Counts[1] != 1 {
				t.Errorf("with full disks the organiser gets %+v, %v", result, err)
			}
		}
	})
}

func TestFullDisksGiveTheReceiptOfACountedBallotThatIsSentAgain(t *testing.T) {
	withDisksToFill(t, 0, func(t *testing.T, n *bubble.Network, fill func()) {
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

func TestAResultIsGivenWithoutItsProofsOnlyOnRequestWhileItsBoxesAreDown(t *testing.T) {
	bubble.Run(t, bubble.Config{Replicas: 3, Shards: 1}, func(t *testing.T, n *bubble.Network) {
		polls := map[string]*bubble.Poll{}
		for _, kind := range []string{"plain", "locked", "released"} {
			spec := n.Spec(10 * time.Second)
			spec.LockKey = organising.AskForLock(kind != "plain")
			polls[kind] = n.Request(spec)
			must(polls[kind].Vote(0, voting.Answer{1}))
		}
		for _, p := range polls {
			n.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE)
		}
		check(t, organising.New(n.Client).Release(n.Context(), n.Treasury, polls["released"].ID))
		for _, box := range n.Boxes {
			box.Kill()
		}
		anybody := observing.New(n.NewClient())
		if _, err := anybody.ResultUnlessAway(n.Context(), nil, polls["plain"].ID); !errors.As(err, new(observing.ProofsAwayError)) {
			t.Errorf("a reader who has not waived the proofs gets %v", err)
		}
		if _, err := anybody.ResultWithoutProofs(n.Context(), polls["locked"].ID); api.ReasonOf(err) != api.Reason_REASON_LOCKED {
			t.Errorf("a stranger who asks for a locked result gets %v", err)
		}
		organiser := &observing.Client{Client: n.NewClient(), Key: n.Treasury}
		for kind, reader := range map[string]*observing.Client{"plain": anybody, "released": anybody, "locked": organiser} {
			result := must(reader.ResultWithoutProofs(n.Context(), polls[kind].ID))
			if !slices.Equal(result.Counts, []uint64{0, 1, 0}) || !result.Unproved || !slices.Contains(result.Trusted, evidence.TrustedWaived) {
				t.Errorf("the %s poll gives %+v", kind, result)
			}
		}
	})
}

func TestBugBoxesThatRestartBesideFullReplicasGiveNoProofs(t *testing.T) {
	if bugtest.Open(t, `a reader gets no result: .*have its proofs, and are down`) {
		return
	}
	withDisksToFill(t, 1, func(t *testing.T, n *bubble.Network, fill func()) {
		p := n.Request(n.Spec(10 * time.Second))
		must(p.Vote(0, voting.Answer{1}))
		p.Result()
		fill()
		for _, box := range n.Boxes {
			box.Kill()
			box.Start()
		}
		time.Sleep(15 * time.Second)
		if _, err := observing.New(n.NewClient()).ResultUnlessAway(n.Context(), nil, p.ID); err != nil {
			t.Errorf("a reader gets no result: %v", err)
		}
	})
}
