package ballot

import (
	"errors"
	"fmt"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
)

var errNotRegistered = fmt.Errorf("%w: the job's registrar did not sign it", ErrIneligible)

// CheckCredential refuses with [ErrIneligible] a credential that gives no right to vote in the poll.
func (p *Poll) CheckCredential(c Credential) error {
	if err := p.checkTerms(c); err != nil {
		return err
	}
	if !p.registrarClaim(c).Holds() {
		return errNotRegistered
	}
	return nil
}

func (p *Poll) checkTerms(c Credential) error {
	params := p.Job.Params()
	switch {
	case c.Job != p.Number:
		return fmt.Errorf("%w: it is for job %d, not %d", ErrIneligible, c.Job, p.Number)
	case c.Serial >= params.MaxBallots:
		return fmt.Errorf("%w: serial %d is not below the job's %d voters", ErrIneligible, c.Serial, params.MaxBallots)
	}
	if err := params.CheckVoter(c.AsVoter()); err != nil {
		return fmt.Errorf("%w: %v", ErrIneligible, err)
	}
	return nil
}

func (p *Poll) registrarClaim(c Credential) signature.Claim {
	return signature.Claim{Key: p.Registrar, Message: c.signedMessage(p.Job.Network()), Signature: c.Signature[:]}
}

// Verify checks a ballot's credential, signature and proof, the cheapest
// first. It fails with [ErrMalformed], [ErrIneligible], [ErrBadSignature] or
// [ErrBadProof]. It keeps no reference to data.
func (p *Poll) Verify(data []byte) (*Ballot, error) {
	verdict := p.VerifyEach([][]byte{data})[0]
	return verdict.Ballot, verdict.Err
}

// A Verdict is a verified ballot, or the reason why there is none.
type Verdict struct {
	Ballot *Ballot
	Err    error
}

// A Signed is a ballot whose credential and signature hold. Its proof is yet to be
// checked, and that is most of the work. It refers to the ballot's bytes.
type Signed struct {
	Entry
	Data       []byte
	Ciphertext []byte
	parts      Parts
}

// CheckSigned is the first half of [Poll.Verify], and [Poll.VerifyProof] the second.
func (p *Poll) CheckSigned(data []byte) (*Signed, error) {
	signed, errs := p.checkSigned([][]byte{data})
	return signed[0], errs[0]
}

// VerifyProof completes the check of a ballot that [Poll.CheckSigned] has passed.
func (p *Poll) VerifyProof(s *Signed) (*Ballot, error) {
	ciphertext, err := p.verifyVote(s.parts)
	if err != nil {
		return nil, err
	}
	return &Ballot{Entry: s.Entry, Ciphertext: ciphertext}, nil
}

// VerifyEach gives each ballot the verdict of [Poll.Verify], whatever its
// company. It saves time by checking the signatures together.
func (p *Poll) VerifyEach(ballots [][]byte) []Verdict {
	verdicts := make([]Verdict, len(ballots))
	signed, errs := p.checkSigned(ballots)
	for i := range verdicts {
		verdicts[i].Err = errs[i]
		if errs[i] == nil {
			verdicts[i].Ballot, verdicts[i].Err = p.VerifyProof(signed[i])
		}
	}
	return verdicts
}

// checkSigned gives each ballot either a Signed or an error.
func (p *Poll) checkSigned(ballots [][]byte) ([]*Signed, []error) {
	signed, errs := make([]*Signed, len(ballots)), make([]error, len(ballots))
	var claims []signature.Claim
	for i, data := range ballots {
		parts, err := Split(p.Job.Params(), data)
		if err == nil {
			err = p.checkTerms(parts.Credential)
		}
		errs[i] = err
		if err != nil {
			continue
		}
		hashes := hashBallot(data)
		signed[i] = &Signed{Entry: hashes.entry(parts.Credential.Terms), Data: data, Ciphertext: parts.Ciphertext, parts: parts}
		own := signature.Claim{Key: parts.Credential.Voter[:], Message: hashes.signed, Signature: parts.Signature}
		claims = append(claims, p.registrarClaim(parts.Credential), own)
	}
	if claims == nil {
		return signed, errs
	}
	holds := signature.WhichHold(claims)
	for i := range signed {
		if signed[i] == nil {
			continue
		}
		switch {
		case !holds[0]:
			signed[i], errs[i] = nil, errNotRegistered
		case !holds[1]:
			signed[i], errs[i] = nil, ErrBadSignature
		}
		holds = holds[2:]
	}
	return signed, errs
}

func (h hashes) entry(t Terms) Entry {
	return Entry{Serial: t.Serial, Group: t.Group, Weight: t.Weight, Digest: h.ballot, CiphertextDigest: h.ciphertext}
}

func (p *Poll) verifyVote(parts Parts) (*bfv.Ciphertext, error) {
	ciphertext, err := p.Job.VerifyVote(p.Key, parts.Credential.AsVoter(), parts.Ciphertext, parts.Proof)
	switch {
	case errors.Is(err, bfv.ErrMalformed):
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrBadProof, err)
	}
	return ciphertext, nil
}
