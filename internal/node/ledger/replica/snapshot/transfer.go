package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A File is an open snapshot. It stays readable when a later one replaces it.
type File struct {
	file  vfs.File
	proof *proof
}

func (s *Shelf) open(name string) (*File, error) {
	file, err := s.cfg.Disk.Open(s.path(name))
	if err != nil {
		return nil, err
	}
	p, err := s.cfg.readProved(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &File{file, p}, nil
}

// OpenKept opens the snapshot, if there is one.
func (s *Shelf) OpenKept() (*File, error) { return s.open(keptName) }

// Claim is what the snapshot's signers said.
func (f *File) Claim() Claim { return f.proof.Claim }

// Body reads what the Source wrote.
func (f *File) Body() io.Reader {
	return io.NewSectionReader(f.file, int64(proofSize), int64(f.proof.Size))
}

// Send writes what Receive reads.
func (f *File) Send(w io.Writer) error {
	if _, err := w.Write(f.proof.encode()); err != nil {
		return err
	}
	return f.proof.copyBody(w, f.Body())
}

// Close closes the file.
func (f *File) Close() { f.file.Close() }

// Receive takes a snapshot from a peer, which must reach index atLeast. It checks
// the signatures before it stores anything, and the digest before it returns.
// The caller must go on to call Adopt or Reject.
func (s *Shelf) Receive(r io.Reader, atLeast uint64) (*File, error) {
	p, err := s.cfg.readProved(r)
	if err != nil {
		return nil, err
	}
	if p.Index < atLeast {
		return nil, fmt.Errorf("the snapshot is of entry %d, and %d is needed", p.Index, atLeast)
	}
	file := s.create(incomingName)
	file.Write(p.encode()) // a failure stops the disk
	err = p.copyBody(file, r)
	file.Sync()
	file.Close()
	if err != nil {
		s.remove(incomingName)
		return nil, err
	}
	return s.open(incomingName)
}

// Adopt keeps a received snapshot, once the database has been replaced with it.
func (s *Shelf) Adopt(f *File) {
	f.Close()
	s.keep(incomingName, f.proof)
}

// Reject deletes a received snapshot.
func (s *Shelf) Reject(f *File) {
	f.Close()
	s.remove(incomingName)
}

// Scrub reads the snapshot, and drops it if it is damaged: the next savepoint makes
// another. It calls pace with the size of each read.
func (s *Shelf) Scrub(ctx context.Context, pace func(bytes int)) error {
	claim := s.Kept()
	if claim == (Claim{}) {
		return nil
	}
	err := s.readThrough(ctx, pace)
	if err != nil { // one failed read must not cost the file
		err = s.readThrough(ctx, pace)
	}
	s.replacing.Lock()
	defer s.replacing.Unlock()
	if err == nil || ctx.Err() != nil || s.Kept() != claim {
		return nil
	}
	s.cfg.Logger.Error("the snapshot is damaged", "error", err)
	s.mu.Lock()
	s.kept = nil
	s.mu.Unlock()
	s.remove(keptName)
	s.cfg.Kept(Claim{})
	return err
}

func (s *Shelf) readThrough(ctx context.Context, pace func(bytes int)) error {
	f, err := s.OpenKept()
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Send(pacer{ctx, pace})
}

type pacer struct {
	ctx  context.Context
	pace func(int)
}

func (p pacer) Write(data []byte) (int, error) {
	p.pace(len(data))
	return len(data), p.ctx.Err()
}
