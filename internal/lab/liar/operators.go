package liar

// These lies are told to the operators that watch a liar.

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// captureWatches has every operator watch a liar. They can reach every replica afterward.
func (t *town) captureWatches(ctx context.Context) error {
	t.switchboard.herd(devnet.Operator)
	defer t.switchboard.herd()
	return until(ctx, "every operator watches a liar", func() (bool, error) {
		return !slices.ContainsFunc(t.Operators, func(node *devnet.Node) bool { return !t.lies.announce(node.Identity) }), nil
	})
}

// sitOnHeartbeats says that the liar is swamped, so that operators bear with it.
func (t *town) sitOnHeartbeats(ctx context.Context) error {
	if err := t.captureWatches(ctx); err != nil {
		return err
	}
	var held tally
	defer tell(&t.lies.inWatches, func(news *api.WatchJobsResponse) { news.Swamped = true })()
	defer tell(&t.lies.toCallers, func(ctx context.Context, request any, truth func() (any, error)) error {
		switch r := request.(type) {
		case *api.SubmitRequest:
			if opened(r.Write).Write.GetHeartbeat() != nil {
				held.add(string(r.Write.Signer))
				<-ctx.Done()
				return ctx.Err()
			}
		case *api.GetStatusRequest:
			answer, err := truth()
			if status, ok := answer.(*api.GetStatusResponse); ok {
				status.Swamped = true
			}
			return err
		}
		return nil
	})()
	sleep.For(ctx, 2*time.Duration(t.Genesis.AwayAfterMs)*time.Millisecond)
	log, err := t.copyLog(ctx)
	if err != nil {
		return err
	}
	away := slices.DeleteFunc(log.events, func(e *api.Event) bool { return !e.GetOperator().GetAway() })
	t.Expect(held.count() > 0 && len(away) == 0, "heartbeats are sat on, by a liar that says that it is swamped", "those of %d operators were, and %d were marked away", held.count(), len(away))
	return nil
}

// claimNotes tells members that they have done what lets an old epoch key go, so that they never do it.
func (t *town) claimNotes(ctx context.Context) error {
	var members []uint32
	for member := range uint32(len(t.Operators)) {
		members = append(members, member+1)
	}
	var told tally
	defer tell(&t.lies.inWatches, func(news *api.WatchJobsResponse) {
		for _, update := range news.Updates {
			update.Job.Stored = members
			told.add(news)
		}
	})()
	t.switchboard.herd(devnet.Operator)
	if err := errors.Join(t.restartWith(t.Operators, "--epoch", "5s"), t.captureWatches(ctx)); err != nil {
		return err
	}
	var keeping []*devnet.Node
	until(ctx, "the first keys are erased", func() (bool, error) {
		keeping = slices.DeleteFunc(slices.Clone(t.Operators), func(node *devnet.Node) bool {
			_, err := os.Stat(filepath.Join(node.KeysDir, "epoch-1.key"))
			return errors.Is(err, os.ErrNotExist)
		})
		return len(keeping) == 0, nil
	})
	t.Expect(told.count() >= len(t.Operators) && len(keeping) == 0, `"you have noted that your slice is stored"`, "said %d times, and %d members keep an old epoch key", told.count(), len(keeping))
	return nil
}

// inventLargePolls sends one member more than its memory, as the totals of polls that do not exist.
func (t *town) inventLargePolls(ctx context.Context) error {
	const polls = 300
	victim, total, sent := t.Operators[1], make([]byte, 4<<20), 0
	t.switchboard.herd(devnet.Operator)
	for id := range uint64(polls) {
		update := &api.WatchJobsResponse_Update{Job: &api.Job{Id: inventedJob + id, Stage: api.Stage_STAGE_DECRYPTING}, Total: total}
		if err := until(ctx, victim.Name+" watches a liar", func() (bool, error) { return t.lies.announce(victim.Identity, update), nil }); err != nil {
			return err
		}
		sent += len(total)
	}
	sleep.For(ctx, timeToObey)
	t.Expect(victim.Pid() != 0, "invented polls with large totals", "one member was sent %d MiB", sent>>20)
	return nil
}

// refuseShares does so for long enough that a pause which doubles would outlast the window, and then lets the members go.
func (t *town) refuseShares(ctx context.Context) error {
	const open, refusing, window = 30 * time.Second, 28 * time.Second, 45 * time.Second
	spec := t.spec(open)
	spec.DecryptWindowMs = window.Milliseconds()
	id, err := t.requestDirectly(ctx, spec)
	if err != nil {
		return err
	}
	poll, err := voting.New(t.client).Open(ctx, id)
	if err != nil {
		return err
	}
	if err := t.vote(ctx, poll, 0, 0); err != nil {
		return err
	}
	var refused tally
	t.switchboard.herd(devnet.Operator)
	stop := tell(&t.lies.toCallers, func(_ context.Context, request any, _ func() (any, error)) error {
		r, ok := request.(*api.SubmitRequest)
		if !ok || opened(r.Write).Write.GetGiveShare() == nil {
			return nil
		}
		refused.add(string(r.Write.Signer))
		return api.Refuse(api.Reason_REASON_NOT_ALLOWED, "not now")
	})
	sleep.For(ctx, time.Until(time.UnixMilli(spec.ClosesMs).Add(refusing)))
	stop()
	t.switchboard.herd()
	job, err := t.job(ctx, id, api.Stage_STAGE_COMPLETE)
	t.Expect(refused.count() >= t.threshold() && job.GetStage() == api.Stage_STAGE_COMPLETE, "shares are refused for most of the window", "those of %d members were, and the poll is %s", refused.count(), job.GetStage().Name())
	return err
}
