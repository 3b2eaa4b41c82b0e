package box_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
)

// The members are off from their dealings until the boxes have been wiped, so none has its slices, and no share ever comes.
func TestNobodyIsNamedIfEveryBoxHasLostTheDealings(t *testing.T) {
	runKeeping(t, time.Hour, func(k *keeping) {
		k.Operators[2].Kill()
		spec := k.Spec(40 * time.Second)
		spec.DecryptWindowMs = (30 * time.Second).Milliseconds()
		k.Operators[1].Kill()
		id := must(organising.New(k.Client).Request(k.Context(), k.Treasury, spec))
		k.logged(id, 1)
		k.Operators[0].Kill()
		k.Operators[1].Start()
		k.logged(id, 2)
		for _, node := range slices.Concat(k.Operators[1:2], k.Boxes) {
			node.Kill()
		}
		for _, node := range k.Boxes {
			k.disks.Store(node, disktest.New())
			node.Start()
		}
		poll := must(voting.New(k.Client).Open(k.Context(), id))
		pass := organising.New(k.Client).Issue(k.Treasury, id, 0, 1)
		must(voting.New(k.Client).Cast(k.Context(), must(poll.Make(pass, []voting.Answer{{1}})).Data))
		for _, node := range k.Operators {
			node.Start()
		}
		if final := k.AwaitStage(id, api.Stage_STAGE_COMPLETE).Final; final.GetFailure() != api.Failure_FAILURE_LEDGER_UNAVAILABLE || len(final.Absent) > 0 {
			k.t.Errorf("the poll ended as %v, and named %v", final.GetFailure(), final.Absent)
		}
	})
}
