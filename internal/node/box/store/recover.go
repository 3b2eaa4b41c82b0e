package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// recoverSegments indexes what the segments have beyond the index. What could not be parsed before is tried again.
func (s *Store) recoverSegments() error {
	sizes, err := s.listSegments()
	if err != nil {
		return err
	}
	for number, segment := range s.segments {
		s.lastSegment = max(s.lastSegment, number)
		if size, there := sizes[number]; !there {
			if err := s.forget(number); err != nil {
				return err
			}
		} else if size != unknownSize && size < segment.Size && segment.Live > 0 {
			return fmt.Errorf("%w: segment %d has lost %d bytes", ErrBadIndex, number, segment.Size-size)
		}
	}
	unread := map[uint64]int64{}
	for k, offset := range s.scan(numbered(tableUnread), nil) {
		unread[numberAt(k, 0)] = int64(binary.BigEndian.Uint64(offset))
	}
	if err := s.Err(); err != nil {
		return err
	}
	for _, number := range slices.Sorted(maps.Keys(sizes)) {
		if s.lastSegment = max(s.lastSegment, number); s.segments[number] == nil {
			s.segments[number] = new(segment)
		}
		indexed, again := unread[number]
		if !again {
			indexed = s.segments[number].Size
		}
		if sizes[number] == unknownSize {
			s.segments[number].unread = &unreadTail{from: indexed, mayReturn: true}
		} else if indexed < sizes[number] {
			if err := s.recoverTail(number, indexed, sizes[number]); err != nil {
				return fmt.Errorf("recovering segment %d: %w", number, err)
			}
		}
	}
	return nil
}

// forget takes out of the index a segment that has gone. The store may have removed it when the index could not be written.
func (s *Store) forget(number uint64) error {
	err := s.inStrides(s.life, numbered(tablePlaces, number), nil, func(places []pair) error {
		return s.update(func(c *change) {
			c.segment(number).Size = 0 // if it comes back after a crash, it is read afresh
			c.delete(numbered(tableUnread, number))
			for _, at := range places {
				c.edit(key(at.value), func(e *entry) { e.place, e.Damage, e.promise = place{}, undamaged, promise{} })
			}
		})
	})
	if err != nil {
		return err
	}
	return s.unlist(number)
}

// unknownSize stands for one that the disk would not give.
const unknownSize = -1

func (s *Store) listSegments() (sizes map[uint64]int64, err error) {
	names, err := s.cfg.FS.List(s.path(segmentsDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	sizes = map[uint64]int64{}
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, segmentName, &number); err != nil || name != fmt.Sprintf(segmentName, number) {
			continue
		}
		switch info, err := s.cfg.FS.Stat(s.segmentPath(number)); {
		case err == nil:
			sizes[number] = info.Size()
		case errors.Is(err, fs.ErrPermission):
			return nil, err
		default:
			s.cfg.Log.Warn("a segment cannot be read, and will be tried again", "segment", number, "error", err)
			sizes[number] = unknownSize
		}
	}
	return sizes, nil
}

// recoverTail indexes a segment from some offset on, and notes from where it could not be parsed.
func (s *Store) recoverTail(number uint64, from, end int64) error {
	var found []foundRecord
	var failed blockRuns
	file, err := s.openTail(number)
	if err == nil {
		found = s.readTail(notingFile{file, &failed}, from, end)
		file.Close()
	} else if isShortOfFiles(err) || errors.Is(err, fs.ErrPermission) {
		return err
	}
	parsed := from
	for _, r := range found {
		if !r.salvaged {
			parsed = r.offset + r.size()
		}
	}
	// A power cut can tear the last group, which is no damage.
	if parsed < end-maxGroup || err != nil {
		s.cfg.Log.Warn("a segment is damaged, and has been searched for ballots", "segment", number, "offset", parsed, "error", err)
	}
	left := &unreadTail{from: parsed, mayReturn: err != nil || len(failed) > 0, failed: failed}
	for _, r := range found {
		if r.damage != undamaged { // it may have been misread, and the index may name a lesser copy
			left.from = min(left.from, r.offset)
		}
	}
	if left.from == end {
		left = nil
	}
	return s.update(func(c *change) {
		for _, r := range found {
			c.index(number, r.offset, r.header, r.damage)
		}
		segment := c.segment(number)
		if segment.Size = end; left != nil && segment.unread != nil {
			left.waited = segment.unread.waited
		}
		if segment.unread == nil || segment.unread.from >= from { // or an earlier record was displaced meanwhile
			c.setUnread(number, left)
		}
	})
}

// openTail opens a segment for writing too, if the disk allows that.
func (s *Store) openTail(number uint64) (vfs.File, error) {
	file, err := s.cfg.FS.Open(s.segmentPath(number))
	if err != nil || s.unsure {
		return file, err
	}
	writable, err := s.cfg.FS.OpenReadWrite(s.segmentPath(number), vfs.WriteCategoryUnspecified)
	if s.doubt(err); err != nil {
		return file, nil
	}
	file.Close()
	return writable, nil
}

// doubt takes a failure to sync records that can be read. They are given out, but no index on the disk may name them.
func (s *Store) doubt(err error) {
	if err != nil {
		s.mu.Lock()
		s.unsure = true
		s.mu.Unlock()
		s.StopWriting(err)
	}
}

// readTail syncs the records that it returns. After a failed sync the last group can be read, and is marked clean, though
// the disk lacks it. The box would sign for a copy of such a ballot without writing it. So it is written once more,
// but only what has passed its checks: a misread must not become damage.
func (s *Store) readTail(file vfs.File, from, end int64) (found []foundRecord) {
	for r := range readRecords(io.NewSectionReader(forgivingFile{file}, from, end-from), end-from) {
		r.offset += from
		if last := r.offset + r.size(); last > end-maxGroup && r.damage == undamaged && !s.unsure {
			if r.salvaged {
				r.data = r.data[headerSize:]
			}
			_, err := file.WriteAt(r.data, last-int64(len(r.data)))
			s.doubt(err)
		}
		r.data = nil
		found = append(found, r)
	}
	if !s.unsure {
		s.doubt(file.SyncData())
	}
	return found
}
