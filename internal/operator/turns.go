package operator

// This file holds all the policy on who goes when. None of it bears on what a
// job's result is, and members that disagree about it only waste some work.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

const (
	// A share is prepared at a random moment between these two before the close:
	// late, so that a long poll holds no memory, but ahead of the last-minute ballots.
	prepareFrom  = 75 * time.Second
	prepareUntil = 15 * time.Second

	// sparesPerWindow shortens the spares' delay in a short window.
	sparesPerWindow = 8
	// A spare waits for the ledger's call only in the first half of a window.
	maxCallWait = 30 * time.Second
)

// preparingDelay returns how long to wait before preparing, with so long left to vote.
func preparingDelay(left time.Duration) time.Duration {
	return between(max(0, left-prepareFrom), max(left/2, left-prepareUntil))
}

// awaitTurn waits until this member should deal or give its share. A threshold
// of members go at once. After a delay the spares ask the ledger to call them if
// the job is stuck. Then as many go as messages are missing, and one more; and
// after another delay, all the rest.
func (s *seat) awaitTurn(now stage) error {
	spec := now.Spec()
	spare := workingRank(now.Job, s.member) - int(spec.Threshold)
	if spare < 0 {
		return nil
	}
	window := time.Duration(spec.KeygenWindowMs) * time.Millisecond
	if now.Stage == api.Stage_STAGE_DECRYPTING {
		window = time.Duration(spec.DecryptWindowMs) * time.Millisecond
	}
	delay := min(s.config.SpareDelay, window/sparesPerWindow)
	if err := sleep(now.ctx, delay-time.Since(now.began)); err != nil {
		return err
	}

	// A member that comes back late in the window has no time to spare.
	ctx, cancel := context.WithTimeout(now.ctx, min(s.until(now.DeadlineMs)-window/2, maxCallWait))
	defer cancel()
	need, err := s.ledger.AwaitNeed(ctx, &api.AwaitNeedRequest{Job: now.Id, Stage: now.Stage})
	if err == nil && (need.Missing == 0 || spare > int(need.Missing)) {
		sleep(now.ctx, delay)
	}
	return now.ctx.Err()
}

// workingRank returns a member's place, from 0, in the line to deal or to give a
// share. For a share, those who have shown most signs of life go first.
func workingRank(job *api.Job, member int) int {
	line := make([]int, len(job.Drawn.Committee))
	life := make([]uint32, len(line))
	for i := range line {
		line[i] = i
	}
	if job.Stage == api.Stage_STAGE_DECRYPTING {
		copy(life, job.BatchesSigned)
		for _, dealing := range job.Keyed.GetDealings() {
			life[dealing.Member-1]++
		}
	}
	slices.SortStableFunc(line, func(a, b int) int { return cmp.Compare(life[b], life[a]) })
	return slices.Index(line, member-1)
}

// publishingRank is 0 for the combiner, whose share came first. The members
// whose shares followed are its backups, and then those who gave none.
func publishingRank(job *api.Job, member int) int {
	rank := len(job.Shares) + member - 1
	for i, share := range job.Shares {
		if int(share.Member) == member {
			return i
		}
		if int(share.Member) < member {
			rank--
		}
	}
	return rank
}
