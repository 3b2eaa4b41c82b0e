package bfv

import (
	"fmt"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// A Ciphertext is an encrypted vote or a sum of them. Add and Sub
// change it in place, and must not run at the same time as any other use.
type Ciphertext struct {
	profile  Profile
	elements vector // c1‖c0
}

// NewCiphertext returns the empty sum, of k slots.
func NewCiphertext(profile Profile, k int) (*Ciphertext, error) {
	if err := profile.checkSlots(k); err != nil {
		return nil, err
	}
	return &Ciphertext{profile: profile, elements: make(vector, profile.Degree()+k)}, nil
}

// ParseCiphertext decodes a ciphertext of k slots. It keeps no reference to data.
func ParseCiphertext(profile Profile, k int, data []byte) (*Ciphertext, error) {
	c, err := NewCiphertext(profile, k)
	if err != nil {
		return nil, err
	}
	if err := c.decode(data); err != nil {
		return nil, err
	}
	return c, nil
}

// Parse is [ParseCiphertext] into the memory of c, which is of no use after an error.
func (c *Ciphertext) Parse(data []byte) error { return c.decode(data) }

func (c *Ciphertext) decode(data []byte) error { return unpack("a ciphertext", c.elements, data) }

func (c *Ciphertext) c1() vector { return c.elements[:c.profile.Degree()] }
func (c *Ciphertext) c0() vector { return c.elements[c.profile.Degree():] }

// Add adds other, which must be of the same profile and k, to c.
func (c *Ciphertext) Add(other *Ciphertext) { field.AddVec(c.elements, c.elements, other.elements) }

// Sub takes other, which must be of the same profile and k, from c.
func (c *Ciphertext) Sub(other *Ciphertext) { field.SubVec(c.elements, c.elements, other.elements) }

// Bytes encodes c1‖c0.
func (c *Ciphertext) Bytes() []byte { return field.AppendPacked(nil, c.elements) }

// C0 encodes c0 alone, which is all that [Params.Tally] needs.
func (c *Ciphertext) C0() []byte { return field.AppendPacked(nil, c.c0()) }

// Digest is the digest of Bytes.
func (c *Ciphertext) Digest() Digest { return CiphertextDigest(c.Bytes()) }

func (p *Params) checkCiphertext(c *Ciphertext) error {
	if c.profile != p.Profile || len(c.elements) != p.width() {
		return fmt.Errorf("%w: a %v ciphertext of %d slots for a %v job of %d",
			ErrMalformed, c.profile, len(c.c0()), p.Profile, p.Slots)
	}
	return nil
}

// A HashedCiphertext is an encoded ciphertext with its digest. A ballot's signature and
// its proof both need that, and so it is worked out once.
type HashedCiphertext struct {
	data   []byte
	digest Digest
}

// HashCiphertext hashes any bytes as a ciphertext of this version. It refers to data.
func (v Version) HashCiphertext(data []byte) HashedCiphertext {
	return HashedCiphertext{data: data, digest: chainOf(v.label("ciphertext"), data).Digest()}
}

// Digest is the ciphertext's digest.
func (h HashedCiphertext) Digest() Digest { return h.digest }
