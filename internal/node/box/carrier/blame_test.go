package carrier_test

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// A twoFaced box signs that it serves, and for no piece.
type twoFaced struct {
	liar
	sign func(*api.WorkWord)
}

func (f twoFaced) StoreWork(ctx context.Context, request *api.StoreWorkRequest) (*api.StoreWorkResponse, error) {
	if len(request.Pieces) > 0 {
		return f.liar.StoreWork(ctx, request)
	}
	word := &api.WorkWord{TimeMs: time.Now().UnixMilli()}
	f.sign(word)
	return &api.StoreWorkResponse{Word: word}, nil
}

func TestBugALyingBoxAndADeadOneHaveMembersNamed(t *testing.T) {
	if bugtest.Open(t, `the poll ended as .*FAILURE_KEYGEN_TIMEOUT\s+absent:`) {
		return
	}
	withNetwork(t, 3, func(t *testing.T, n *network) {
		identity, scope := must(n.carrier.Identity()), intake.Scope{Network: n.Genesis.ID(), Era: n.Genesis.ID()}
		refuse := func(context.Context, func(*api.CarryResponse) error) error {
			return api.Refuse(api.Reason_REASON_OVERLOADED, "so it says")
		}
		n.replaceCarrier(twoFaced{liar{carry: refuse}, func(word *api.WorkWord) {
			word.Signature = ed25519.Sign(identity, scope.WorkHeld(intake.WorkStoreOf(0, nil), word))
		}})
		for _, operator := range n.Operators {
			operator.Kill()
		}
		spec := n.Spec(time.Hour)
		spec.KeygenWindowMs = (20 * time.Second).Milliseconds()
		id := must(organising.New(n.Client).Request(n.Context(), n.Treasury, spec))
		n.next.Kill()
		for _, operator := range n.Operators {
			operator.Start()
		}
		if final := n.AwaitStage(id, api.Stage_STAGE_VOTING).Final; final.GetFailure() != api.Failure_FAILURE_LEDGER_UNAVAILABLE || len(final.Absent) > 0 {
			t.Errorf("the poll ended as %v", final)
		}
	})
}
