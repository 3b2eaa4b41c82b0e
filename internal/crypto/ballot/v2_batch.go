package ballot

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// MaxBatch is the most ballots that a batch may hold.
const MaxBatch = 64

const (
	batchDigestLabel    = "quorumglass/v2/batch"
	batchSignatureLabel = "quorumglass/v2/batch-signature\n"

	entrySize = 4 + 4 + 8 + 2*len(bfv.Digest{})
)

// An Entry stands for one ballot in a batch.
type Entry struct {
	Serial uint32
	Group  uint32
	Weight uint64
	Digest bfv.Digest
	// CiphertextDigest lets the ledger take this ballot out of the batch's sum.
	CiphertextDigest bfv.Digest
}

// A Batch is the statement that members sign: these ballots are valid for
// this job and key, and this is their sum. It holds only digests.
type Batch struct {
	JobDigest bfv.Digest
	KeyDigest bfv.Digest
	Entries   []Entry // in any order; another order is another batch
	SumDigest bfv.Digest
	// PiecesRoot commits to what each member stores. NewBatch leaves it to the caller.
	PiecesRoot bfv.Digest
}

// NewBatch returns the batch of verified ballots, in their order, and their sum.
func (p *Poll) NewBatch(ballots []*Ballot) (Batch, *bfv.Ciphertext, error) {
	batch := Batch{JobDigest: p.Job.Digest(), KeyDigest: p.Key.Digest(), Entries: make([]Entry, len(ballots))}
	for i, ballot := range ballots {
		batch.Entries[i] = ballot.Entry
	}
	if err := batch.Check(); err != nil {
		return Batch{}, nil, err
	}
	params := p.Job.Params()
	sum, err := bfv.NewCiphertext(params.Profile, params.Slots)
	if err != nil {
		return Batch{}, nil, fmt.Errorf("%w: %w", ErrInvalidBatch, err)
	}
	for _, ballot := range ballots {
		sum.Add(ballot.Ciphertext)
	}
	batch.SumDigest = sum.Digest()
	return batch, sum, nil
}

// Check refuses a batch that is empty or too long, repeats a serial, or has a weight that no job allows.
func (b Batch) Check() error {
	if len(b.Entries) < 1 || len(b.Entries) > MaxBatch {
		return fmt.Errorf("%w: %d ballots, and a batch holds 1 to %d", ErrInvalidBatch, len(b.Entries), MaxBatch)
	}
	for i, entry := range b.Entries {
		if entry.Weight == 0 || entry.Weight >= field.Q { // so that sums of weights cannot overflow
			return fmt.Errorf("%w: serial %d has a weight of %d", ErrInvalidBatch, entry.Serial, entry.Weight)
		}
		for _, earlier := range b.Entries[:i] {
			if earlier.Serial == entry.Serial {
				return fmt.Errorf("%w: serial %d appears twice", ErrInvalidBatch, entry.Serial)
			}
		}
	}
	return nil
}

// Weight is the sum of the entries' weights.
func (b Batch) Weight() (weight uint64) {
	for _, entry := range b.Entries {
		weight += entry.Weight
	}
	return weight
}

// ID is the digest of the whole statement.
func (b Batch) ID() bfv.Digest {
	entries := make([]byte, 0, len(b.Entries)*entrySize)
	for _, entry := range b.Entries {
		entries = binary.LittleEndian.AppendUint32(entries, entry.Serial)
		entries = binary.LittleEndian.AppendUint32(entries, entry.Group)
		entries = binary.LittleEndian.AppendUint64(entries, entry.Weight)
		entries = append(entries, entry.Digest[:]...)
		entries = append(entries, entry.CiphertextDigest[:]...)
	}
	state := transcript.New(batchDigestLabel)
	state.Absorb(b.JobDigest[:])
	state.Absorb(b.KeyDigest[:])
	state.Absorb(entries)
	state.Absorb(b.SumDigest[:])
	state.Absorb(b.PiecesRoot[:])
	return state.Digest()
}

func batchMessage(id bfv.Digest) []byte { return append([]byte(batchSignatureLabel), id[:]...) }

// SignBatch vouches for a batch. A member signs only the ID of a batch that it
// made itself, with [Poll.NewBatch], from ballots that it verified and stored.
func SignBatch(identity ed25519.PrivateKey, id bfv.Digest) []byte {
	return ed25519.Sign(identity, batchMessage(id))
}

// A Signature is one member's signature of a batch.
type Signature struct {
	Member int // from 1
	Bytes  []byte
}

// VerifyCertificate checks that the batch is well formed and that at least
// threshold distinct members, and nobody else, signed it. So at least one
// honest member has checked every ballot and the sum.
func (b Batch) VerifyCertificate(members []bfv.Member, threshold int, signatures []Signature) error {
	claims, err := b.Claims(members, threshold, signatures)
	if err != nil {
		return err
	}
	if i := slices.Index(signature.WhichHold(claims), false); i >= 0 {
		return fmt.Errorf("%w: member %d did not sign this batch", ErrBadCertificate, signatures[i].Member)
	}
	return nil
}

// Claims is [Batch.VerifyCertificate] for a caller who verifies the signatures
// itself, along with others. It returns one claim for each.
func (b Batch) Claims(members []bfv.Member, threshold int, signatures []Signature) ([]signature.Claim, error) {
	if err := b.Check(); err != nil {
		return nil, err
	}
	if len(signatures) < max(threshold, 1) {
		return nil, fmt.Errorf("%w: %d signatures, and it takes %d", ErrBadCertificate, len(signatures), threshold)
	}
	message := batchMessage(b.ID())
	signed := make([]bool, len(members))
	var claims []signature.Claim
	for _, s := range signatures {
		switch {
		case s.Member < 1 || s.Member > len(members):
			return nil, fmt.Errorf("%w: there is no member %d", ErrBadCertificate, s.Member)
		case signed[s.Member-1]:
			return nil, fmt.Errorf("%w: member %d appears twice", ErrBadCertificate, s.Member)
		}
		signed[s.Member-1] = true
		claims = append(claims, signature.Claim{Key: members[s.Member-1].Identity, Message: message, Signature: s.Bytes, Recurs: true})
	}
	return claims, nil
}
