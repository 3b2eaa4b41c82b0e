package bfv

import (
	"crypto/rand"
	"fmt"
	"slices"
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

// derive fills trits with z1, z2, z3, f1, f2, f3, or with as many as it has room for.
func (s *OperatorSecret) derive(trits []int8) {
	s.mu.Lock()
	random := secretStream(labelOperatorSecret, s.network[:], []byte(s.profile.String()), s.seed[:])
	s.mu.Unlock()
	defer random.Wipe()
	random.Trits(trits)
}

// Public is [OperatorSecret.PublicFor] version 2.
func (s *OperatorSecret) Public() *OperatorKey { return s.PublicFor(V2) }

// PublicFor computes the shortest public key that a job of this version takes.
func (s *OperatorSecret) PublicFor(version Version) *OperatorKey {
	trits := s.tritsFor(version)
	defer clear(trits)
	return s.publicOf(trits)
}

// tritsFor derives z1, z2, z3 and the f's of this version's key.
func (s *OperatorSecret) tritsFor(version Version) []int8 {
	trits := make([]int8, (3+version.keyPolys())*s.profile.Degree())
	s.derive(trits)
	return trits
}

// publicOf computes P_c = f_c - g·z_c for each f among the trits.
func (s *OperatorSecret) publicOf(trits []int8) *OperatorKey {
	r := newRing(s.profile)
	defer r.Release()
	g := polysOf(s.profile, s.network).g()
	z, key := r.fromTrits(trits[:3*r.degree]), r.fromTrits(trits[3*r.degree:])
	for p := range slices.Chunk(key, r.degree) {
		field.SubVec(p, p, r.product(g.forward, r.ntt(take(&z, r.degree))))
	}
	return newOperatorKey(s.profile, field.AppendPacked(nil, key))
}

// firstKey fills z with z1, and returns P1. It refuses unless pinned is the digest of this secret's key in either form.
func (s *OperatorSecret) firstKey(r ring, pinned Digest, z []int8) (nttPoly, error) {
	trits := s.tritsFor(V2)
	defer clear(trits)
	for _, version := range []Version{V3, V2} {
		key := s.publicOf(trits[:(3+version.keyPolys())*s.profile.Degree()])
		if key.digest == pinned && s.profile.Degree() == r.degree {
			copy(z, trits)
			return key.first(r)
		}
	}
	return nil, fmt.Errorf("%w: the secret is not that of the key pinned for the seat", ErrWrongKey)
}

// keyPolys is the number of polynomials that a job of this version needs of an operator key.
func (v Version) keyPolys() int {
	if v == V3 {
		return 1
	}
	return 3
}

// An OperatorKey is an operator's public lattice key for one epoch, or a poll's lock key.
// It is P1‖P2‖P3, which serves jobs of both versions, or P1 alone, which is all that
// version 3 uses. It stays packed, because a node may hold thousands.
type OperatorKey struct {
	profile Profile
	data    []byte
	digest  Digest
}

func newOperatorKey(profile Profile, data []byte) *OperatorKey {
	return &OperatorKey{profile: profile, data: data, digest: OperatorKeyDigest(data)}
}

// ParseOperatorKeyFor checks that data encodes a key which can serve a job of this
// version. It keeps data, and nothing else of any size.
func ParseOperatorKeyFor(version Version, profile Profile, data []byte) (*OperatorKey, error) {
	if err := profile.Check(); err != nil {
		return nil, err
	}
	if len(data) > profile.KeySize() {
		version = V2
	}
	r := newRing(profile)
	defer r.Release()
	if _, err := r.unpack("an operator key", version.keyPolys()*r.degree, data); err != nil {
		return nil, err
	}
	return newOperatorKey(profile, data), nil
}

// unpack returns P1‖P2‖P3.
func (k *OperatorKey) unpack(r ring) (vector, error) {
	return r.unpack("an operator key", 3*r.degree, k.data)
}

// first returns P1. N elements pack into whole bytes.
func (k *OperatorKey) first(r ring) (nttPoly, error) {
	p, err := r.unpack("an operator key", r.degree, k.data[:k.profile.KeySize()])
	field.NTT(p)
	return p, err
}

// Bytes is the key's encoding.
func (k *OperatorKey) Bytes() []byte { return k.data }

// Digest is what a job pins. It covers the whole key, even if the job uses only P1.
func (k *OperatorKey) Digest() Digest { return k.digest }
