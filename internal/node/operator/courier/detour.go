package courier

// A piece's way through the replicas, when the boxes have had their time.

import (
	"context"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// isCrowded is one replica's word, and so may only slow a piece.
func (c *Courier) isCrowded() bool { return c.ledger.Pool.Rush.Load() || c.ledger.Pool.Swamped() }

// ensure gives the piece to each of Q replicas in turn, unless that one says that it has no need of it.
// Stages often last because other members are slow, and to ask costs far less than to send.
// One that cannot answer in a rush is spared a piece that is said to be taken: the seat sees to it later that this was true.
func (s *sending) ensure(ctx context.Context) (err error) {
	report := func(worth) {}
	if s.isCrowded() {
		if report = s.awaitRation(ctx); ctx.Err() != nil {
			return rpc.Refusal(ctx.Err())
		}
	}
	began := time.Now()
	for turn := range s.quorum {
		atReplica, settled := s.ledger.Pool.Insist(ctx, turn), s.settled.Load()
		wanted, err := s.isWanted(atReplica)
		if !wanted || (err != nil && (ctx.Err() != nil || (settled && s.ledger.Pool.Rush.Load()))) {
			continue
		}
		if settled && err == nil { // the log belies the carrier
			report(needed)
		}
		sent := time.Now()
		err = s.relay(atReplica)
		if !s.held.Load() && (time.Since(sent) < longestPatience || s.isUnreached(s.Job)) { // the copy has overtaken the piece
			report(needed)
		}
		if report(inVain); err != nil {
			return err
		}
	}
	if time.Since(began) < quickLook {
		report(harmless)
	}
	report(inVain)
	return rpc.Refusal(ctx.Err())
}

// awaitRation leaves the queue in good time if no box is at work on the piece. Those ahead of it may all be
// in vain, as when their polls lack members, and their turns would then outlast its window.
func (s *sending) awaitRation(ctx context.Context) (report func(worth)) {
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	defer time.AfterFunc(min(time.Until(s.halfway()), longestQueue), func() {
		if s.settled.Load() || !s.held.Load() {
			leave()
		}
	}).Stop()
	return s.ration.await(ctx, s.Errand)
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
	if _, err := s.ledger.Submit(ctx, s.request); !isNeedless(err) {
		return err
	}
	return nil
}

func hasMember[M interface{ GetMember() uint32 }](accepted []M, member int) bool {
	return slices.ContainsFunc(accepted, func(m M) bool { return int(m.GetMember()) == member })
}
