package ledger

import (
	"cmp"
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/bfv"
	"github.com/quorumglass/quorumglass/internal/job/jobpb"
	"github.com/quorumglass/quorumglass/internal/ledger/verify"
)

// contribute takes a member's dealing or share.
func (n *node) contribute(ctx context.Context, w *jobpb.Write, attachment []byte) (*api.Outcome, error) {
	for {
		if outcome, err := n.check(ctx, w); outcome != nil || err != nil {
			return outcome, err
		}
		record, claim, err := n.claimOf(ctx, w)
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

// claimOf finds the job and the seat for which a dealing or share is offered.
// The rules have let it pass, but by an estimate of the time, so the job may yet
// have to reach the stage.
func (n *node) claimOf(ctx context.Context, w *jobpb.Write) (*api.Job, claim, error) {
	c := claim{round: round{w.Write.GetDeal().GetJob(), api.Stage_STAGE_KEYGEN}, operator: string(w.Signer)}
	if share := w.Write.GetGiveShare(); share != nil {
		c.round = round{share.Job, api.Stage_STAGE_DECRYPTING}
	}
	record, err := n.jobAtLeast(ctx, c.job, c.stage)
	if err != nil {
		return nil, c, err
	}
	if c.stage == api.Stage_STAGE_KEYGEN {
		err = reached(record, record.Drawn != nil, "committee")
		for _, dealing := range record.Dealings {
			c.accepted = append(c.accepted, int(dealing.Member))
		}
	} else {
		err = reached(record, record.Closed != nil, "total")
		for _, share := range record.Shares {
			c.accepted = append(c.accepted, int(share.Member))
		}
	}
	c.threshold, c.member = int(record.Spec().Threshold), record.MemberNumber(w.Signer)
	if err == nil && c.member == 0 {
		err = api.Refuse(api.Reason_REASON_NOT_ALLOWED, "the signer is not on the committee of job %d", c.job)
	}
	return record, c, err
}

// reached refuses a request that needs a milestone which the job does not have.
func reached(record *api.Job, has bool, what string) error {
	switch {
	case has:
		return nil
	case record.Stage.Final():
		return api.Refuse(api.Reason_REASON_TOO_LATE, "job %d ended with no %s", record.Id, what)
	default:
		return api.Refuse(api.Reason_REASON_TOO_EARLY, "job %d has no %s yet", record.Id, what)
	}
}

func (n *node) verifyAndCommit(ctx context.Context, record *api.Job, c claim, w *jobpb.Write, attachment []byte) (*api.Outcome, error) {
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
	w.KeyPart = proof.KeyPart
	return n.commit(ctx, w)
}

func (n *node) proofOf(ctx context.Context, record *api.Job, member int, w *api.Write, attachment []byte) (verify.Proof, error) {
	share := w.GetGiveShare()
	if share == nil {
		return n.verifier.Dealing(ctx, record, member, attachment)
	}
	total, err := n.state.Total(record)
	if err != nil {
		return verify.Proof{}, err
	}
	return n.verifier.Share(ctx, record, total, member, bfv.Share{Value: share.Value, Proof: attachment})
}

// verify returns nil and nil only for a proof that it has found good. By the time
// a processor is free, the job may have all that it needs from other replicas;
// then the write is answered unverified, and so never proposed.
func (n *node) verify(ctx context.Context, c claim, w *jobpb.Write, proof verify.Proof) (*api.Outcome, error) {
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
