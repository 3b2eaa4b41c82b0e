package casting_test

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// firstOfTwoContests opens one on a new roll, which has a ballot. The other is never launched.
func (r *rig) firstOfTwoContests(name string) *poll {
	organiser, specs := organising.New(r.Client), []*api.JobSpec{r.Spec(30 * time.Second), r.Spec(30 * time.Second)}
	roll := must(organiser.GetRoll(r.Context(), r.standingRoll()))
	specs[0].Title, specs[0].Roll, specs[1].Title = name, roll.Id, name+"'s deputy"
	details := &api.Details{Election: records.NewElection("Elections", "", specs)}
	must(organising.Describe(specs[0], details))
	p := &poll{r.Open(must(organiser.RequestDescribedOnRoll(r.Context(), r.Treasury, r.Treasury, roll, specs[0], details))), r}
	must(p.VoteWith(organiser.PassFor(r.Treasury, p.Job, organising.Voter{Weight: 1}), voting.Answer{0}))
	return p
}

func TestAnyLookUpOfAVoterThatTheLedgerFailsWarnsAndNoOtherDoes(t *testing.T) {
	type ask func(context.Context, *client.Gateway, *poll)
	listing := func(ctx context.Context, g *client.Gateway, p *poll, title string) {
		g.Ledger.ListJobs(ctx, &api.ListJobsRequest{Requester: keyfile.Public(p.r.Treasury), Title: title, Brief: true})
	}
	asks := map[string]struct {
		ask
		warns bool
	}{
		"a voter's list": {func(ctx context.Context, g *client.Gateway, p *poll) {
			listing(rpc.ForVoter(ctx, p.Job.RollID()), g, p, "")
		}, true},
		"a voter's plain record": {func(ctx context.Context, g *client.Gateway, p *poll) {
			g.Ledger.GetJob(rpc.ForVoter(ctx, p.Job.RollID()), &api.GetJobRequest{Id: p.ID})
		}, true},
		"a page's search": {func(ctx context.Context, g *client.Gateway, p *poll) {
			listing(ctx, g, p, p.Job.Spec().Title+"'s deputy")
		}, true},
		"an organiser's calls": {func(ctx context.Context, g *client.Gateway, p *poll) {
			go listing(ctx, g, p, "")
			g.Ledger.GetJob(ctx, &api.GetJobRequest{Id: p.ID})
		}, false},
		"details from memory": {func(ctx context.Context, g *client.Gateway, p *poll) {
			if _, err := g.Ledger.GetBlobs(rpc.ForVoter(ctx, p.Job.RollID()), &api.GetBlobsRequest{Hashes: [][]byte{p.Job.Spec().DetailsHash}}); err != nil {
				p.r.t.Errorf("details need the ledger: %v", err)
			}
		}, false},
		"a ticket holder's list": {func(ctx context.Context, g *client.Gateway, p *poll) {
			listing(rpc.WithNotice(rpc.ForVoter(ctx, p.Job.RollID())), g, p, "")
		}, false},
	}
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		g, polls := must(client.NewGateway(r.Genesis.Gateways[0].URL, r.NewHTTPClient())), map[string]*poll{}
		var first *poll
		for name, each := range asks {
			p := r.firstOfTwoContests(name)
			polls[name], first = p, cmp.Or(first, p)
			go func() {
				p.at(-2 * time.Second)
				ctx, cancel := context.WithTimeout(r.t.Context(), 3*time.Second)
				defer cancel()
				each.ask(ctx, g, p)
			}()
		}
		first.killLedger(-6*time.Second, 16*time.Second)
		for name, p := range polls {
			job := r.AwaitStage(p.ID, api.Stage_STAGE_DECRYPTING)
			if warns := job.Sealed.Warns(); warns != asks[name].warns {
				r.t.Errorf("after %s, the seal warns: %v", name, warns)
			}
		}
	})
}

func TestBadRequestsInAVotersNameLeaveNoWarning(t *testing.T) {
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		g, p := must(client.NewGateway(r.Genesis.Gateways[0].URL, r.NewHTTPClient())), r.firstOfTwoContests("Chair")
		ctx := rpc.ForVoter(r.Context(), p.Job.RollID())
		for p.at(-intake.W); time.Now().Before(p.Closes); {
			g.Ledger.GetBlobs(ctx, &api.GetBlobsRequest{Hashes: [][]byte{make([]byte, 32)}})
			g.Ledger.GetJob(ctx, &api.GetJobRequest{Id: 999})
			g.Ledger.ListJobs(ctx, &api.ListJobsRequest{Requester: []byte("short")})
		}
		p.sealedCleanly(1, 0, intake.W)
	})
}

func TestALinkThatIsReplacedBetweenTheCloseAndTheSealLeavesAWarning(t *testing.T) {
	replaceATicketHoldersLink(t, prompt, true)
}

func TestALinkThatIsReplacedBeforeTheCloseLeavesNone(t *testing.T) {
	replaceATicketHoldersLink(t, -time.Second, false)
}

func replaceATicketHoldersLink(t *testing.T, replacedAt time.Duration, warns bool) {
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		organiser, roll := organising.New(r.Client), r.standingRoll()
		p, present := r.motion(roll, 20*time.Second), must(organiser.GetRoll(r.Context(), roll))
		passOf := func(serial uint32) client.Pass {
			return organiser.PassFor(r.Treasury, p.Job, organising.Voter{Serial: serial, Weight: 1})
		}
		must(p.VoteWith(passOf(0), voting.Answer{0}))
		data := must(p.Make(passOf(1), []voting.Answer{{1}})).Data
		p.at(replacedAt - time.Second)
		ticket := r.stub(0, data).room()
		p.at(replacedAt)
		must(organiser.ChangeRoll(r.Context(), r.Treasury, r.Treasury, present, func(*organising.VoterRoll) (*api.ChangeRoll, error) {
			return &api.ChangeRoll{Generations: []*api.Generation{{Serial: 1, Generation: 1}}}, nil
		}))
		r.cast(0, data, ticket).refused(api.Reason_REASON_REVOKED)
		if sealed := r.AwaitStage(p.ID, api.Stage_STAGE_DECRYPTING).Sealed; sealed.Warns() != warns {
			r.t.Errorf("with the link replaced at %v, the seal is %v", replacedAt, sealed)
		}
	})
}
