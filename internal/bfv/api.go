package bfv

// The bodies in this file await the proof engine.

import (
	"crypto/ed25519"
	"crypto/sha256"
)

const q = 1<<51 - 1<<17 + 1

const pending = "bfv: awaits the proof engine"

// SeedSize is the length of the secret from which a key or an encryption's randomness is derived.
const SeedSize = 32

// OperatorKeySize is the exact size of an operator key.
func (p Profile) OperatorKeySize() int { panic(pending) }

// KeySize is the exact size of a job key, and of a dealing's part of it.
func (p Profile) KeySize() int { panic(pending) }

// CiphertextSize is the exact size of a ciphertext.
func (p *Params) CiphertextSize() int { panic(pending) }

// SliceSize is the exact size of one member's slice.
func (p *Params) SliceSize() int { panic(pending) }

// ShareValueSize is the exact size of a share's value, and of a ciphertext's C0.
func (p *Params) ShareValueSize() int { panic(pending) }

// MaxDealingSize bounds a dealing with its proof. Proofs vary a little in length.
func (p *Params) MaxDealingSize() int { panic(pending) }

// MaxVoteProofSize bounds the proof that [Job.EncryptVote] makes.
func (p *Params) MaxVoteProofSize() int { panic(pending) }

// MaxShareProofSize bounds a share's proof.
func (p *Params) MaxShareProofSize() int { panic(pending) }

// A Member is one seat of a committee.
type Member struct {
	Identity  ed25519.PublicKey
	KeyDigest Digest // of the operator key that was pinned at the draw
}

// A Job is the context that all of one job's proofs are bound to.
type Job struct{ params *Params }

// NewJob fixes a job. members[0] is member 1. It only hashes its arguments.
func NewJob(network, id [32]byte, params *Params, members []Member) (*Job, error) { panic(pending) }

// Digest is the job digest.
func (j *Job) Digest() Digest { panic(pending) }

// Network is the id of the job's network.
func (j *Job) Network() [32]byte { panic(pending) }

// Params are the job's parameters.
func (j *Job) Params() *Params { return j.params }

// Members is the committee in order.
func (j *Job) Members() []Member { panic(pending) }

// An OperatorSecret opens the slices that dealers encrypt to one operator. It holds little more than its seed.
type OperatorSecret struct{}

// GenerateOperatorSecret draws a new secret from the operating system.
func GenerateOperatorSecret(profile Profile, network [32]byte) (*OperatorSecret, error) {
	panic(pending)
}

// NewOperatorSecret restores the secret whose [OperatorSecret.Seed] was stored.
func NewOperatorSecret(profile Profile, network [32]byte, seed []byte) (*OperatorSecret, error) {
	panic(pending)
}

// Seed is the whole secret, SeedSize bytes.
func (s *OperatorSecret) Seed() []byte { panic(pending) }

// Public computes the public key.
func (s *OperatorSecret) Public() *OperatorKey { panic(pending) }

// An OperatorKey is an operator's public lattice key for one epoch.
type OperatorKey struct{}

// ParseOperatorKey checks the encoding of a key. It keeps data, and nothing else of any size.
func ParseOperatorKey(profile Profile, data []byte) (*OperatorKey, error) { panic(pending) }

// Bytes is the key's encoding.
func (k *OperatorKey) Bytes() []byte { panic(pending) }

// Digest is what a job pins.
func (k *OperatorKey) Digest() Digest { panic(pending) }

// OperatorKeyDigest is the digest of an encoded operator key.
func OperatorKeyDigest(data []byte) Digest { return sha256.Sum256(data) }

// Deal makes a dealer's contribution to the job key. keys[0] is the operator key of member 1.
func (j *Job) Deal(dealer int, keys []*OperatorKey) ([]byte, error) { panic(pending) }

// VerifyDealing checks a dealer's contribution. keys[0] is the operator key of member 1.
func (j *Job) VerifyDealing(dealer int, keys []*OperatorKey, dealing []byte) error { panic(pending) }

// DealingDigest is the digest of an encoded dealing.
func DealingDigest(data []byte) Digest { return sha256.Sum256(data) }

// DealingParts are the parts of a dealing, which is their concatenation.
type DealingParts struct {
	KeyPart []byte   // b_i, for [SumKey]
	Slices  [][]byte // (C1, C2, C3) for each member in order
	Proof   []byte
}

// SplitDealing cuts a dealing into its parts. It checks only the length and copies nothing.
func (p *Params) SplitDealing(dealing []byte) (DealingParts, error) { panic(pending) }

// SumSlices adds t verified dealings into one slice for each member: the result's entry 0 is for member 1.
func (p *Params) SumSlices(dealings [][]byte) ([][]byte, error) { panic(pending) }

// SumSlice is [Params.SumSlices] for one member.
func (p *Params) SumSlice(dealings [][]byte, member int) ([]byte, error) { panic(pending) }

// A Key is a job's public key b.
type Key struct{}

