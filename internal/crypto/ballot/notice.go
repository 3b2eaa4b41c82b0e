package ballot

// A change is made from its parent, which a voter on another device must fetch from the keepers.
// A notice gets the change its ticket meanwhile, and fixes its vote. It is the stub of a first
// ballot with the change's ciphertext, and zeros for the proof's hash. So no ballot fits it.
// Its withdrawal is the same, but for a first byte of 1 in that hash.

import (
	"crypto/ed25519"
	"fmt"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

var noticeProof, withdrawalProof = bfv.Digest{}, bfv.Digest{1}

// MakeNotice encrypts some answers. It returns their notice, and what makes the change of it, as [Poll.MakeChange] would.
// The same arguments give the same notice, so a later run can use its tickets. Salt is random, and shows nothing without the pass and the code.
func (p *Poll) MakeNotice(pass Pass, code ChangeCode, answers []question.Answer, salt string) (notice Stub, finish func(parent Stub) ([]byte, Opening, error), err error) {
	d, seed := p.firstDraft(pass), transcript.New(formatV3.labels+"notice-seed")
	for _, part := range [][]byte{[]byte(salt), pass.Seed[:], code.letters[:], d.header.encode(), fmt.Append(nil, answers)} {
		seed.Absorb(part)
	}
	data, opening, err := p.fillFrom(d, Opening{Seed: seed.Digest(), Answers: answers})
	if err != nil {
		return Stub{}, nil, err
	}
	first, err := StubOf(data)
	if err != nil {
		return Stub{}, nil, err
	}
	return first.withProof(pass, noticeProof), func(parent Stub) ([]byte, Opening, error) {
		d, err := p.nextDraft(pass, code, parent)
		if err != nil {
			return nil, Opening{}, err
		}
		return p.fillFrom(d, opening)
	}, nil
}

func (s Stub) withProof(pass Pass, proof bfv.Digest) Stub {
	s = newStub(s.Header, s.ciphertext, proof, nil, nil)
	copy(s.signature[:], ed25519.Sign(pass.privateKey(), s.signedMessage()))
	return s
}

// Withdrawal tells gateways that a notice's change will not be made. It is signed, or one gateway could have the others forget the voter.
func (s Stub) Withdrawal(pass Pass) Stub { return s.withProof(pass, withdrawalProof) }

// IsNotice reports whether the stub is one, or the withdrawal of one.
func (s Stub) IsNotice() bool { return (s.Turn == 0 && s.proof == noticeProof) || s.IsWithdrawal() }

// IsWithdrawal reports whether the stub is that of a notice.
func (s Stub) IsWithdrawal() bool { return s.Turn == 0 && s.proof == withdrawalProof }

// NoticeDigest is the same for a notice, its withdrawal and its change.
func (s Stub) NoticeDigest() bfv.Digest {
	state := transcript.New(formatV3.labels + "change-notice")
	state.Absorb(s.JobDigest[:])
	state.Absorb(s.Credential.Signature[:])
	state.Absorb(s.ciphertext[:])
	return state.Digest()
}
