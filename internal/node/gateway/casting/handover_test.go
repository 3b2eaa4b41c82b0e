package casting_test

import (
	"context"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// voteInAPause has a new voter come 5 s before a close that falls between a handover and its era's first checkpoint.
func voteInAPause(r *rig, knowsOfEra bool) (*api.Sealed, error) {
	h := r.PrepareHandover(3)
	p, newcomer := r.poll(18*time.Second), h.Newcomers[0].Host
	r.cast(0, p.ballot(1)).receipt()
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
	made := must(must(voting.New(voter).Open(ctx, p.ID)).Make(p.pass(0), []voting.Answer{{1}}))
	_, err := voting.New(voter).Cast(ctx, made.Data)
	if time.Since(p.Closes) < 0 {
		r.t.Fatalf("the voter had an answer before the pause's end: %v", err)
	}
	return r.AwaitStage(p.ID, api.Stage_STAGE_DECRYPTING).Sealed, err
}

func TestAVoterWhoComesInAHandoversPauseIsCounted(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		if sealed, err := voteInAPause(r, false); err != nil || sealed.GetTurnout().GetBallots() != 2 {
			r.t.Errorf("the seal has %v, and the voter got %v", sealed.GetTurnout(), err)
		}
	})
}

func TestAVoterWhoRefusesTheLastErasCopyIsNotLostUnwarned(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		if sealed, err := voteInAPause(r, true); err != nil && len(sealed.GetTroubles()) == 0 {
			r.t.Errorf("the seal is clean, and the voter got %v", err)
		}
	})
}

func TestBugAVoterWhoKnowsOfAHandoverGetsNoTicketInItsPause(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	run(t, bubble.Config{}, func(r *rig) {
		if _, err := voteInAPause(r, true); err != nil {
			r.t.Error(err)
		}
	})
}
