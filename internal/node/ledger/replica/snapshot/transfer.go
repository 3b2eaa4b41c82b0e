package snapshot

import (
	"context"
	"crypto/sha256"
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

// A Part names the start of a snapshot's body, which an earlier transfer has left with a replica.
type Part struct {
	Digest [sha256.Size]byte // of the whole
	Size   uint64
}

// spares returns how many bytes of a snapshot need not be sent to whoever has the part.
func (p Part) spares(c Claim) int64 {
	if p.Digest != c.Digest {
		return 0
	}
	return int64(min(p.Size, c.Size))
}

// Send writes what Receive reads, for a replica that has the given part.
func (f *File) Send(w io.Writer, has Part) error {
	if _, err := w.Write(f.proof.encode()); err != nil {
		return err
	}
	skip := has.spares(f.proof.Claim)
	_, err := io.Copy(w, io.NewSectionReader(f.file, int64(proofSize)+skip, int64(f.proof.Size)-skip))
	return err
}

// check reads the body into w, and fails unless it has its digest.
func (f *File) check(w io.Writer) error { return f.proof.copyBody(w, f.Body()) }

// Close closes the file.
func (f *File) Close() { f.file.Close() }

// Part returns what broken transfers have left, which may be nothing. It is not known to be true.
func (s *Shelf) Part() Part {
	f, err := s.open(partialName)
	if err != nil {
		return Part{}
	}
	defer f.Close()
	info, err := f.file.Stat()
	if err != nil {
		return Part{}
	}
	return Part{Digest: f.proof.Digest, Size: uint64(info.Size()) - uint64(proofSize)}
}

// Receive takes a snapshot from a peer that was told of a Part, and which must reach index
// atLeast. It checks the signatures before it stores anything, and the digest before it returns.
// If r breaks, what has come is the next Part. The caller must go on to call Adopt, Reject or Postpone.
func (s *Shelf) Receive(r io.Reader, atLeast uint64, told Part) (*File, error) {
	p, err := s.cfg.readProved(r)
	if err != nil {
		return nil, err
	}
	if p.Index < atLeast {
		return nil, fmt.Errorf("the snapshot is of entry %d, and %d is needed", p.Index, atLeast)
	}
	s.receiving.Lock()
	defer s.receiving.Unlock()
	skip := told.spares(p.Claim)
	if skip == 0 {
		s.remove(partialName)
	}
	file, _ := s.cfg.Disk.OpenReadWrite(s.path(partialName), vfs.WriteCategoryUnspecified)
	file.WriteAt(p.encode(), 0) // a failure stops the disk
	err = fill(file, r, int64(proofSize)+skip, int64(proofSize)+int64(p.Size))
	file.Close()
	if err != nil {
		return nil, err
	}
	s.cfg.Disk.Check(s.cfg.Disk.Rename(s.path(partialName), s.path(incomingName)))
	return s.openIncoming()
}

// fill writes a stretch of a file from r. It syncs as it goes, which keeps each fsync short.
func fill(file vfs.File, r io.Reader, from, to int64) error {
	const step = 4 << 20
	for w := io.NewOffsetWriter(file, from); ; from += step {
		_, err := io.CopyN(w, r, min(to-from, step))
		file.Sync()
		if err != nil || to-from <= step {
			return err
		}
	}
}

// openIncoming deletes a snapshot that does not have its digest.
func (s *Shelf) openIncoming() (*File, error) {
	f, err := s.open(incomingName)
	if err != nil {
		return nil, err
	}
	if err := f.check(io.Discard); err != nil {
		s.Reject(f)
		return nil, err
	}
	return f, nil
}

// Postpone keeps a received snapshot as the next Part, since what must follow it has not all come.
func (s *Shelf) Postpone(f *File) {
	f.Close()
	s.cfg.Disk.Check(s.cfg.Disk.Rename(s.path(incomingName), s.path(partialName)))
}

// dropPart frees the room of a transfer that is not going on.
func (s *Shelf) dropPart() {
	if s.receiving.TryLock() {
		defer s.receiving.Unlock()
		s.remove(partialName)
	}
}

// Adopt keeps a received snapshot, once the database has been replaced with it.
func (s *Shelf) Adopt(f *File) {
	f.Close()
	s.keep(incomingName, f.proof)
	s.forgetOutvoted()
}

// Reject deletes a received snapshot.
func (s *Shelf) Reject(f *File) {
	f.Close()
	s.remove(incomingName)
}

// Scrub reads the snapshot, and sets it aside if it is damaged: the next savepoint makes
// another, unless Mend comes first. It calls pace with the size of each read.
func (s *Shelf) Scrub(ctx context.Context, pace func(bytes int)) error {
	claim := s.Kept()
	if claim == (Claim{}) {
		return nil
	}
	err := s.readThrough(ctx, pace)
	s.replacing.Lock()
	defer s.replacing.Unlock()
	switch {
	case ctx.Err() != nil || s.Kept() != claim:
		return nil
	case err != nil:
		s.cfg.Logger.Error("the snapshot is damaged", "error", err)
		s.setAside()
		s.setKept(nil)
		s.mendable = true
	case !s.hasParity(claim):
		s.writeParity(keptName, claim)
	}
	return err
}

func (s *Shelf) readThrough(ctx context.Context, pace func(bytes int)) error {
	f, err := s.OpenKept()
	if err != nil {
		return err
	}
	defer f.Close()
	return f.check(pacer{ctx, pace})
}

type pacer struct {
	ctx  context.Context
	pace func(int)
}

func (p pacer) Write(data []byte) (int, error) {
	p.pace(len(data))
	return len(data), p.ctx.Err()
}
