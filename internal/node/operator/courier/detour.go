package courier

// A piece's way through the replicas, when the boxes have had their time.

import (
	"context"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// isCrowded is one replica's word, and so may only slow a piece.
func (c *Courier) isCrowded() bool { return c.ledger.Pool.Rush.Load() || c.ledger.Pool.Swamped() }

// ensure gives the piece to each of Q replicas in turn, unless that one says that it has no need of it.
// Stages often last because other members are slow, and to ask costs far less than to send.
// One that cannot answer in a rush is spared a piece that is said to be taken: the seat sees to it later that this was true.
func (s *sending) ensure(ctx context.Context) error {
	report := s.awaitRation(ctx)
	defer report(harmless)
	for turn := 0; turn < s.quorum && ctx.Err() == nil; turn++ {
		atReplica, settled := s.ledger.Pool.Insist(ctx, turn), s.settled.Load()
		if turn > 0 || settled || s.held.Load() { // or the log can hardly have it
			wanted, err := s.isWanted(atReplica)
			if !wanted || (err != nil && (ctx.Err() != nil || (settled && s.ledger.Pool.Rush.Load()))) {
				continue
			}
			if settled && err == nil { // the log belies the carrier
				report(needed)
			}
		}
		err := s.relay(atReplica)
		if s.held.Load() {
			report(inVain)
		} else if err == nil { // the copy has overtaken the piece
			report(needed)
		}
		if err != nil && !isNeedless(err) {
			return err
		}
	}
	return rpc.Refusal(ctx.Err())
}

// awaitRation returns once the piece has had its turn, or has no more need of one.
func (s *sending) awaitRation(ctx context.Context) (report func(worth)) {
	began, longest := time.Now(), min(time.Until(s.halfway()), longestQueue)
	choose := func() *ration { return s.chooseRation(time.Since(began) >= longest) }
	for r := choose(); r != nil && ctx.Err() == nil; r = choose() {
		waiting, leave := context.WithCancel(ctx)
		go sleep.Every(waiting, chooseEvery, func(time.Duration) {
			if choose() != r {
				leave()
			}
		})
		report, err := r.await(waiting, s.Errand)
		if leave(); err == nil {
			return report
		}
	}
	return func(worth) {}
}

// chooseRation returns nil unless there is a sign that a detour would do harm.
// An overdue piece has waited so long that the turns of those ahead of it might outlast its window.
func (s *sending) chooseRation(overdue bool) *ration {
	switch {
	case overdue && (s.settled.Load() || !s.held.Load()), s.isShutOut():
		return nil
	case s.ledger.Pool.Swamped():
		return s.whileSwamped
	case s.ledger.Pool.Rush.Load() && !s.settled.Load() && !s.refused.Load():
		return s.rationOf(s.Job.Requested.Shard)
	}
	return nil
}

// isShutOut reports whether the boxes have said nothing, of this piece or any other, for as long as its member can wait.
// Boxes that are only late go on speaking of earlier work.
func (s *sending) isShutOut() bool {
	due := time.UnixMilli(max(s.Job.Drawn.GetTimeMs(), s.Job.Closed.GetTimeMs()))
	return !s.held.Load() && !s.settled.Load() && min(s.Silence(s.Job), s.ledger.Now().Sub(due)) >= records.LongestSilence
}

// isWanted is true unless a replica says otherwise. It asks for a later stage, so that
// one that lags catches up before it answers, and draws no copy of what the log has.
func (s *sending) isWanted(ctx context.Context) (bool, error) {
	stage := api.Stage_STAGE_KEYGEN
	if s.Write.GetGiveShare() != nil {
		stage = api.Stage_STAGE_DECRYPTING
	}
	response, err := s.ledger.GetJob(s.ledger.BeforeSeal(ctx), &api.GetJobRequest{Id: s.Job.Id, AtLeast: stage + 1})
	job := response.GetJob()
	has := hasMember(job.GetShares(), s.Member) || (stage == api.Stage_STAGE_KEYGEN && hasMember(job.GetDealings(), s.Member))
	return !has && job.GetStage() <= stage, err
}

func (s *sending) relay(ctx context.Context) error {
	if ctx.Err() != nil {
		return rpc.Refusal(ctx.Err())
	}
	s.detoured()
	_, err := s.ledger.Submit(ctx, s.request)
	return err
}

func hasMember[M interface{ GetMember() uint32 }](accepted []M, member int) bool {
	return slices.ContainsFunc(accepted, func(m M) bool { return int(m.GetMember()) == member })
}
