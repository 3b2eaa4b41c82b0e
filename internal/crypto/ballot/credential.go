package ballot

import (
	"cmp"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

// Terms say where and how a credential counts. They are public. They name a roll, or
// in version 2 a job, by its number, so a credential can be issued before any draw.
type Terms struct {
	// Roll makes the terms version 3's. They then name no poll, and Job is 0.
	Roll uint64
	Job  uint64
	// Serial is the voter's number. Its Generation rises when their pass is replaced, and is 0 in version 2.
	Serial, Generation uint32
	Group              uint32 // the voter's cell in the roll, or their group in the job; 0 if there are none
	Weight             uint64 // at least 1
}

// Version is that of the polls in which the terms count.
func (c Terms) Version() bfv.Version { return c.format().version }

// RollID is the id of the terms' roll. A job of version 2 is its own roll.
func (c Terms) RollID() uint64 { return cmp.Or(c.Roll, c.Job) }

func (c Terms) format() *format {
	if c.Roll == 0 {
		return formatV2
	}
	return formatV3
}

// A Credential is the registrar's word that the holder of a key may vote.
type Credential struct {
	Terms
	Voter     [ed25519.PublicKeySize]byte
	Signature [ed25519.SignatureSize]byte // the registrar's, over the network's id and the fields above
}

// Issue signs a credential for a voter who has a key already.
func Issue(registrar ed25519.PrivateKey, network [32]byte, terms Terms, voter [ed25519.PublicKeySize]byte) Credential {
	c := Credential{Terms: terms, Voter: voter}
	copy(c.Signature[:], ed25519.Sign(registrar, c.signedMessage(network)))
	return c
}

func (c Terms) appendTo(b []byte) []byte {
	b = binary.LittleEndian.AppendUint64(b, c.RollID())
	b = binary.LittleEndian.AppendUint32(b, c.Serial)
	if c.Version() == bfv.V3 {
		b = binary.LittleEndian.AppendUint32(b, c.Generation)
	}
	b = binary.LittleEndian.AppendUint32(b, c.Group)
	return binary.LittleEndian.AppendUint64(b, c.Weight)
}

func (c Credential) signedMessage(network [32]byte) []byte {
	message := append(c.format().signingLabel("credential"), network[:]...)
	return append(c.appendTo(message), c.Voter[:]...)
}

// Bytes is the credential's encoding.
func (c Credential) Bytes() []byte {
	b := c.appendTo(make([]byte, 0, credentialSizeV3))
	return append(append(b, c.Voter[:]...), c.Signature[:]...)
}

// AsVoter is what the proof of the holder's vote is made for in version 2. [Header.AsVoter] serves both versions.
func (c Credential) AsVoter() bfv.Voter {
	return bfv.Voter{Credential: c.Bytes(), Weight: c.Weight, Group: c.Group}
}

// ParseCredential decodes a credential of either version. It does not check the signature.
func ParseCredential(data []byte) (Credential, error) {
	if len(data) == credentialSizeV3 {
		return formatV3.parseCredential(data)
	}
	return formatV2.parseCredential(data)
}

func (f *format) parseCredential(data []byte) (c Credential, err error) {
	if len(data) != f.credentialSize {
		return c, fmt.Errorf("%w: a credential has %d bytes, not %d", ErrMalformed, f.credentialSize, len(data))
	}
	r := reader(data)
	if f == formatV3 {
		c.Roll, c.Serial, c.Generation = r.uint64(), r.uint32(), r.uint32()
	} else {
		c.Job, c.Serial = r.uint64(), r.uint32()
	}
	c.Group, c.Weight = r.uint32(), r.uint64()
	r.fill(c.Voter[:], c.Signature[:])
	if c.format() != f {
		return Credential{}, fmt.Errorf("%w: a credential names no roll", ErrMalformed)
	}
	return c, nil
}

// A Pass is all that a voter needs: a credential and the secret of its key.
// Whoever holds it can vote.
type Pass struct {
	Credential
	Seed [ed25519.SeedSize]byte `json:"-"` // kept out of JSON logs
}

// IssuePass makes a key for a voter and signs a credential for it.
func IssuePass(registrar ed25519.PrivateKey, network [32]byte, terms Terms) Pass {
	var p Pass
	rand.Read(p.Seed[:])
	p.Credential = Issue(registrar, network, terms, p.publicKey())
	return p
}

// DerivePass is [IssuePass] with a voter's key that only the registrar can work out, and can work out again.
func DerivePass(registrar ed25519.PrivateKey, network [32]byte, terms Terms) Pass {
	mac := hmac.New(sha256.New, registrar.Seed())
	mac.Write(terms.appendTo(append(terms.format().signingLabel("pass-seed"), network[:]...)))
	p := Pass{Seed: [ed25519.SeedSize]byte(mac.Sum(nil))}
	p.Credential = Issue(registrar, network, terms, p.publicKey())
	return p
}

func (p Pass) privateKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(p.Seed[:]) }

func (p Pass) publicKey() [ed25519.PublicKeySize]byte {
	return [ed25519.PublicKeySize]byte(p.privateKey().Public().(ed25519.PublicKey))
}

// Text encodes the pass, secret included, in 169 characters (163 in version 2) that are safe in
// URLs and CSV files. The seed takes the place of the key that it derives.
func (p Pass) Text() string {
	withSeed := p.Credential
	withSeed.Voter = p.Seed
	return p.format().passPrefix + base64.RawURLEncoding.EncodeToString(withSeed.Bytes())
}

// String leaves out the secret, so that a pass cannot leak through a log line.
func (p Pass) String() string {
	if p.Version() == bfv.V3 {
		return fmt.Sprintf("pass %d of roll %d", p.Serial, p.Roll)
	}
	return fmt.Sprintf("pass %d of job %d", p.Serial, p.Job)
}

// ParsePass decodes the result of [Pass.Text]. It does not check the signature.
func ParsePass(text string) (Pass, error) {
	f := formatV3
	if strings.HasPrefix(text, formatV2.passPrefix) {
		f = formatV2
	}
	encoded, ok := strings.CutPrefix(text, f.passPrefix)
	if length := len(f.passPrefix) + base64.RawURLEncoding.EncodedLen(f.credentialSize); !ok || len(text) != length {
		return Pass{}, fmt.Errorf("%w: a credential is %d characters that begin with %q", ErrMalformed, length, f.passPrefix)
	}
	data, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	if err != nil {
		return Pass{}, fmt.Errorf("%w: credential: %v", ErrMalformed, err)
	}
	withSeed, err := f.parseCredential(data)
	if err != nil {
		return Pass{}, err
	}
	p := Pass{Credential: withSeed, Seed: withSeed.Voter}
	p.Voter = p.publicKey()
	return p, nil
}
