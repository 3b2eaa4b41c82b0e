package ballot

// A change is made from its parent, which a voter on another device must fetch from the keepers.
// A notice gets the change its ticket meanwhile, and fixes its vote. It is the stub of a first
// ballot with the change's ciphertext, and zeros for the proof's hash. So no ballot fits it.

import (
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// MakeNotice encrypts some answers. It returns their notice, and what makes the change of it, as [Poll.MakeChange] would.
func (p *Poll) MakeNotice(pass Pass, code ChangeCode, answers []question.Answer) (notice Stub, finish func(parent Stub) ([]byte, Opening, error), err error) {
	data, opening, err := p.Make(pass, answers)
	if err != nil {
		return Stub{}, nil, err
	}
	first, err := StubOf(data)
	if err != nil {
		return Stub{}, nil, err
	}
	notice = newStub(first.Header, first.ciphertext, bfv.Digest{}, nil, nil)
	copy(notice.signature[:], ed25519.Sign(pass.privateKey(), notice.signedMessage()))
	return notice, func(parent Stub) ([]byte, Opening, error) {
		d, err := p.nextDraft(pass, code, parent)
		if err != nil {
			return nil, Opening{}, err
		}
		return p.fillFrom(d, opening)
	}, nil
}

// IsNotice reports whether the stub is one.
func (s Stub) IsNotice() bool { return s.Turn == 0 && s.proof == bfv.Digest{} }

// NoticeDigest is the same for a notice and its change.
func (s Stub) NoticeDigest() bfv.Digest {
	state := transcript.New(formatV3.labels + "change-notice")
	state.Absorb(s.JobDigest[:])
	state.Absorb(s.Credential.Signature[:])
	state.Absorb(s.ciphertext[:])
	return state.Digest()
}
