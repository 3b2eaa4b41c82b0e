package snapshot

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// If the only sound database has lost its snapshot, nobody is left who could sign another.
// The keepers may then agree, in a reset, on the digest of that database's state. Each
// replica takes that one claim, from its own keeper, in place of the signatures. No peer can
// bring this about. Once the replicas are running they make a signed snapshot at once.

const agreedName = "SNAPSHOT.agreed"

// Measure returns the claim that a state would have as a snapshot.
func Measure(ctx context.Context, index uint64, source Source) (Claim, error) {
	return measure(ctx, index, source, io.Discard)
}

func measure(ctx context.Context, index uint64, source Source, copy io.Writer) (Claim, error) {
	hash, size := sha256.New(), new(counter)
	err := source.Write(ctx, io.MultiWriter(hash, size, copy))
	return Claim{Index: index, Size: uint64(*size), Digest: [sha256.Size]byte(hash.Sum(nil))}, err
}

// Agree has a stopped replica accept a claim with no signatures, or no longer any if it is zero.
func Agree(cfg Config, claim Claim) {
	s := &Shelf{cfg: cfg}
	s.remove(agreedName)
	if claim != (Claim{}) {
		file, _ := cfg.Disk.Create(s.path(agreedName), vfs.WriteCategoryUnspecified)
		binary.Write(file, binary.BigEndian, claim) // a failure stops the disk
		file.Sync()
		file.Close()
	}
	cfg.Disk.SyncDir(cfg.Dir)
}

// WriteAgreed makes a stopped replica's state its snapshot. It fails unless that has the claim.
func WriteAgreed(ctx context.Context, cfg Config, claim Claim, source Source) error {
	s := &Shelf{cfg: cfg}
	file := s.create(draftName)
	file.Write((&proof{Claim: claim}).encode()) // a failure stops the disk
	written, err := measure(ctx, claim.Index, source, file)
	file.Sync()
	file.Close()
	if err != nil {
		return err
	}
	if written != claim {
		return errors.New("the state is not the one that was agreed on")
	}
	cfg.Disk.Check(cfg.Disk.Rename(s.path(draftName), s.path(keptName)))
	cfg.Disk.SyncDir(cfg.Dir)
	return nil
}

// readAgreed returns the zero Claim if there is none.
func (s *Shelf) readAgreed() (claim Claim) {
	file, err := s.cfg.Disk.Open(s.path(agreedName))
	if err != nil {
		return Claim{}
	}
	defer file.Close()
	if binary.Read(file, binary.BigEndian, &claim) != nil {
		return Claim{}
	}
	return claim
}

// Proved is Kept, but for a snapshot that was only agreed on, which not every peer would take.
func (s *Shelf) Proved() Claim {
	if kept := s.Kept(); kept != s.cfg.agreed {
		return kept
	}
	return Claim{}
}

// Signed is Kept, if that was signed in this era. Otherwise it is zero, and so another is made.
func (s *Shelf) Signed() Claim {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.signed
}

// noteKept needs s.mu once the shelf is shared.
func (s *Shelf) noteKept(p *proof) {
	if s.kept, s.signed = p, (Claim{}); p != nil && s.cfg.isSigned(p) {
		s.signed = p.Claim
	}
}
