package ballot

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"strings"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

const (
	codeAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567" // that of [rand.Text]
	codeLength   = 20                                 // 100 bits
)

// A ChangeCode is the secret that, with their pass, lets a voter change their vote.
// The pass alone must not, since the registrar knows it. One code serves every turn.
type ChangeCode struct{ letters [codeLength]byte }

// NewChangeCode returns a random code.
func NewChangeCode() (c ChangeCode) {
	copy(c.letters[:], rand.Text())
	return c
}

// Text is the code as the voter saves it: four groups of five characters.
func (c ChangeCode) Text() string {
	return fmt.Sprintf("%s-%s-%s-%s", c.letters[:5], c.letters[5:10], c.letters[10:15], c.letters[15:])
}

// String leaves out the secret, so that a code cannot leak through a log line.
func (c ChangeCode) String() string { return "a change code" }

// ParseChangeCode decodes the result of [ChangeCode.Text], in either case, and with or without its hyphens.
func ParseChangeCode(text string) (c ChangeCode, err error) {
	letters := strings.ToUpper(strings.ReplaceAll(text, "-", ""))
	if len(letters) != codeLength || strings.Trim(letters, codeAlphabet) != "" {
		return c, fmt.Errorf("%w: a change code has %d characters, from A to Z and 2 to 7", ErrMalformed, codeLength)
	}
	copy(c.letters[:], letters)
	return c, nil
}

// key derives the change key of the ballot that has this header.
func (c ChangeCode) key(pass Pass, h Header) (ed25519.PrivateKey, [ed25519.PublicKeySize]byte) {
	state := transcript.New(formatV3.labels + "change-key")
	state.Absorb(h.JobDigest[:])
	state.AbsorbUint(uint64(h.Turn))
	state.Absorb(pass.Seed[:])
	state.Absorb(c.letters[:])
	seed := state.Digest()
	private := ed25519.NewKeyFromSeed(seed[:])
	return private, [ed25519.PublicKeySize]byte(private.Public().(ed25519.PublicKey))
}

// MakeChangeable is [Poll.Make] for a ballot that the same pass and code can replace, if the poll allows changes.
func (p *Poll) MakeChangeable(pass Pass, code ChangeCode, answers []question.Answer) ([]byte, Opening, error) {
	if code == (ChangeCode{}) {
		return nil, Opening{}, fmt.Errorf("%w: an empty code would let the registrar change it", ErrBadChange)
	}
	return p.fill(p.allowChange(p.firstDraft(pass), pass, code), answers)
}

// MakeChange makes the ballot that replaces parent. It takes the very pass
// and code that made the parent, even if the voter has a newer pass.
func (p *Poll) MakeChange(pass Pass, code ChangeCode, parent Stub, answers []question.Answer) ([]byte, Opening, error) {
	d, err := p.nextDraft(pass, code, parent)
	if err != nil {
		return nil, Opening{}, err
	}
	return p.fill(d, answers)
}

func (p *Poll) nextDraft(pass Pass, code ChangeCode, parent Stub) (draft, error) {
	h := p.Header(pass.Credential)
	h.Turn, h.Parent, parent.parent = parent.Turn+1, parent.Digest(), nil
	if err := p.checkTurn(h, &parent); err != nil {
		return draft{}, err
	}
	signer, key := code.key(pass, parent.Header)
	if key != parent.ChangeKey {
		return draft{}, fmt.Errorf("%w: this is not the code that it was cast with", ErrBadChange)
	}
	return p.allowChange(draft{header: h, parent: &parent, signer: signer}, pass, code), nil
}

// allowChange gives a draft its change key, unless its turn is the poll's last.
func (p *Poll) allowChange(d draft, pass Pass, code ChangeCode) draft {
	if d.header.Turn < p.Job.Params().Changes {
		_, d.header.ChangeKey = code.key(pass, d.header)
	}
	return d
}

// Changeable reports whether a later ballot may replace this one.
func (h Header) Changeable() bool { return h.ChangeKey != [ed25519.PublicKeySize]byte{} }

// checkTurn checks a header against the poll's limit on changes, and against its parent if it has one.
func (p *Poll) checkTurn(h Header, parent *Stub) error {
	switch changes := p.Job.Params().Changes; {
	case h.Turn > changes || (h.Turn == changes && h.Changeable()):
		return fmt.Errorf("%w: the poll's limit on changes is %d", ErrBadChange, changes)
	case parent == nil:
		return nil
	case !parent.Changeable():
		return fmt.Errorf("%w: the ballot to be replaced is final", ErrBadChange)
	case parent.Poll != h.Poll || parent.JobDigest != h.JobDigest:
		return fmt.Errorf("%w: the ballot to be replaced is of another poll", ErrBadChange)
	case parent.Credential != h.Credential:
		return fmt.Errorf("%w: the ballot to be replaced was cast with another pass", ErrBadChange)
	case int(parent.Turn)+1 != int(h.Turn):
		return fmt.Errorf("%w: turn %d does not follow turn %d", ErrBadChange, h.Turn, parent.Turn)
	}
	return nil
}
