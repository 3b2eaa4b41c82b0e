package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// The voter's list comes from a gateway that is cut off. The other answers their stub at once, about a motion that has ended.
func TestAGuessAtAnEndedMotionGetsNoVerdictOnThatOne(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		ended, chair := motions(n, n.Spec(15*time.Second))[0], organising.New(through(t, n, 1))
		noError(t, voteByLink(n, through(t, n, 0), ended, 0))
		n.Gateways[0].Host.Shun(replicasOf(n)...)
		n.AwaitStage(ended.ID, api.Stage_STAGE_COMPLETE)
		must(chair.RequestOnRoll(n.Context(), n.Treasury, n.Treasury, must(chair.GetRoll(n.Context(), ended.Job.RollID())), n.Spec(time.Hour)))
		time.Sleep(3 * time.Second)

		for serial := range uint32(2) { // one who had voted in it, and one who had not
			pass := chair.PassFor(n.Treasury, ended.Job, organising.Voter{Serial: serial, Weight: 1})
			poll := must(voting.New(through(t, n, 0)).OpenFor(n.Context(), pass))
			if poll.Job.Id != ended.ID {
				t.Fatalf("the gateway that is cut off offers poll %d", poll.Job.Id)
			}
			voter := voting.New(n.NewClient())
			ctx := voting.WithCastTrace(n.Context(), voting.CastTrace{Confirm: voter.Confirmation(poll)})
			_, err := voting.New(through(t, n, 1)).Cast(ctx, must(poll.Make(pass, []voting.Answer{{1}})).Data)
			if _, ok := errors.AsType[*voting.ChoiceError](err); !ok {
				t.Errorf("voter %d got %v; want a choice of polls", serial, err)
			}
		}
	})
}
