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

// A candidate is a ballot that has passed every check so far.
type candidate struct {
	Parts
	data    []byte
	hashes  hashes
	verdict *Verdict
}

// VerifyEach gives each ballot the verdict of [Poll.Verify], whatever its
// company. It saves time by checking the signatures together.
func (p *Poll) VerifyEach(ballots [][]byte) []Verdict {
	verdicts := make([]Verdict, len(ballots))
	var candidates []*candidate
	for i, data := range ballots {
		parts, err := Split(p.Job.Params(), data)
		if err == nil {
			err = p.checkTerms(parts.Credential)
		}
		if verdicts[i].Err = err; err == nil {
			candidates = append(candidates, &candidate{Parts: parts, data: data, verdict: &verdicts[i]})
		}
	}
	candidates = keepSigned(candidates, errNotRegistered, func(c *candidate) signature.Claim {
		return p.registrarClaim(c.Credential)
	})
	candidates = keepSigned(candidates, ErrBadSignature, func(c *candidate) signature.Claim {
		c.hashes = hashBallot(c.data)
		return signature.Claim{Key: c.Credential.Voter[:], Message: c.hashes.signed, Signature: c.Signature}
	})
	for _, c := range candidates {
		ciphertext, err := p.verifyVote(c.Parts)
		if c.verdict.Err = err; err == nil {
			c.verdict.Ballot = &Ballot{Entry: c.hashes.entry(c.Credential.Terms), Ciphertext: ciphertext}
		}
	}
	return verdicts
}

func (h hashes) entry(t Terms) Entry {
	return Entry{Serial: t.Serial, Group: t.Group, Weight: t.Weight, Digest: h.ballot, CiphertextDigest: h.ciphertext}
}

// keepSigned returns the candidates whose claims hold, and refuses the others.
func keepSigned(candidates []*candidate, refusal error, claimOf func(*candidate) signature.Claim) (kept []*candidate) {
	claims := make([]signature.Claim, len(candidates))
	for i, c := range candidates {
		claims[i] = claimOf(c)
	}
	for i, holds := range signature.WhichHold(claims) {
		if holds {
			kept = append(kept, candidates[i])
		} else {
			candidates[i].verdict.Err = refusal
		}
	}
	return kept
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
