package bfv

import (
	"fmt"
	"sync"
)

// A Key is a job's public key b.
type Key struct {
	profile Profile
	data    []byte
	digest  Digest
	b       func() publicPoly // transformed on first use
}

// SumKey adds the key parts of verified dealings. A key is encoded like a
// part, so the caller may keep a running sum.
func SumKey(profile Profile, parts ...[]byte) (*Key, error) {
	if err := profile.Check(); err != nil {
		return nil, err
	}
	if len(parts) == 0 {
		// The empty sum is the zero key, which hides nothing.
		return nil, fmt.Errorf("%w: a key of no dealings", ErrThreshold)
	}
	data, err := sumPacked(profile, "a key part", profile.Degree(), parts)
	if err != nil {
		return nil, err
	}
	return ParseKey(profile, data)
}

// ParseKey decodes a job key.
func ParseKey(profile Profile, data []byte) (*Key, error) {
	if err := profile.Check(); err != nil {
		return nil, err
	}
	coefficients := make(vector, profile.Degree())
	if err := unpack("a job key", coefficients, data); err != nil {
		return nil, err
	}
	b := sync.OnceValue(func() publicPoly { return newPublicPoly(coefficients) })
	return &Key{profile: profile, data: data, digest: KeyDigest(data), b: b}, nil
}

// Bytes is the key's encoding.
func (k *Key) Bytes() []byte { return k.data }

// Digest is the key digest.
func (k *Key) Digest() Digest { return k.digest }

func (p *Params) checkKey(key *Key) error {
	if key.profile != p.Profile {
		return fmt.Errorf("%w: a %v key for a %v job", ErrMalformed, key.profile, p.Profile)
	}
	return nil
}
