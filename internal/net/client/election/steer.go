package election

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Extend gives every open contest this close. It is safe to repeat.
func (e *Election) Extend(ctx context.Context, c *organising.Client, key ed25519.PrivateKey, closes time.Time) error {
	if slices.ContainsFunc(e.openAt(time.Now()), func(contest Contest) bool { return contest.Job.ClosesMs() < closes.UnixMilli() }) {
		if err := c.CheckProxiesLast(ctx, e.Roll, closes); err != nil { // or each contest would say so
			return err
		}
	}
	return e.steer(ctx, time.Now(), func(job *api.Job) error {
		if job.ClosesMs() == closes.UnixMilli() {
			return nil
		}
		return organising.CheckExtension(job, closes)
	}, func(ctx context.Context, job *api.Job) (*api.Job, error) { return c.Extend(ctx, key, job.Id, closes) })
}

// CloseNow closes every open contest as soon as the ledger allows. It is safe to repeat.
func (e *Election) CloseNow(ctx context.Context, c *organising.Client, key ed25519.PrivateKey) error {
	soon := time.Now().Add(intake.W)
	if len(e.openAt(soon)) == 0 {
		return nil
	}
	return e.steer(ctx, soon, func(job *api.Job) error { return organising.CheckEarlyClose(job, soon) },
		func(ctx context.Context, job *api.Job) (*api.Job, error) { return c.CloseNow(ctx, key, job.Id) })
}

// Cancel ends every open contest, and refunds their fees. It is refused once any contest has counted a ballot.
func (e *Election) Cancel(ctx context.Context, c *organising.Client, key ed25519.PrivateKey) error {
	for _, contest := range e.Contests {
		if contest.Job.GetTurnout().GetBallots() > 0 {
			return api.Refuse(api.Reason_REASON_TOO_LATE, "%q has ballots, so no contest was cancelled", contest.Title)
		}
	}
	return e.steer(ctx, time.Now(), func(*api.Job) error { return nil }, func(ctx context.Context, job *api.Job) (*api.Job, error) {
		if err := c.Cancel(ctx, key, job.Id); err != nil {
			return nil, err
		}
		return c.JobAtLeast(ctx, job.Id, api.Stage_STAGE_FAILED)
	})
}

func (e *Election) openAt(t time.Time) (open []Contest) {
	for _, contest := range e.Contests {
		if isOpen(contest.Job, t) {
			open = append(open, contest)
		}
	}
	return open
}

func isOpen(job *api.Job, at time.Time) bool {
	return job != nil && job.Stage <= api.Stage_STAGE_VOTING && at.UnixMilli() < job.ClosesMs()
}

// steer changes no contest if the record of any shows that it would refuse. It keeps the records that the changes return.
func (e *Election) steer(ctx context.Context, at time.Time, check func(*api.Job) error, change func(context.Context, *api.Job) (*api.Job, error)) error {
	open := e.openAt(at)
	if len(open) == 0 {
		return api.Refuse(api.Reason_REASON_TOO_LATE, "no contest of the election is open")
	}
	if err := EachPoll(ctx, open, 1, func(_ context.Context, _ int, job *api.Job) error { return check(job) }); err != nil {
		return fmt.Errorf("nothing was changed, since it would fail %w", err)
	}
	return EachPoll(ctx, open, records.MaxContests, func(ctx context.Context, i int, job *api.Job) error {
		changed, err := change(ctx, job)
		if err == nil {
			e.Contests[open[i].Place].Job = changed
		}
		return err
	})
}

// Locked returns the contests whose results can be released. It refuses while any contest is under way, whose voters those could sway.
func (e *Election) Locked() (locked []Contest, _ error) {
	for _, contest := range e.Contests {
		switch job := contest.Job; {
		case job != nil && !job.Stage.Final():
			return nil, api.Refuse(api.Reason_REASON_TOO_EARLY, "%q has not ended, so nothing was released", contest.Title)
		case job.GetStage() == api.Stage_STAGE_COMPLETE && job.Spec().Locked():
			locked = append(locked, contest)
		}
	}
	if len(locked) == 0 {
		return nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "the election has no locked result")
	}
	return locked, nil
}