// SumKey adds the key parts of verified dealings. A key is encoded like a part, so it may keep a running sum.
func SumKey(profile Profile, parts ...[]byte) (*Key, error) { panic(pending) }

// ParseKey decodes a job key.
func ParseKey(profile Profile, data []byte) (*Key, error) { panic(pending) }

// Bytes is the key's encoding.
func (k *Key) Bytes() []byte { panic(pending) }

// Digest is the key digest.
func (k *Key) Digest() Digest { panic(pending) }

// KeyDigest is the digest of an encoded job key.
func KeyDigest(data []byte) Digest { return sha256.Sum256(data) }

// A Ciphertext is an encrypted vote or a sum of them. Add and AddWeighted change it in place.
type Ciphertext struct{}

// NewCiphertext returns the empty sum, of k counters.
func NewCiphertext(profile Profile, k int) (*Ciphertext, error) { panic(pending) }

// ParseCiphertext decodes a ciphertext of k counters.
func ParseCiphertext(profile Profile, k int, data []byte) (*Ciphertext, error) { panic(pending) }

// Add adds other, which must be of the same profile and k, to c.
func (c *Ciphertext) Add(other *Ciphertext) { panic(pending) }

// AddWeighted adds weight times other to c.
func (c *Ciphertext) AddWeighted(other *Ciphertext, weight uint32) { panic(pending) }

// Clone returns a copy.
func (c *Ciphertext) Clone() *Ciphertext { panic(pending) }

// Bytes encodes c1‖c0.
func (c *Ciphertext) Bytes() []byte { panic(pending) }

// C0 encodes c0 alone, which is all that [Params.Tally] needs.
func (c *Ciphertext) C0() []byte { panic(pending) }

// Digest is the digest of Bytes.
func (c *Ciphertext) Digest() Digest { panic(pending) }

// CiphertextDigest is the digest of an encoded ciphertext.
func CiphertextDigest(data []byte) Digest { return sha256.Sum256(data) }

// A Vote has one entry for each counter, over all questions in order: 1 if picked, else 0.
type Vote []uint64

// CheckVote refuses with [ErrIllegalVote] a vote that the questions do not allow.
func (p *Params) CheckVote(vote Vote) error { panic(pending) }

// Encrypt encrypts any k values, with randomness derived from seed, and proves nothing.
func (j *Job) Encrypt(key *Key, vote Vote, seed [SeedSize]byte) (*Ciphertext, error) { panic(pending) }

// EncryptVote is [Job.Encrypt] with a proof that the vote is legal, bound to the credential.
func (j *Job) EncryptVote(key *Key, credential []byte, vote Vote, seed [SeedSize]byte) (ciphertext, proof []byte, err error) {
	panic(pending)
}

// VerifyVote checks what [Job.EncryptVote] made, and returns the decoded ciphertext.
func (j *Job) VerifyVote(key *Key, credential, ciphertext, proof []byte) (*Ciphertext, error) {
	panic(pending)
}

// A Share is one member's part of the decryption of a job's total.
type Share struct {
	Value []byte // d_j
	Proof []byte
}

// A ShareProver holds the work on a share that can be done before the close. It takes several megabytes.
type ShareProver struct{}

// PrepareShare opens the member's slice and commits to the witness of its share.
func (j *Job) PrepareShare(keyDigest Digest, member int, secret *OperatorSecret, slice []byte) (*ShareProver, error) {
	panic(pending)
}

// Finish makes the share, once. Call it only with the ledger's committed total.
func (p *ShareProver) Finish(total *Ciphertext) (Share, error) { panic(pending) }

// A ShareVerifier checks one member's shares. It holds references to the key and the slice, and a few hundred bytes.
type ShareVerifier struct{}

// NewShareVerifier does the part of checking a share that does not need the total.
func (j *Job) NewShareVerifier(keyDigest Digest, member int, key *OperatorKey, slice []byte) (*ShareVerifier, error) {
	panic(pending)
}

// Verify checks a share of total.
func (v *ShareVerifier) Verify(total *Ciphertext, share Share) error { panic(pending) }

// A MemberValue is the value of one member's share.
type MemberValue struct {
	Member int
	Value  []byte
}

// Tally returns the k counts from the total's C0 and the values of exactly t verified shares.
func (p *Params) Tally(c0 []byte, shares []MemberValue) ([]uint64, error) { panic(pending) }

// Interpolate is [Params.Tally] for any number of values. From fewer than t it returns noise.
func (p *Params) Interpolate(c0 []byte, shares []MemberValue) ([]uint64, error) { panic(pending) }

// A KeyShare is a member's Shamir share of the job's secret key and smudging noise.
type KeyShare struct{}

// OpenSlice decrypts a member's slice.
func (p *Params) OpenSlice(secret *OperatorSecret, slice []byte) (*KeyShare, error) { panic(pending) }

// Decrypt returns the value of a share of c, without a proof.
func (s *KeyShare) Decrypt(c *Ciphertext) []byte { panic(pending) }
