package ballot

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// A draft is a ballot that has yet to get its vote, with the key that is to sign it.
type draft struct {
	header Header
	parent *Stub
	signer ed25519.PrivateKey
}

func (p *Poll) firstDraft(pass Pass) draft {
	return draft{header: p.Header(pass.Credential), signer: pass.privateKey()}
}

func (d draft) seal(ciphertext, proof []byte) []byte {
	d.header.ciphertextSize = len(ciphertext)
	s, _ := Parts{Header: d.header, Ciphertext: ciphertext, Proof: proof, parent: d.parent}.hash()
	copy(s.signature[:], ed25519.Sign(d.signer, s.signedMessage()))
	return s.around(ciphertext, proof)
}

// Make encrypts, proves and signs one answer for each question, in a ballot that
// can never be changed. The opening reveals them: keep it only for [NewChallenge].
//
// Make does not check the pass; [Poll.CheckCredential] does.
func (p *Poll) Make(pass Pass, answers []question.Answer) ([]byte, Opening, error) {
	return p.fill(p.firstDraft(pass), answers)
}

// seedFor returns a fresh seed. Two ballots from one would show the difference of their votes, and a challenge of
// either would open both. A cloned machine can repeat its random bytes, so all that may differ is hashed in too.
func (d draft) seedFor(answers []question.Answer) [bfv.SeedSize]byte {
	var random [bfv.SeedSize]byte
	rand.Read(random[:])
	state := transcript.New(formatV3.labels + "ballot-seed")
	state.Absorb(random[:])
	state.Absorb(d.signer)
	state.Absorb(d.header.encode())
	state.Absorb(fmt.Append(nil, answers))
	return state.Digest()
}

func (p *Poll) fill(d draft, answers []question.Answer) ([]byte, Opening, error) {
	opening := Opening{Seed: d.seedFor(answers)}
	for _, answer := range answers {
		opening.Answers = append(opening.Answers, append(question.Answer{}, answer...))
	}
	return p.fillFrom(d, opening)
}

func (p *Poll) fillFrom(d draft, opening Opening) ([]byte, Opening, error) {
	if d.header.Credential.Version() != p.Job.Params().Version {
		return nil, Opening{}, errOtherVersion
	}
	ciphertext, proof, err := p.Job.EncryptVote(p.Key, d.header.AsVoter(), opening.Answers, opening.Seed)
	if err != nil {
		return nil, Opening{}, err
	}
	return d.seal(ciphertext, proof), opening, nil
}

// Seal joins any ciphertext and proof into a signed ballot, under the pass's [Poll.Header].
func (p *Poll) Seal(pass Pass, ciphertext, proof []byte) []byte {
	return p.firstDraft(pass).seal(ciphertext, proof)
}

// Seal is [Poll.Seal] for a pass of version 2, which names its poll.
func Seal(pass Pass, ciphertext, proof []byte) []byte {
	return draft{header: Header{Credential: pass.Credential}, signer: pass.privateKey()}.seal(ciphertext, proof)
}
