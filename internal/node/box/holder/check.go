package holder

import (
	"bytes"
	"context"
	"crypto/sha256"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/verify"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// Check returns nil if an attachment is the piece's, and its proof holds. It keeps the attachment, which must not be changed.
// A proof that the box has found sound within a word's life is not checked again.
func (h *Holder) Check(ctx context.Context, p *Piece, attachment []byte) error {
	if p.Work != nil {
		return nil
	}
	if err := h.liars.admit(p.Signer); err != nil {
		return err
	}
	// Whoever brought the bytes answers for this, and the signer for all that follows.
	if hash := sha256.Sum256(attachment); !bytes.Equal(hash[:], p.Named.Hash) {
		return api.Refuse(api.Reason_REASON_MALFORMED, "the write does not name this attachment")
	}
	found, err := h.seats.enter(p)
	if err != nil {
		return err
	}
	defer h.Waiting()()
	if err := h.check(ctx, p, attachment, found); err != nil {
		h.seats.leave(p)
		return rpc.Refusal(err)
	}
	h.seats.hold(p)
	return nil
}

func (h *Holder) check(ctx context.Context, p *Piece, attachment []byte, found finding) error {
	proof, err := h.gather(ctx, p, attachment)
	if err != nil {
		h.noteLack(ctx, p, err)
		return err
	}
	if !found.covers(p) {
		if err := h.verifier.InTurn(ctx, proof, func() error { return h.prove(p, proof) }); err != nil {
			return err
		}
	}
	statement, err := records.AttachmentDigest(h.cfg.Scope.Era, &rulespb.Write{Id: p.id[:], Write: p.Write, KeyPart: proof.KeyPart, SlicesHash: proof.SlicesHash}, p.job)
	if err == nil {
		p.Attachment, p.Work = attachment, &api.Work_Piece{Write: p.Signed, Statement: statement[:], KeyPart: proof.KeyPart, SlicesHash: proof.SlicesHash}
	}
	return err
}

func (h *Holder) gather(ctx context.Context, p *Piece, attachment []byte) (verify.Proof, error) {
	give, job, member := p.Write.GetGiveShare(), p.job, int(p.Named.Member)
	if give == nil {
		return h.verifier.Dealing(ctx, job, member, attachment)
	}
	anchored := len(give.AnchorHash) > 0
	if anchored {
		var err error
		if job, err = h.sources.withAnchors(ctx, job); err != nil {
			return verify.Proof{}, err
		}
		if !bytes.Equal(job.AnchorOf(member), give.AnchorHash) {
			return verify.Proof{}, api.Refuse(api.Reason_REASON_MALFORMED, "poll %d has no such anchor from member %d", job.Id, member)
		}
	}
	return h.verifier.Share(ctx, job, h.sources.total, member, anchored, bfv.Share{Value: give.Value, Proof: attachment})
}

// noteLack is told why the box could not gather what a check takes.
func (h *Holder) noteLack(ctx context.Context, p *Piece, err error) {
	if _, unwanted := h.Judge(p); ctx.Err() == nil && unwanted == nil && api.ReasonOf(rpc.Refusal(err)).Retryable() {
		h.delays.noteLack()
	}
}

// prove has a processor. By now the poll may have all that it needs, and the signer may have been caught out.
func (h *Holder) prove(p *Piece, proof verify.Proof) error {
	if _, err := h.Judge(p); err != nil && !p.anyway {
		return err
	}
	if err := h.liars.admit(p.Signer); err != nil {
		return err
	}
	if p.Named.Kind == api.Worked_KIND_DEALING {
		h.cfg.Metrics.dealings.Inc()
	} else {
		h.cfg.Metrics.shares.Inc()
	}
	err := proof.Check()
	if err != nil {
		h.liars.note(p.Signer)
		h.cfg.Metrics.falsehoods.Inc()
		h.cfg.Logger.Warn("refused a proof", "poll", p.Named.Job, "stage", p.stage().Name(), "member", p.Named.Member, "error", err)
	}
	return err
}

// recall is [Holder.Check] for a piece that comes without its bytes.
func (h *Holder) recall(p *Piece) error {
	found, err := h.seats.enter(p)
	switch {
	case err != nil:
		return err
	case found.write != p.id:
		h.seats.leave(p)
		return api.Refuse(api.Reason_REASON_NOT_FOUND, "this box needs the piece's bytes")
	}
	p.Work = &api.Work_Piece{Write: p.Signed, Statement: found.statement}
	return nil
}
