package snapshot

import (
	"bufio"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A damaged snapshot is usually replaced at the next savepoint. But that takes Q replicas,
// and they may be waiting for this very snapshot. So a small file beside it has its claim, a CRC-32
// of each block and the XOR of them all, from which any one bad block can be made again. Nothing
// rests on that file: what comes of it must have the signed digest.

const (
	parityName  = "SNAPSHOT.parity"
	damagedName = "SNAPSHOT.damaged"
	blockSize   = 4096
)

var errBeyondRepair = errors.New("more than one of its blocks is bad")

func fileSize(c Claim) int64 { return int64(proofSize) + int64(c.Size) }

// readBlock fills block from a file of some size, with zeroes past its end.
func readBlock(file vfs.File, size, offset int64, block []byte) error {
	clear(block)
	_, err := io.ReadFull(io.NewSectionReader(file, offset, blockSize), block[:min(blockSize, size-offset)])
	return err
}

// writeParity leaves a file that mends nothing if the snapshot cannot be read.
func (s *Shelf) writeParity(name string, claim Claim) {
	file, err := s.cfg.Disk.Open(s.path(name))
	if err != nil {
		return
	}
	defer file.Close()
	parity := s.create(parityName)
	defer parity.Close()
	w := bufio.NewWriter(parity) // a failure stops the disk
	binary.Write(w, binary.BigEndian, claim)
	block, sum := make([]byte, blockSize), make([]byte, blockSize)
	for offset := int64(0); offset < fileSize(claim); offset += blockSize {
		if readBlock(file, fileSize(claim), offset, block) != nil {
			return
		}
		binary.Write(w, binary.BigEndian, crc32.ChecksumIEEE(block))
		subtle.XORBytes(sum, sum, block)
	}
	w.Write(sum)
	w.Flush()
	parity.Sync()
}

// hasParity is false after a crash at the wrong moment, or for an earlier version's snapshot.
func (s *Shelf) hasParity(claim Claim) bool {
	parity, err := s.cfg.Disk.Open(s.path(parityName))
	if err != nil {
		return false
	}
	defer parity.Close()
	var of Claim
	return binary.Read(parity, binary.BigEndian, &of) == nil && of == claim
}

// setAside keeps a damaged snapshot until it is mended or replaced.
func (s *Shelf) setAside() {
	if _, err := s.cfg.Disk.Stat(s.path(keptName)); err == nil {
		s.cfg.Disk.Check(s.cfg.Disk.Rename(s.path(keptName), s.path(damagedName)))
	}
}

// Mend brings back a snapshot that was found damaged, if it can. It tries each only once,
// since peers can call for it. But the reads may be what failed, so each start tries again.
func (s *Shelf) Mend() {
	if s.Kept() != (Claim{}) {
		return
	}
	s.replacing.Lock()
	defer s.replacing.Unlock()
	if !s.mendable {
		return
	}
	s.mendable = false
	if p := s.mend(); p != nil {
		s.setKept(p)
	}
}

// mend returns nil, or the proof of the file that it has made the snapshot.
func (s *Shelf) mend() *proof {
	if _, err := s.cfg.Disk.Stat(s.path(damagedName)); err != nil {
		return nil
	}
	patchErr := s.patch()
	f, err := s.open(damagedName)
	if err == nil {
		err = f.check(io.Discard)
		f.Close()
	}
	if err != nil {
		s.cfg.Logger.Error("the snapshot cannot be mended", "error", errors.Join(patchErr, err))
		return nil
	}
	s.cfg.Disk.Check(s.cfg.Disk.Rename(s.path(damagedName), s.path(keptName)))
	s.cfg.Disk.SyncDir(s.cfg.Dir)
	return f.proof
}

// patch writes the damaged snapshot's one bad block again.
func (s *Shelf) patch() error {
	parity, err := s.cfg.Disk.Open(s.path(parityName))
	if err != nil {
		return err
	}
	defer parity.Close()
	r, claim := bufio.NewReader(parity), Claim{}
	if err := binary.Read(r, binary.BigEndian, &claim); err != nil {
		return err
	}
	file, _ := s.cfg.Disk.OpenReadWrite(s.path(damagedName), vfs.WriteCategoryUnspecified)
	defer file.Close()
	size := fileSize(claim)
	bad, block, err := rebuildBlock(file, size, r)
	if err == nil && bad >= 0 {
		file.WriteAt(block[:min(blockSize, size-bad)], bad) // a failure stops the disk
		file.Sync()
	}
	return err
}

// rebuildBlock returns the offset of the bad block, or -1, and what belongs there.
func rebuildBlock(file vfs.File, size int64, parity io.Reader) (bad int64, sum []byte, err error) {
	bad, sum = -1, make([]byte, blockSize)
	block := make([]byte, blockSize)
	for offset := int64(0); offset < size; offset += blockSize {
		var checksum uint32
		if err := binary.Read(parity, binary.BigEndian, &checksum); err != nil {
			return 0, nil, err
		}
		err := readBlock(file, size, offset, block)
		switch {
		case err == nil && crc32.ChecksumIEEE(block) == checksum:
			subtle.XORBytes(sum, sum, block)
		case bad >= 0:
			return 0, nil, errBeyondRepair
		default:
			bad = offset
		}
	}
	_, err = io.ReadFull(parity, block)
	subtle.XORBytes(sum, sum, block)
	return bad, sum, err
}
