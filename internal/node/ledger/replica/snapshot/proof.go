package snapshot

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

const label = "quorumglass snapshot v1\n"

// ErrUnproved refuses a snapshot that lacks signatures, or is not what they are on.
var ErrUnproved = errors.New("the snapshot is not one that enough replicas have signed")

// An Era is a set of signers. What they sign covers its ID, which in the first is the network's.
type Era struct {
	ID      [32]byte
	Members []ed25519.PublicKey
	Signers int
}

// A Claim says what the state was after one entry of the log.
type Claim struct {
	Index  uint64
	Size   uint64
	Digest [sha256.Size]byte
}

// A proof is a claim and some replicas' signatures on it. It heads a snapshot's
// file, and is also what replicas send each other while they gather signatures.
type proof struct {
	Claim
	Signatures [core.MaxMembers]signature // by member; zero if missing
}

type signature = [ed25519.SignatureSize]byte

var proofSize = binary.Size(proof{})

func (p *proof) encode() []byte {
	data, _ := binary.Append(nil, binary.BigEndian, p) // it has a fixed size
	return data
}

func readProof(r io.Reader) (*proof, error) {
	p := new(proof)
	if err := binary.Read(r, binary.BigEndian, p); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnproved, err)
	}
	return p, nil
}

func (p *proof) signers() (count int) {
	for _, s := range p.Signatures {
		if s != (signature{}) {
			count++
		}
	}
	return count
}

func (e Era) message(c Claim) []byte {
	message, _ := binary.Append(append([]byte(label), e.ID[:]...), binary.BigEndian, c)
	return message
}

func (cfg *Config) sign(c Claim) *proof {
	p := &proof{Claim: c}
	p.Signatures[cfg.Self] = signature(ed25519.Sign(cfg.Key, cfg.message(c)))
	return p
}

// merge adds to p the true signatures that it lacks, from another proof of its claim.
func (e Era) merge(p, other *proof) {
	for i, key := range e.Members {
		offered := other.Signatures[i]
		wanted := p.Signatures[i] == signature{} && offered != signature{}
		if wanted && ed25519.Verify(key, e.message(p.Claim), offered[:]) {
			p.Signatures[i] = offered
		}
	}
}

// sift returns a proof with only the signatures that hold in this era.
func (e Era) sift(offered *proof) *proof {
	p := &proof{Claim: offered.Claim}
	e.merge(p, offered)
	return p
}

func (e Era) isSigned(offered *proof) bool { return e.sift(offered).signers() >= e.Signers }

// readProved reads a proof, and returns it with only its true signatures if those are enough.
func (cfg *Config) readProved(r io.Reader) (*proof, error) {
	offered, err := readProof(r)
	if err != nil {
		return nil, err
	}
	p := cfg.sift(offered)
	if agreed := cfg.agreed != (Claim{}) && p.Claim == cfg.agreed; agreed || p.signers() >= cfg.Signers {
		return p, nil
	}
	for _, other := range cfg.OtherEras {
		if p := other.sift(offered); p.signers() >= other.Signers {
			return p, nil
		}
	}
	return nil, fmt.Errorf("%w: it has %d signatures of %d", ErrUnproved, p.signers(), cfg.Signers)
}

// copyBody copies as many bytes as are claimed, and fails unless they have the digest.
func (c Claim) copyBody(w io.Writer, r io.Reader) error {
	hash := sha256.New()
	if _, err := io.CopyN(io.MultiWriter(hash, w), r, int64(c.Size)); err != nil {
		return err
	}
	if [sha256.Size]byte(hash.Sum(nil)) != c.Digest {
		return fmt.Errorf("%w: its digest is wrong", ErrUnproved)
	}
	return nil
}
