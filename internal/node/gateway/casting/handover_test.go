package casting_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/ledger"
)

// tokenless has the replicas restart as after a crash, so that a handover's pause lasts for as long as one of them is silent.
var tokenless = bubble.Config{Replica: func(_ *bubble.Node, cfg *ledger.Config) { cfg.Token = nil }}

// voteInAPause has a new voter come 5 s before a close that falls between a handover and its era's first checkpoint.
func voteInAPause(r *rig, knowsOfEra bool, vote func(context.Context, *voting.Client, *poll) error) (*api.Sealed, error) {
	h := r.PrepareHandover(3)
	p := r.poll(18 * time.Second)
	r.cast(0, p.ballot(1)).receipt()
	return p.voteInThePauseOf(h, knowsOfEra, vote)
}

func (p *poll) voteInThePauseOf(h *bubble.Handover, knowsOfEra bool, vote func(context.Context, *voting.Client, *poll) error) (*api.Sealed, error) {
	r, newcomer := p.r, h.Newcomers[0].Host
	p.at(-15 * time.Second)
	newcomer.Shun(r.Replicas[0].Host, r.Replicas[1].Host) // the gate hears from every member before it opens
	h.Begin()
	voter := r.NewClient()
	p.at(-5 * time.Second)
	for _, g := range r.Genesis.Gateways {
		eras := must(apiconnect.NewLedgerServiceClient(r.http, g.URL).GetEras(r.Context(), new(api.GetErasRequest)))
		if len(eras.Records) != 1 {
			r.t.Fatalf("%s knows of %d handovers", g.URL, len(eras.Records))
		}
		if knowsOfEra {
			must(voter.Evidence().Eras().Take(eras.Records...))
		}
	}
	time.AfterFunc(7*time.Second, func() { newcomer.Shun() })
	ctx, cancel := context.WithTimeout(r.t.Context(), 2*time.Minute)
	defer cancel()
	err := vote(ctx, voting.New(voter), p)
	if time.Since(p.Closes) < 0 {
		r.t.Fatalf("the voter had an answer before the pause's end: %v", err)
	}
	return r.AwaitStage(p.ID, api.Stage_STAGE_DECRYPTING).Sealed, err
}

// voteStrictly takes no earlier era's proof, as clients of version 3.1 do.
func voteStrictly(ctx context.Context, c *voting.Client, p *poll) error {
	_, err := c.Cast(ctx, must(must(c.Open(ctx, p.ID)).Make(p.pass(0), []voting.Answer{{1}})).Data)
	return err
}

func TestAVoterWhoComesInAHandoversPauseIsCounted(t *testing.T) {
	run(t, tokenless, func(r *rig) {
		if sealed, err := voteInAPause(r, false, voteStrictly); err != nil || sealed.GetTurnout().GetBallots() != 2 {
			r.t.Errorf("the seal has %v, and the voter got %v", sealed.GetTurnout(), err)
		}
	})
}

func TestAVoterWhoRefusesTheLastErasCopyIsNotLostUnwarned(t *testing.T) {
	run(t, tokenless, func(r *rig) {
		if sealed, err := voteInAPause(r, true, voteStrictly); err != nil && len(sealed.GetTroubles()) == 0 {
			r.t.Errorf("the seal is clean, and the voter got %v", err)
		}
	})
}

func TestAVoterWhoKnowsOfAHandoverIsCountedInItsPause(t *testing.T) {
	run(t, tokenless, func(r *rig) {
		_, err := voteInAPause(r, true, func(ctx context.Context, c *voting.Client, p *poll) error {
			opened := must(c.OpenFor(ctx, p.pass(0)))
			if !opened.IsProvisional {
				r.t.Error("the last era's proof is taken for the present one's")
			}
			_, err := c.Cast(ctx, must(opened.Make(p.pass(0), []voting.Answer{{1}})).Data)
			return err
		})
		if err != nil {
			r.t.Error(err)
		}
	})
}

func TestAStandingLinkGetsItsTicketInAHandoversPause(t *testing.T) {
	run(t, tokenless, func(r *rig) {
		h := r.PrepareHandover(3)
		p := r.motion(r.standingRoll(), 18*time.Second)
		if _, err := p.voteInThePauseOf(h, true, func(_ context.Context, c *voting.Client, p *poll) error { return p.voteByLink(c.Client) }); err != nil {
			r.t.Error(err)
		}
	})
}

type uploadCounter struct {
	http.RoundTripper
	uploads atomic.Int32
}

func (u *uploadCounter) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == rpc.CastPath && request.Method == http.MethodPost {
		u.uploads.Add(1)
	}
	return u.RoundTripper.RoundTrip(request)
}

func TestABallotOfThePauseIsNotUploadedUnlessThePresentEraProvesItsKey(t *testing.T) {
	run(t, tokenless, func(r *rig) {
		link := new(uploadCounter)
		_, err := voteInAPause(r, true, func(ctx context.Context, c *voting.Client, p *poll) error {
			link.RoundTripper, c.HTTP().Transport = c.HTTP().Transport, link
			opened := must(c.OpenToVote(ctx, p.ID))
			// Another voter's proof fails, as one for another key would.
			parts := must(ballot.Split(opened.Crypto().Job.Params(), p.ballot(2)))
			_, err := c.Cast(ctx, opened.Crypto().Seal(p.pass(0), parts.Ciphertext, parts.Proof))
			return err
		})
		if api.ReasonOf(err) != api.Reason_REASON_BAD_PROOF || link.uploads.Load() != 0 {
			r.t.Errorf("after %d uploads the voter got %v", link.uploads.Load(), err)
		}
	})
}
