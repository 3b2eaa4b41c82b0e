package ledger

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/node/ledger/verify"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// contribute takes a member's dealing, anchor or share.
func (n *node) contribute(ctx context.Context, w *rulespb.Write, attachment []byte) (*api.Outcome, error) {
	for {
		if outcome, err := n.check(ctx, w); outcome != nil || err != nil {
			return outcome, err
		}
		if err := paused(n.limits.falsehoods, w.Signer, "proofs that fail"); err != nil {
			return nil, err
		}
		claim, err := n.claimOf(w)
		if err != nil {
			return nil, err
		}
		wait := n.turnstile.enter(claim)
		if wait == nil {
			defer n.turnstile.leave(claim)
			return n.attestAndCommit(ctx, w, attachment)
		}
		select {
		case <-wait:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// claimOf describes a contribution that the rules have let pass, so that its
// job has reached the stage and its signer is a member.
func (n *node) claimOf(w *rulespb.Write) (claim, error) {
	c := claim{round: roundOf(w.Write), operator: string(w.Signer)}
	record, err := n.state.Job(c.job)
	if err != nil {
		return c, err
	}
	c.threshold, c.member = int(record.Spec().Threshold), record.MemberNumber(w.Signer)
	switch c.stage {
	case api.Stage_STAGE_KEYGEN:
		c.accepted = membersOf(record.Dealings)
	case api.Stage_STAGE_VOTING:
		c.accepted, c.threshold = membersOf(record.Anchors), len(record.Drawn.Committee)
	default:
		c.accepted = membersOf(record.Shares)
	}
	return c, nil
}

func roundOf(w *api.Write) round {
	switch {
	case w.GetDeal() != nil:
		return round{w.GetDeal().Job, api.Stage_STAGE_KEYGEN}
	case w.GetSetAnchor() != nil:
		return round{w.GetSetAnchor().Job, api.Stage_STAGE_VOTING}
	}
	return round{w.GetGiveShare().GetJob(), api.Stage_STAGE_DECRYPTING}
}

func membersOf[W interface{ GetMember() uint32 }](work []W) []int {
	members := make([]int, len(work))
	for i, w := range work {
		members[i] = int(w.GetMember())
	}
	return members
}

func (n *node) proofOf(ctx context.Context, record *api.Job, member int, w *api.Write, attachment []byte) (verify.Proof, error) {
	switch {
	case w.GetDeal() != nil:
		return n.verifier.Dealing(ctx, record, member, attachment)
	case w.GetSetAnchor() != nil:
		return n.verifier.Anchor(ctx, record, member, attachment)
	}
	give := w.GetGiveShare()
	return n.verifier.Share(ctx, record, n.blobs.Total, member, len(give.AnchorHash) > 0, bfv.Share{Value: give.Value, Proof: attachment})
}

// errMovedOn means that a job wants no more of a kind of work.
var errMovedOn = api.Refuse(api.Reason_REASON_UNAVAILABLE, "the job has just changed its stage")

// verify checks a contribution's proof. By the time a processor is free, the job
// may have all that it needs from other replicas; then it returns errMovedOn.
func (n *node) verify(ctx context.Context, w *rulespb.Write, member int, proof verify.Proof) error {
	r := roundOf(w.Write)
	return n.verifier.InTurn(ctx, proof, func() error {
		if n.state.Hub().Open(r.job).Job.GetStage() != r.stage {
			n.metrics.spared.Inc()
			return errMovedOn
		}
		err := proof.Check()
		if err != nil {
			n.turnstile.distrust(string(w.Signer))
			n.limits.falsehoods.Spend(limit.Key(w.Signer), 1)
			n.log.Warn("refused a proof", "job", r.job, "stage", r.stage.Name(), "member", member, "error", err)
		}
		return err
	})
}
