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
)

// preparingDelay returns how long to wait before preparing, with so long left to vote.
func preparingDelay(left time.Duration) time.Duration {
	return between(max(0, left-prepareFrom), max(left/2, left-prepareUntil))
}

// awaitTurn waits until this member should deal or give its share. A threshold
// of members go at once. After one delay as many spares follow as messages are
// missing, and one more; after a second, all the rest.
func (s *seat) awaitTurn(now stage) error {
	spec := now.Spec()
	spare := workingRank(now.Job, s.member) - int(spec.Threshold)
	if spare < 0 {
		return nil
	}
	window := spec.KeygenWindowMs
	if now.Stage == api.Stage_STAGE_DECRYPTING {
		window = spec.DecryptWindowMs
	}
	delay := min(s.config.SpareDelay, time.Duration(window)*time.Millisecond/sparesPerWindow)
	if err := sleep(now.ctx, delay-time.Since(now.began)); err != nil {
		return err
	}
	secondDelay, cancel := context.WithDeadline(now.ctx, now.began.Add(2*delay))
	defer cancel()
	// While the stage is open one message at least is missing.
	if spare > 1 && spare > s.missing(secondDelay, now) {
		<-secondDelay.Done()
	}
	return now.ctx.Err()
}

// missing returns how many messages the stage still lacks, or 0 if it cannot tell.
func (s *seat) missing(ctx context.Context, now stage) int {
	response, err := s.ledger.GetJob(ctx, &api.GetJobRequest{Id: now.Id, AtLeast: now.Stage})
	job := response.GetJob()
	switch {
	case err != nil || job.GetStage() != now.Stage:
		return 0
	case now.Stage == api.Stage_STAGE_KEYGEN:
		return int(now.Spec().Threshold) - len(job.Dealings)
	default:
		return int(now.Spec().Threshold) - len(job.Shares)
	}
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
