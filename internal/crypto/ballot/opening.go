package ballot

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

// An Opening shows what a ballot holds. It is as secret as the vote.
type Opening struct {
	Seed [bfv.SeedSize]byte // the encryption's randomness
	Vote bfv.Vote
}

// Bytes encodes the seed and then one byte, 0 or 1, for each counter.
func (o Opening) Bytes() []byte {
	data := bytes.Clone(o.Seed[:])
	for _, picked := range o.Vote {
		data = append(data, byte(picked))
	}
	return data
}

func parseOpening(data []byte) (Opening, error) {
	counters := len(data) - bfv.SeedSize
	if counters < 1 || counters > bfv.Standard.MaxCounters() {
		return Opening{}, fmt.Errorf("%w: an opening cannot have %d bytes", ErrMalformed, len(data))
	}
	opening := Opening{Seed: [bfv.SeedSize]byte(data), Vote: make(bfv.Vote, counters)}
	for i, picked := range data[bfv.SeedSize:] {
		if picked > 1 {
			return Opening{}, fmt.Errorf("%w: an opening's counters are 0 or 1", ErrMalformed)
		}
		opening.Vote[i] = uint64(picked)
	}
	return opening, nil
}

// A Challenge is what a voter who doubts their device asks it for instead of
// casting, and checks on another device. It lacks the voter's signature: with
// that, whoever saw it could cast the test vote, and the first ballot counts.
//
// Its JSON is the file that the command line and the voting page save.
type Challenge struct {
	// Ballot is the encoded ballot up to its signature.
	Ballot        []byte `json:"ballot"`
	SignatureHash []byte `json:"signature_hash"`
	Opening       []byte `json:"opening"`
}

// NewChallenge opens a ballot, which is then no secret and must never be cast.
func NewChallenge(data []byte, opening Opening) Challenge {
	body, signature := cutSignature(data)
	signatureHash := sha256.Sum256(signature)
	return Challenge{Ballot: bytes.Clone(body), SignatureHash: signatureHash[:], Opening: opening.Bytes()}
}

// Digest is the [Digest] of the ballot that was challenged. The voter compares
// it with the one that their device showed before it knew of the challenge.
func (c Challenge) Digest() bfv.Digest {
	_, digest := hashParts(c.Ballot, c.SignatureHash)
	return digest
}

// CheckChallenge returns the vote that a challenged ballot holds. It checks all
// that [Poll.Verify] does but the voter's signature.
func (p *Poll) CheckChallenge(c Challenge) (bfv.Vote, error) {
	if len(c.SignatureHash) != sha256.Size {
		return nil, fmt.Errorf("%w: a challenge needs the hash of its ballot's signature", ErrMalformed)
	}
	opening, err := parseOpening(c.Opening)
	if err != nil {
		return nil, err
	}
	parts, err := Split(p.Job.Params(), slices.Concat(c.Ballot, make([]byte, ed25519.SignatureSize)))
	if err != nil {
		return nil, err
	}
	if err := p.CheckCredential(parts.Credential); err != nil {
		return nil, err
	}
	if _, err := p.verifyVote(parts); err != nil {
		return nil, err
	}
	again, err := p.Job.Encrypt(p.Key, opening.Vote, opening.Seed)
	if err != nil || !bytes.Equal(again.Bytes(), parts.Ciphertext) {
		return nil, ErrWrongOpening
	}
	return opening.Vote, nil
}
