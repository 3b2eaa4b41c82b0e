package bubble_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// Every member is needed, and is on for over the 5 s that make one live.
func TestAMemberThatStartsBesideSilentReplicasGivesItsShareInTime(t *testing.T) {
	config := bubble.Config{Replicas: 7, Operators: 7, Genesis: func(g *genesis.Genesis) { g.Signers = 4 }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		spec := n.Spec(10 * time.Second)
		spec.Threshold, spec.DecryptWindowMs = spec.Committee, (30 * time.Second).Milliseconds()
		p := n.Request(spec)
		must(p.Vote(0, voting.Answer{1}))
		members := func(do func(*bubble.Node)) {
			for _, member := range n.Operators {
				do(member)
			}
		}
		members((*bubble.Node).Kill)
		n.AwaitStage(p.ID, api.Stage_STAGE_DECRYPTING)
		for _, replica := range n.Replicas[:3] {
			replica.Cut()
		}
		time.Sleep(8 * time.Second) // for any election
		members((*bubble.Node).Start)
		time.Sleep(5200 * time.Millisecond)
		members((*bubble.Node).Kill)
		if job := n.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE); job.Stage != api.Stage_STAGE_COMPLETE {
			t.Errorf("it failed as %v, with %d shares of %d", job.Final.GetFailure(), len(job.Shares), spec.Threshold)
		}
	})
}
