package rogue

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/relay"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Each poll of Members is treated in one of the ways of conducts, and these
// have more done to them. After those comes one with a single voter.
const (
	forged = iota // it is sent every forgery
	seized        // the rogues work on it properly, in order to lead it
)

var allWork = []relay.Work{relay.Dealing, relay.Sharing, relay.Publishing}

// Members has five members of eleven do their worst, together. The honest
// members' writes wait at the relay until each stage's attacks have been answered.
func Members(profile string) *trial.Trial {
	const closes = 15
	lonely := trial.Polls(1, 1, closes)
	t := trial.New("dishonest-members", profile, polls(len(conducts), 10, closes), lonely)
	t.Workload.Network.Gateways++ // for the rogues to seize
	for job := range uint64(t.Workload.PollCount()) {
		for _, work := range allWork {
			t.Script.Holds = append(t.Script.Holds, relay.Hold{Job: job + 1, Work: work})
		}
	}
	var g *gang
	formed := make(chan struct{})
	t.Script.Play = func(ctx context.Context, scene *lab.Scene) (err error) {
		if g, err = newGang(ctx, t, scene); err != nil {
			return err
		}
		close(formed)
		t.Review = g.review
		return g.play(ctx)
	}
	t.Script.Cast = func(ctx context.Context, data []byte) (*api.Receipt, error) {
		select {
		case <-formed:
			return g.overhear(ctx, data)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return t
}

func (g *gang) play(ctx context.Context) error {
	g.serve(ctx)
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

// overhear shows the rogues a ballot on its way to the gateways. Whether a
// gateway would show it to them depends on the draw.
func (g *gang) overhear(ctx context.Context, data []byte) (*api.Receipt, error) {
	credential, err := ballot.Peek(data)
	if err != nil {
		return nil, err
	}
	poll := g.pollOf(credential.Job)
	select {
	case g.seen[poll] <- data:
	default:
	}
	first, _ := g.firstVoter.LoadOrStore(poll, credential.Serial)
	if poll >= len(conducts) || conducts[poll].liars == 0 || credential.Serial != first {
		return g.scene.Client.Cast(ctx, data)
	}
	if err := g.capture(ctx, poll, data); err != nil {
		return nil, fmt.Errorf("the rogues' own batch: %w", err)
	}
	// Sent to a gateway as well, the same batch would be signed again, by members with sound pieces.
	return g.scene.Client.Receipt(ctx, credential.Job, credential.Serial)
}

// capture has a ballot counted in a batch that all five rogues have signed, and
// only one honest member. Two or more of the first three signers that a reader
// asks are then liars, whatever the draw, and three liars leave no piece to spare.
func (g *gang) capture(ctx context.Context, poll int, data []byte) error {
	t, err := g.target(ctx, poll)
	if err != nil {
		return err
	}
	verified, err := t.Verify(data)
	if err != nil {
		return err
	}
	batch, sum, err := t.batchOf(data, verified)
	if err != nil {
		return err
	}
	for i, identity := range g.identities {
		if _, _, err := (&member{g, i, identity}).keep(ctx, poll, [][]byte{data}); err != nil {
			return err
		}
	}
	sixth, err := t.certify(ctx, t.honest()[0], data)
	if err != nil {
		return err
	}
	if err := t.submit(ctx, batch, sum, append(g.sign(t, batch), sixth)...); err != nil {
		return err
	}
	g.captured[poll].Store(true)
	return nil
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
		if targets[poll], err = g.target(ctx, poll); err != nil {
			return err
		}
	}
	var group errgroup.Group
	group.Go(func() error { return g.attackCertificates(ctx, targets[forged], targets[seized]) })
	group.Go(func() error { return g.attackAnchors(ctx, targets[forged], targets[seized]) })
	group.Go(func() error { return g.attackShares(ctx, targets[forged], targets[seized]) })
	group.Go(func() error { return g.attackLonelyVoter(ctx, len(conducts)) })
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

func (g *gang) total(ctx context.Context, job *api.Job) (*bfv.Ciphertext, error) {
	response, err := g.scene.Ledger.GetJob(ctx, &api.GetJobRequest{Id: job.GetId(), WithTotal: true})
	if err != nil {
		return nil, err
	}
	params, err := records.Params(g.network.Profile, job.Spec())
	if err != nil {
		return nil, err
	}
	return bfv.ParseCiphertext(params.Profile, params.Slots, response.GetTotal())
}

func (g *gang) review(j *check.Judgement) {
	g.stopServing()
	for poll, conduct := range conducts {
		p, made := j.Polls[poll], g.attempts[poll].Load()
		var verdict history.Verdict
		if p.Audit != nil {
			verdict = p.Audit.Verdict
		}
		auditRight := verdict == history.AuditOK || conduct.liars > 3 && verdict == history.AuditUnavailable
		seen := fmt.Sprintf("%d times; complete: %v, with %d of %d ballots; audit %s", made, p.Complete(), len(p.Acknowledged), p.Voters, verdict)
		if lies := g.falsePieces[poll].Load(); conduct.liars > 0 {
			seen, auditRight = fmt.Sprintf("%s, after %d false pieces", seen, lies), auditRight && lies > 0
			g.Expect(g.captured[poll].Load(), "a batch of that poll is signed by all five", "and by one honest member")
		}
		g.Expect(made > 0 && p.Complete() && auditRight, "asked to sign, they "+conduct.name, "%s", seen)
	}
	p := j.Polls[len(conducts)]
	g.Expect(p.Record != nil && p.Record.Failure == "TooFewBallots" && len(p.Record.Shares) == 0, "the poll of one ballot is never decrypted", "%d ballot, and no share", len(p.Acknowledged))
}
