package holder

import (
	"bytes"
	"context"
	"crypto/sha256"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Piece is a member's dealing or share. It comes from [Holder.Open], and its fields are only to be read.
type Piece struct {
	Signed *api.SignedWrite
	Write  *api.Write
	Signer []byte
	// Named is what a leaf would say of it.
	Named *api.Worked_Piece
	// Work and Attachment are set once [Holder.Check] has found it sound.
	Work       *api.Work_Piece
	Attachment []byte

	id  [32]byte
	job *api.Job
	// anyway has it checked even if its poll does not need it.
	anyway bool
}

// stage returns that in which its poll takes it.
func (p *Piece) stage() api.Stage {
	if p.Named.Kind == api.Worked_KIND_DEALING {
		return api.Stage_STAGE_KEYGEN
	}
	return api.Stage_STAGE_DECRYPTING
}

// Open reads a write that a member of one of the shard's polls has signed, and that the log has taken or could take.
// It waits briefly if the box has yet to read the leaf that calls for it.
func (h *Holder) Open(ctx context.Context, signed *api.SignedWrite) (*Piece, error) {
	p, err := h.decode(signed)
	if err != nil {
		return nil, err
	}
	if !records.WriteClaim(signed).Holds() {
		return nil, errUnsigned
	}
	if err := h.place(ctx, p); err != nil {
		return nil, err
	}
	return p, nil
}

var errUnsigned = api.Refuse(api.Reason_REASON_BAD_SIGNATURE, "the write was not signed by its author")

func (h *Holder) decode(signed *api.SignedWrite) (*Piece, error) {
	w, err := records.DecodeWrite(signed, h.cfg.Network.ID)
	if err != nil {
		return nil, err
	}
	named := &api.Worked_Piece{Kind: api.Worked_KIND_SHARE, Hash: records.AttachmentHash(w)}
	if named.Job, _ = records.ContributionJob(w); w.GetDeal() != nil {
		named.Kind = api.Worked_KIND_DEALING
	}
	if (w.GetDeal() == nil && w.GetGiveShare() == nil) || len(named.Hash) != sha256.Size || len(w.Countersignature) > 0 {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "a piece is a dealing or a share, with its attachment's hash and no countersignature")
	}
	return &Piece{Signed: signed, Write: w, Signer: signed.Signer, Named: named, id: records.WriteID(signed)}, nil
}

// place finds a signed piece's poll and seat.
func (h *Holder) place(ctx context.Context, p *Piece) (err error) {
	id := p.Named.Job
	if p.job, err = h.awaitLeaf(ctx, id, api.Stage_STAGE_KEYGEN); err != nil {
		return err
	}
	if p.Named.Member = uint32(p.job.MemberNumber(p.Signer)); p.Named.Member == 0 {
		return api.Refuse(api.Reason_REASON_NOT_ALLOWED, "the signer is not on the committee of poll %d", id)
	}
	if p.job, err = h.awaitLeaf(ctx, id, p.stage()); err != nil {
		return err
	}
	if p.job.Stage.Final() {
		return errEnded(id)
	}
	if p.Named.Lasting = p.job.Spec().Locked(); p.Named.Kind == api.Worked_KIND_SHARE {
		params, err := h.verifier.Params(ctx, p.job)
		if err != nil {
			return err
		}
		p.Named.Lasting = records.Wide(params)
	}
	if taken, err := h.Judge(p); taken || err != nil {
		return err
	}
	now, err := h.cfg.Log.NowMs(ctx)
	if err == nil && p.Write.ExpiresMs <= now {
		return api.Refuse(api.Reason_REASON_EXPIRED, "the write has expired; sign it again")
	}
	return err
}

func errEnded(id uint64) error {
	return api.Refuse(api.Reason_REASON_TOO_LATE, "poll %d has ended", id)
}

// Judge says, by the log as far as the box has read it, whether a piece is taken, and otherwise refuses one that never will be.
func (h *Holder) Judge(p *Piece) (taken bool, err error) {
	job, _ := h.polls.get(p.Named.Job)
	if job == nil {
		if h.cfg.Store.Taken(intake.RowOfPiece(p.Named)) {
			return true, nil
		}
		return false, errEnded(p.Named.Job)
	}
	switch logged := loggedHash(job, p.Named); {
	case bytes.Equal(logged, p.Named.Hash):
		return true, nil
	case logged != nil:
		return false, api.Refuse(api.Reason_REASON_DUPLICATE, "poll %d has other such work from member %d", job.Id, p.Named.Member)
	case job.Stage > p.stage():
		return false, api.Refuse(api.Reason_REASON_TOO_LATE, "poll %d is %s, and takes no more such work", job.Id, job.Stage.Name())
	}
	return false, nil
}

// loggedHash returns that of the work which a poll has from a piece's seat, or nil.
func loggedHash(job *api.Job, piece *api.Worked_Piece) []byte {
	for _, dealing := range job.Dealings {
		if piece.Kind == api.Worked_KIND_DEALING && dealing.Member == piece.Member {
			return dealing.Hash
		}
	}
	for _, share := range job.Shares {
		if piece.Kind == api.Worked_KIND_SHARE && share.Member == piece.Member {
			return share.ProofHash
		}
	}
	return nil
}
