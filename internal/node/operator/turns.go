package operator

// This file holds all the policy on who goes when. None of it bears on what a
// job's result is, and members that disagree about it only waste some work.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// anchoringSpan is how long members take turns to set their anchors. They do
	// it late, so that a long poll holds no memory and those who do are likely to be there.
	anchoringSpan = time.Minute

	// sparesPerWindow shortens the spares' delay in a short window.
	sparesPerWindow = 8
	// A spare waits for the ledger's call only in the first half of a window.
	maxCallWait = 30 * time.Second
)

// anchoringDelay returns how long to wait before anchoring, with so long left to
// vote, in order to be done by lead before the close.
func anchoringDelay(left, lead time.Duration) time.Duration {
	if left < lead {
		return between(0, left/2)
	}
	return between(max(0, left-lead-anchoringSpan), left-lead)
}

// awaitAnchoringTurn waits until this member should set its anchor, if it should at all.
func (s *seat) awaitAnchoringTurn(now stage) (wanted bool, err error) {
	if now.AnchorOf(s.member) != nil {
		return false, nil
	}
	lead := records.AnchorLead(now.Job)
	request := &api.AwaitNeedRequest{
		Job: now.Id, Stage: now.Stage, Member: uint32(s.member), Signature: records.SignTurn(s.identity, s.network.ID, now.Id),
	}
	for pause := time.Duration(0); ; pause = time.Second {
		if err := sleep.For(now.ctx, pause+anchoringDelay(s.until(now.DeadlineMs)-pause, lead)); err != nil {
			return false, err
		}
		need, err := persist(now.ctx, func() (*api.AwaitNeedResponse, error) {
			return s.ledger.AwaitNeed(now.ctx, request)
		})
		// A network that is still busy so near the close is better left alone.
		if !need.GetLater() || s.until(now.DeadlineMs) < lead/4 {
			return need.GetMissing() > 0 && !need.Later, err
		}
	}
}

// awaitTurn waits until this member should deal or give its share. A threshold
// of members go at once. After a delay the spares ask the ledger to call them if
// the job is stuck. Then as many go as messages are missing, and one more; and
// after another delay, all the rest.
func (s *seat) awaitTurn(now stage) error {
	spare := workingRank(now.Job, s.member) - int(now.Spec().Threshold)
	if spare < 0 {
		return nil
	}
	// The key window may be cut short by the close.
	opened := max(now.Drawn.GetTimeMs(), now.Closed.GetTimeMs())
	window := time.Duration(now.DeadlineMs-opened) * time.Millisecond
	delay := min(s.config.SpareDelay, window/sparesPerWindow)
	// A spare that heard of the stage late has already done some of its waiting.
	if err := sleep.For(now.ctx, delay-max(time.Since(now.began), -s.until(opened))); err != nil {
		return err
	}

	// A member that comes back late in the window has no time to spare.
	ctx, cancel := context.WithTimeout(now.ctx, min(s.until(now.DeadlineMs)-window/2, maxCallWait))
	defer cancel()
	need, err := s.ledger.AwaitNeed(ctx, &api.AwaitNeedRequest{Job: now.Id, Stage: now.Stage})
	if err == nil && (need.Missing == 0 || spare > int(need.Missing)) {
		sleep.For(now.ctx, delay)
	}
	return now.ctx.Err()
}

// workingRank returns a member's place, from 0, in the line to deal or to give a
// share. For a share, those who have signed the most batches go first, since they
// have lately been quick; but all who have set an anchor go before the rest.
func workingRank(job *api.Job, member int) int {
	line := make([]int, len(job.Drawn.Committee))
	life := make([]uint64, len(line))
	for i := range line {
		line[i] = i
	}
	if job.Stage == api.Stage_STAGE_DECRYPTING {
		for i, signed := range job.BatchesSigned {
			life[i] = uint64(signed)
		}
		for _, anchor := range job.Anchors {
			life[anchor.Member-1] += 1 << 32
		}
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
