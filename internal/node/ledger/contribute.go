package ledger

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/verify"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/protocol/turnstile"
)

// contribute takes a member's anchor, or before edition 5 its dealing or share.
func (n *node) contribute(ctx context.Context, w *rulespb.Write, attachment []byte) (*api.Outcome, error) {
	for {
		if outcome, err := n.check(ctx, w); outcome != nil || err != nil {
			return outcome, err
		}
		if err := paused(n.limits.falsehoods, w.Signer, "proofs that fail"); err != nil {
			return nil, err
		}
		record, err := n.state.Job(turnstile.RoundOf(w.Write).Job)
		if err != nil {
			return nil, err
		}
		claim := turnstile.ClaimOf(record, w.Signer, w.Write)
		wait := n.turnstile.Enter(claim)
		if wait == nil {
			defer n.turnstile.Leave(claim)
			return n.attestAndCommit(ctx, w, attachment)
		}
		select {
		case <-wait:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (n *node) proofOf(ctx context.Context, record *api.Job, member int, w *api.Write, attachment []byte) (verify.Proof, error) {
	if w.GetSetAnchor() == nil {
		return n.proofOfWork(ctx, record, member, w, attachment)
	}
	return n.verifier.Anchor(ctx, record, member, attachment)
}

// errMovedOn means that a job wants no more of a kind of work.
var errMovedOn = api.Refuse(api.Reason_REASON_UNAVAILABLE, "the job has just changed its stage")

// verify checks a contribution's proof. By the time a processor is free, the job
// may have all that it needs from other replicas; then it returns errMovedOn.
func (n *node) verify(ctx context.Context, w *rulespb.Write, member int, proof verify.Proof) error {
	r := turnstile.RoundOf(w.Write)
	return n.verifier.InTurn(ctx, proof, func() error {
		if n.state.Hub().Open(r.Job).Job.GetStage() != r.Stage {
			n.metrics.spared.Inc()
			return errMovedOn
		}
		err := proof.Check()
		if err != nil {
			n.turnstile.Distrust(string(w.Signer))
			n.limits.falsehoods.Spend(limit.Key(w.Signer), 1)
			n.log.Warn("refused a proof", "job", r.Job, "stage", r.Stage.Name(), "member", member, "error", err)
		}
		return err
	})
}
