package rogue

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/relay"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// The polls of Members.
const (
	forged = iota // it is sent every forgery
	seized        // the rogues work on it properly, in order to lead it
	lonely        // it has a single voter
)

var allWork = []relay.Work{relay.Dealing, relay.Sharing, relay.Publishing}

// Members has five members of eleven do their worst, together. The honest
// members' writes wait at the relay until each stage's attacks have been answered.
func Members(profile string) *trial.Trial {
	const closes = 15
	t := trial.New("dishonest-members", profile, polls(lonely, 10, closes), trial.Polls(1, 1, closes))
	for job := range uint64(t.Workload.PollCount()) {
		for _, work := range allWork {
			t.Script.Holds = append(t.Script.Holds, relay.Hold{Job: job + 1, Work: work})
		}
	}
	t.Script.Play = func(ctx context.Context, scene *lab.Scene) error {
		g, err := newGang(t, scene)
		if err != nil {
			return err
		}
		t.Review = g.review
		return g.play(ctx)
	}
	return t
}

func (g *gang) play(ctx context.Context) error {
	for _, stage := range []struct {
		attack func(context.Context) error
		held   relay.Work
	}{{g.attackKey, relay.Dealing}, {g.attackVotes, relay.Sharing}, {g.attackResult, relay.Publishing}} {
		if err := stage.attack(ctx); err != nil {
			return errors.Join(err, g.release(allWork...))
		}
		if err := g.release(stage.held); err != nil {
			return err
		}
	}
	return g.checkHonestShares(ctx)
}

func (g *gang) release(works ...relay.Work) (err error) {
	for _, hold := range g.Script.Holds {
		if slices.Contains(works, hold.Work) {
			err = errors.Join(err, g.scene.Relay.Release(hold))
		}
	}
	return err
}

// attackVotes covers the voting, and the decryption up to the honest members' shares.
func (g *gang) attackVotes(ctx context.Context) error {
	var targets [seized + 1]*target
	for poll := range targets {
		var err error
		if targets[poll], err = newTarget(ctx, g.scene, poll); err != nil {
			return err
		}
	}
	var group errgroup.Group
	group.Go(func() error { return g.attackBallots(ctx, targets[forged]) })
	group.Go(func() error { return g.attackNotes(ctx, targets[forged]) })
	group.Go(func() error { return g.attackShares(ctx, targets[forged], targets[seized]) })
	group.Go(func() error { return g.attackLonelyVoter(ctx, lonely) })
	return group.Wait()
}

// checkHonestShares reads all that the honest members ever sent for any poll,
// whether or not the ledger took it.
func (g *gang) checkHonestShares(ctx context.Context) error {
	var sent, stray int
	for index, planned := range g.scene.Plan.Polls {
		job, err := g.scene.Tracker.Await(ctx, index, api.Stage_STAGE_COMPLETE)
		if err != nil {
			return err
		}
		calls, err := g.scene.Relay.Calls(job.GetId())
		if err != nil {
			return err
		}
		for _, call := range calls {
			if call.Work != relay.Sharing {
				continue
			}
			sent++
			ofTotal, err := g.isShareOfTotal(ctx, job, call)
			if err != nil {
				return err
			}
			if !ofTotal || g.scene.Log.Of(call.Arrived) < planned.Closes {
				stray++
			}
		}
	}
	g.Expect(sent > 0 && stray == 0, "honest members decrypt only the total, after the close", "of %d shares that they sent, %d are of anything else or early", sent, stray)
	return nil
}

func (g *gang) isShareOfTotal(ctx context.Context, job *api.Job, call relay.Call) (bool, error) {
	if job.GetClosed() == nil {
		return false, nil
	}
	total, err := g.total(ctx, job)
	if err != nil {
		return false, err
	}
	share, err := g.shareAs(ctx, job, []byte(call.Signer), total)
	return slices.Equal(share.Value, call.Share), err
}

func (g *gang) total(ctx context.Context, job *api.Job) (*bfv.Total, error) {
	response, err := g.scene.Ledger.GetJob(ctx, &api.GetJobRequest{Id: job.GetId(), WithTotal: true})
	if err != nil {
		return nil, err
	}
	params, err := records.Params(g.network.Profile, job.Spec())
	if err != nil {
		return nil, err
	}
	return params.ParseTotal(response.GetTotal())
}

func (g *gang) review(j *check.Judgement) {
	expectAudited(g.Trial, j.Polls[:lonely])
	p := j.Polls[lonely]
	g.Expect(p.Record != nil && p.Record.Failure == "TooFewBallots" && len(p.Record.Shares) == 0, "the poll of one ballot is never decrypted", "%d ballot, and no share", len(p.Acknowledged))
}
