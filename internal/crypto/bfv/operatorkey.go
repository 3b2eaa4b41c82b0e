package bfv

import (
	"crypto/rand"
	"fmt"
	"sync"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// An OperatorSecret opens the slices that dealers encrypt to one operator in
// one epoch. It holds only a seed, and derives the rest whenever it is used.
type OperatorSecret struct {
	profile Profile
	network [32]byte

	mu   sync.Mutex
	seed [SeedSize]byte
}

// GenerateOperatorSecret draws a new secret from the operating system.
func GenerateOperatorSecret(profile Profile, network [32]byte) (*OperatorSecret, error) {
	seed := make([]byte, SeedSize)
	defer clear(seed)
	rand.Read(seed)
	return NewOperatorSecret(profile, network, seed)
}

// NewOperatorSecret restores the secret whose [OperatorSecret.Seed] was stored. It copies the seed.
func NewOperatorSecret(profile Profile, network [32]byte, seed []byte) (*OperatorSecret, error) {
	if err := profile.Check(); err != nil {
		return nil, err
	}
	if len(seed) != SeedSize {
		return nil, fmt.Errorf("%w: an operator's seed has %d bytes, not %d", ErrMalformed, SeedSize, len(seed))
	}
	return &OperatorSecret{profile: profile, network: network, seed: [SeedSize]byte(seed)}, nil
}

// Seed is the whole secret, SeedSize bytes, until Erase.
func (s *OperatorSecret) Seed() []byte { return s.seed[:] }

// Erase overwrites the secret. From then on it is the key of no member.
func (s *OperatorSecret) Erase() {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.seed[:])
}

// String leaves out the secret, so that it cannot leak through a log line.
func (s *OperatorSecret) String() string { return "operator secret" }

// derive fills trits with z1, z2, z3, f1, f2, f3.
func (s *OperatorSecret) derive(trits []int8) {
	s.mu.Lock()
	random := secretStream(labelOperatorSecret, s.network[:], []byte(s.profile.String()), s.seed[:])
	s.mu.Unlock()
	defer random.Wipe()
	random.Trits(trits)
}

// Public computes the public key, P_c = f_c - g·z_c.
func (s *OperatorSecret) Public() *OperatorKey {
	r := newRing(s.profile)
	defer r.Release()
	trits := make([]int8, 6*r.degree)
	defer clear(trits)
	s.derive(trits)

	g := drawPublicPoly(s.profile, chainOf(labelG, s.network[:]))
	z, key := r.nttTriple(r.fromTrits(trits[:3*r.degree])), r.fromTrits(trits[3*r.degree:])
	rest := key
	for c := range z {
		p := take(&rest, r.degree)
		field.SubVec(p, p, r.product(g.forward, z[c]))
	}
	return newOperatorKey(s.profile, field.AppendPacked(nil, key))
}

// An OperatorKey is an operator's public lattice key for one epoch. It stays
// packed, because a node may hold thousands.
type OperatorKey struct {
	profile Profile
	data    []byte
	digest  Digest
}

func newOperatorKey(profile Profile, data []byte) *OperatorKey {
	return &OperatorKey{profile: profile, data: data, digest: OperatorKeyDigest(data)}
}

// ParseOperatorKey checks the encoding of a key. It keeps data, and nothing else of any size.
func ParseOperatorKey(profile Profile, data []byte) (*OperatorKey, error) {
	if err := profile.Check(); err != nil {
		return nil, err
	}
	r := newRing(profile)
	defer r.Release()
	key := newOperatorKey(profile, data)
	if _, err := key.unpack(r); err != nil {
		return nil, err
	}
	return key, nil
}

// unpack returns P1‖P2‖P3.
func (k *OperatorKey) unpack(r ring) (vector, error) {
	return r.unpack("an operator key", 3*r.degree, k.data)
}

// Bytes is the key's encoding.
func (k *OperatorKey) Bytes() []byte { return k.data }

// Digest is what a job pins.
func (k *OperatorKey) Digest() Digest { return k.digest }
