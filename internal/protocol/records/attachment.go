package records

import (
	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// AttachmentLabel is that of the statement that a write's attachment is sound.
const AttachmentLabel = "quorumglass/v2/attachment"

// An Attached is a decoded write, with what the rules take from its attachment.
type Attached interface {
	GetId() []byte
	GetWrite() *api.Write
	GetKeyPart() []byte
	GetSlicesHash() []byte
}

// AttachmentDigest is that of the statement "I hold this write's attachment, it verifies for this
// job, and this is what the state takes from it". For an epoch key the job is nil.
//
// The write's id covers the attachment's hash, and with it an anchor's commitment,
// and a share's value and anchor. The rest keeps the statement from being carried
// to another history, in which a job of the same number is another job.
func AttachmentDigest(era [32]byte, w Attached, job *api.Job) (digest [32]byte, err error) {
	isShare := w.GetWrite().GetGiveShare() != nil
	needsKey := isShare || w.GetWrite().GetSetAnchor() != nil
	switch {
	case job != nil && job.Drawn == nil:
		return digest, api.Refuse(api.Reason_REASON_TOO_EARLY, "job %d has no committee yet", job.Id)
	case needsKey && job.GetKeyed() == nil:
		return digest, api.Refuse(api.Reason_REASON_TOO_EARLY, "job %d has no key yet", job.GetId())
	case isShare && job.GetClosed() == nil:
		return digest, api.Refuse(api.Reason_REASON_TOO_EARLY, "job %d has no total yet", job.GetId())
	}
	chain := transcript.New(AttachmentLabel)
	for _, field := range [][]byte{era[:], w.GetId(), w.GetKeyPart(), w.GetSlicesHash(), job.GetDrawn().GetJobDigest()} {
		chain.Absorb(field)
	}
	if needsKey {
		// The key's digest does not fix the slices: two dealings can have one key part.
		chain.Absorb(job.Keyed.KeyDigest)
		for _, dealing := range job.Keyed.Dealings {
			chain.Absorb(dealing.Hash)
		}
	}
	if isShare {
		decryption := Decryption(job)
		chain.Absorb(decryption[:])
	}
	return chain.Digest(), nil
}
