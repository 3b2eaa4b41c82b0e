package ledger

import (
	"cmp"
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/node/ledger/verify"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// contribute takes a member's dealing, anchor or share.
func (n *node) contribute(ctx context.Context, w *rulespb.Write, attachment []byte) (*api.Outcome, error) {
	for {
		if outcome, err := n.check(ctx, w); outcome != nil || err != nil {
			return outcome, err
		}
		record, claim, err := n.claimOf(w)
		if err != nil {
			return nil, err
		}
		wait := n.turnstile.enter(claim)
		if wait == nil {
			defer n.turnstile.leave(claim)
			return n.verifyAndCommit(ctx, record, claim, w, attachment)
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
func (n *node) claimOf(w *rulespb.Write) (*api.Job, claim, error) {
	c := claim{round: roundOf(w.Write), operator: string(w.Signer)}
	record, err := n.state.Job(c.job)
	if err != nil {
		return nil, c, err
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
	return record, c, nil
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

func (n *node) verifyAndCommit(ctx context.Context, record *api.Job, c claim, w *rulespb.Write, attachment []byte) (*api.Outcome, error) {
	proof, err := n.proofOf(ctx, record, c.member, w.Write, attachment)
	if err != nil {
		return nil, err
	}
	// The blob travels while its proof is checked. If the proof is bad, the blob
	// lies on the disks for a while, so an operator gets that credit only once.
	stored := make(chan error, 1)
	store := func() {
		_, err := n.replica.PutBlob(ctx, attachment)
		stored <- named(err)
	}
	early := n.turnstile.trusts(c.operator)
	if early {
		go store()
	}
	if outcome, err := n.verify(ctx, c, w, proof); outcome != nil || err != nil {
		return outcome, err
	}
	if !early {
		store()
	}
	if err := <-stored; err != nil {
		return nil, err
	}
	w.KeyPart, w.SlicesHash = proof.KeyPart, proof.SlicesHash
	return n.commit(ctx, w)
}

func (n *node) proofOf(ctx context.Context, record *api.Job, member int, w *api.Write, attachment []byte) (verify.Proof, error) {
	switch {
	case w.GetDeal() != nil:
		return n.verifier.Dealing(ctx, record, member, attachment)
	case w.GetSetAnchor() != nil:
		return n.verifier.Anchor(ctx, record, member, attachment)
	}
	give := w.GetGiveShare()
	total, err := n.state.Total(record)
	if err != nil {
		return verify.Proof{}, err
	}
	return n.verifier.Share(ctx, record, total, member, len(give.AnchorHash) > 0, bfv.Share{Value: give.Value, Proof: attachment})
}

// verify returns nil and nil only for a proof that it has found good. By the time
// a processor is free, the job may have all that it needs from other replicas;
// then the write is answered unverified, and so never proposed.
func (n *node) verify(ctx context.Context, c claim, w *rulespb.Write, proof verify.Proof) (*api.Outcome, error) {
	needed := true
	err := n.pool.Do(ctx, proof.Class, func() error {
		if needed = n.state.Hub().Open(c.job).Job.GetStage() == c.stage; !needed {
			return nil
		}
		err := proof.Check()
		if err != nil {
			n.turnstile.distrust(c.operator)
			n.log.Warn("refused a proof", "job", c.job, "stage", c.stage.Name(), "member", c.member, "error", err)
		}
		return err
	})
	if err != nil || needed {
		return nil, err
	}
	n.metrics.spared.Inc()
	outcome, err := n.check(ctx, w)
	if outcome != nil {
		return outcome, nil
	}
	return nil, cmp.Or[error](err, api.Refuse(api.Reason_REASON_UNAVAILABLE, "job %d has just changed its stage", c.job))
}
