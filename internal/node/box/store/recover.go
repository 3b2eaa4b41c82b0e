package store

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// recoverSegments indexes what the segments have beyond the index.
func (s *Store) recoverSegments() error {
	sizes, err := s.listSegments()
	if err != nil {
		return err
	}
	for number, segment := range s.segments {
		if s.lastSegment = max(s.lastSegment, number); sizes[number] < segment.Size && segment.Live > 0 {
			return fmt.Errorf("%w: segment %d has lost %d bytes", errBadIndex, number, segment.Size-sizes[number])
		}
	}
	for _, number := range slices.Sorted(maps.Keys(sizes)) {
		if s.lastSegment = max(s.lastSegment, number); s.segments[number] == nil {
			s.segments[number] = new(segment)
		}
		if indexed := s.segments[number].Size; indexed < sizes[number] {
			if err := s.recoverTail(number, indexed, sizes[number]); err != nil {
				return fmt.Errorf("recovering segment %d: %w", number, err)
			}
		}
	}
	return nil
}

func (s *Store) listSegments() (sizes map[uint64]int64, err error) {
	names, err := s.cfg.FS.List(s.path(segmentsDir))
	if err != nil {
		return nil, err
	}
	sizes = map[uint64]int64{}
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, segmentName, &number); err != nil || name != fmt.Sprintf(segmentName, number) {
			continue
		}
		info, err := s.cfg.FS.Stat(s.segmentPath(number))
		if err != nil {
			return nil, err
		}
		sizes[number] = info.Size()
	}
	return sizes, nil
}

func (s *Store) recoverTail(number uint64, from, end int64) error {
	file, err := s.cfg.FS.OpenReadWrite(s.segmentPath(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()

	// After a failed sync the last group can be read, and is marked clean, though the disk lacks it.
	// The box would sign for a copy of such a ballot without writing it. So it is written once more.
	doubtful := max(from, end-maxGroup)
	if _, err := io.Copy(io.NewOffsetWriter(file, doubtful), io.NewSectionReader(file, doubtful, end-doubtful)); err != nil {
		return err
	}
	if err := file.SyncData(); err != nil {
		return err
	}
	found, err := readRecords(bufio.NewReaderSize(io.NewSectionReader(file, from, end-from), 1<<20))
	if err != nil {
		return err
	}
	return s.update(func(c *change) {
		for _, r := range found {
			if r.sound {
				c.admit(number, r.header)
			} else {
				c.segment(number).Size += r.size()
			}
		}
		c.segment(number).Size = end
	})
}

type foundRecord struct {
	header
	sound bool
}

// readRecords stops at a header that is torn or damaged. It does not search
// for the next, since a voter chooses a ballot's bytes and could plant one.
func readRecords(r io.Reader) (found []foundRecord, err error) {
	var buffer []byte
	next := func(size int64) bool {
		buffer = slices.Grow(buffer[:0], int(size))[:size]
		_, err = io.ReadFull(r, buffer)
		return err == nil
	}
	for next(headerSize) {
		h, ok := parseHeader(buffer)
		if !ok || !next(h.size()-headerSize) {
			break
		}
		found = append(found, foundRecord{h, h.matches(buffer)})
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = nil
	}
	return found, err
}
