package ballot

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

const (
	termsSize = 8 + 4 + 4 + 8
	// CredentialSize is the size of an encoded [Credential].
	CredentialSize = termsSize + ed25519.PublicKeySize + ed25519.SignatureSize

	credentialLabel = "quorumglass/v2/credential\n"
	// passPrefix versions the text of a pass. It also keeps the text from
	// starting with "-", which shells and spreadsheets would act on.
	passPrefix = "qg2"
)

// Terms say where and how a credential counts. They are public. They name the
// job by number, so a credential can be issued before the draw.
type Terms struct {
	Job    uint64
	Serial uint32 // below the job's number of voters
	Group  uint32 // an index into the job's groups, or 0 if it has none
	Weight uint64 // at least 1
}

// A Credential is the registrar's word that the holder of a key may vote once.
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
	b = binary.LittleEndian.AppendUint64(b, c.Job)
	b = binary.LittleEndian.AppendUint32(b, c.Serial)
	b = binary.LittleEndian.AppendUint32(b, c.Group)
	return binary.LittleEndian.AppendUint64(b, c.Weight)
}

func (c Credential) signedMessage(network [32]byte) []byte {
	message := append([]byte(credentialLabel), network[:]...)
	return append(c.appendTo(message), c.Voter[:]...)
}

// Bytes is the credential's encoding.
func (c Credential) Bytes() []byte {
	b := c.appendTo(make([]byte, 0, CredentialSize))
	return append(append(b, c.Voter[:]...), c.Signature[:]...)
}

// AsVoter is what the proof of the holder's vote is made for.
func (c Credential) AsVoter() bfv.Voter {
	return bfv.Voter{Credential: c.Bytes(), Weight: c.Weight, Group: c.Group}
}

// ParseCredential decodes a credential. It does not check the signature.
func ParseCredential(data []byte) (Credential, error) {
	if len(data) != CredentialSize {
		return Credential{}, fmt.Errorf("%w: a credential has %d bytes, not %d", ErrMalformed, CredentialSize, len(data))
	}
	return Credential{
		Terms: Terms{
			Job:    binary.LittleEndian.Uint64(data),
			Serial: binary.LittleEndian.Uint32(data[8:]),
			Group:  binary.LittleEndian.Uint32(data[12:]),
			Weight: binary.LittleEndian.Uint64(data[16:]),
		},
		Voter:     [ed25519.PublicKeySize]byte(data[termsSize:]),
		Signature: [ed25519.SignatureSize]byte(data[termsSize+ed25519.PublicKeySize:]),
	}, nil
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
	mac.Write(terms.appendTo(append([]byte("quorumglass/v2/pass-seed\n"), network[:]...)))
	p := Pass{Seed: [ed25519.SeedSize]byte(mac.Sum(nil))}
	p.Credential = Issue(registrar, network, terms, p.publicKey())
	return p
}

func (p Pass) privateKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(p.Seed[:]) }

func (p Pass) publicKey() [ed25519.PublicKeySize]byte {
	return [ed25519.PublicKeySize]byte(p.privateKey().Public().(ed25519.PublicKey))
}

// Text encodes the pass, secret included, in 163 characters that are safe in
// URLs and CSV files. The seed takes the place of the key that it derives.
func (p Pass) Text() string {
	withSeed := p.Credential
	withSeed.Voter = p.Seed
	return passPrefix + base64.RawURLEncoding.EncodeToString(withSeed.Bytes())
}

// String leaves out the secret, so that a pass cannot leak through a log line.
func (p Pass) String() string { return fmt.Sprintf("pass %d of job %d", p.Serial, p.Job) }

// ParsePass decodes the result of [Pass.Text]. It does not check the signature.
func ParsePass(text string) (Pass, error) {
	length := len(passPrefix) + base64.RawURLEncoding.EncodedLen(CredentialSize)
	if len(text) != length || text[:len(passPrefix)] != passPrefix {
		return Pass{}, fmt.Errorf("%w: a credential is %d characters that begin with %q", ErrMalformed, length, passPrefix)
	}
	data, err := base64.RawURLEncoding.Strict().DecodeString(text[len(passPrefix):])
	if err != nil {
		return Pass{}, fmt.Errorf("%w: credential: %v", ErrMalformed, err)
	}
	withSeed, err := ParseCredential(data)
	if err != nil {
		return Pass{}, err
	}
	p := Pass{Credential: withSeed, Seed: withSeed.Voter}
	p.Voter = p.publicKey()
	return p, nil
}
