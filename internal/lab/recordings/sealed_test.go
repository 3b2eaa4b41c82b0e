package recordings_test

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// The Go client asks the log after any refusal, so this posts as a plainer client would.
func TestAPollThatVersion2SealedAnswersItsBallotsAsBefore(t *testing.T) {
	resume(t, latest, func(*bubble.Config) {}, func(r resumed) {
		p := r.recording.Polls[slices.IndexFunc(r.recording.Polls, func(p *recordings.Poll) bool { return stageOf(p) == api.Stage_STAGE_COMPLETE })]
		web, gateway := r.NewHTTPClient(), r.Genesis.Gateways[0].URL
		post := func(path string, body []byte) (*api.CastResponse, error) {
			return rpc.Post{Path: path, Body: body}.To(r.Context(), web, gateway)
		}
		var batch *api.GetBallotsResponse
		r.Await(func(ctx context.Context) (err error) {
			batch, err = apiconnect.NewGatewayServiceClient(web, gateway).GetBallots(ctx, &api.GetBallotsRequest{Job: p.ID})
			return err
		})
		poll, err := voting.New(r.Client).Open(r.Context(), p.ID)
		r.check(p, err)
		counted := batch.Ballots[0]
		signed, err := poll.Crypto().CheckSigned(counted)
		r.check(p, err)
		stub, _, _ := signed.Pieces()
		for path, body := range map[string][]byte{rpc.CastPath: counted, rpc.StubPath: stub} {
			digest := ballot.Digest(counted)
			if response, err := post(path, body); !bytes.Equal(response.GetReceipt().GetBallotDigest(), digest[:]) {
				r.t.Errorf("%s gave a counted ballot no receipt: %v", path, err)
			}
		}

		pass, err := client.ParsePass(p.Counted[0].Pass)
		r.check(p, err)
		second, err := poll.Make(pass, []voting.Answer{{0}})
		r.check(p, err)
		if _, err := post(rpc.CastPath, second.Data); api.ReasonOf(err) != api.Reason_REASON_ALREADY_VOTED {
			r.t.Errorf("a voter's second ballot got %v", err)
		}
		late, err := poll.Make(organising.New(r.Client).PassFor(r.Treasury, poll.Job, organising.Voter{Serial: poll.Job.Spec().MaxVoters - 1, Weight: 1}), []voting.Answer{{0}})
		r.check(p, err)
		if _, err := post(rpc.CastPath, late.Data); api.ReasonOf(err) != api.Reason_REASON_TOO_LATE {
			r.t.Errorf("a voter who had not voted got %v", err)
		}
	})
}
