package store

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/api"
)

// Read returns a bare ballot, and if whole is set its proof, or [ErrLacking].
// A part that fails its checksum is lacking until it is replaced, or reads rightly.
func (s *Store) Read(row *api.Row, whole bool) (bare, proof []byte, err error) {
	reader := s.NewReader()
	defer reader.Close()
	return reader.Read(row, whole, nil)
}

// A Reader reads a run of ballots, and opens a segment only once for those that lie together. It is for
// one goroutine. Close it after each run, since an open segment keeps its room on the disk.
type Reader struct {
	s       *Store
	file    vfs.File // nil if none is open
	segment uint64
}

// NewReader returns one that has nothing open yet.
func (s *Store) NewReader() *Reader { return &Reader{s: s} }

// Read is [Store.Read]. The results may share the buffer, which may be nil.
func (r *Reader) Read(row *api.Row, whole bool, buffer []byte) (bare, proof []byte, err error) {
	found, err := r.read(keyOf(row), whole, buffer)
	if err != nil || (whole && found.ProofSize == 0) {
		return nil, nil, cmp.Or(err, ErrLacking)
	}
	if whole {
		proof = found.data[found.BareSize:]
	}
	return found.data[:found.BareSize], proof, nil
}

// Close lets go of the open segment.
func (r *Reader) Close() {
	if r.file != nil {
		r.file.Close()
		r.file = nil
	}
}

func (r *Reader) open(segment uint64) error {
	if r.file != nil && r.segment == segment {
		return nil
	}
	r.Close()
	file, err := r.s.cfg.FS.Open(r.s.segmentPath(segment))
	if err == nil {
		r.file, r.segment = file, segment
	}
	return err
}

type reading struct {
	entry
	data []byte
}

func (s *Store) read(k key, withProof bool, buffer []byte) (reading, error) {
	reader := s.NewReader()
	defer reader.Close()
	return reader.read(k, withProof, buffer)
}

func (r *Reader) read(k key, withProof bool, buffer []byte) (reading, error) {
	s := r.s
	for {
		e := s.entry(k)
		if e.Segment == 0 {
			return reading{}, cmp.Or(s.Err(), ErrLacking)
		}
		data, found, err := r.readAt(e.place, withProof || e.Damage != undamaged, buffer)
		switch {
		case err != nil:
			return reading{}, err
		case found != e.Damage && !s.setDamage(k, e.place, found):
			if s.Err() != nil {
				return reading{}, s.Err()
			}
			// It was moved meanwhile.
		case found == bareDamaged || (found == proofDamaged && withProof):
			return reading{e, data}, ErrLacking
		default:
			return reading{e, data}, nil
		}
	}
}

// readAt fails only for want of descriptors. A segment that cannot be opened for any other reason is damaged.
func (r *Reader) readAt(at place, withProof bool, buffer []byte) ([]byte, damage, error) {
	if err := r.open(at.Segment); isShortOfFiles(err) {
		return nil, undamaged, err
	} else if err != nil {
		return buffer, bareDamaged, nil
	}
	size := at.BareSize
	if withProof {
		size += at.ProofSize
	}
	data := slices.Grow(buffer[:0], int(size))[:size]
	_, err := forgivingFile{r.file}.ReadAt(data, int64(at.Offset)+headerSize)
	return data, at.check(data), err
}

func isShortOfFiles(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// setDamage does nothing, and returns false, unless the ballot is still at that place.
func (s *Store) setDamage(k key, at place, found damage) (there bool) {
	err := s.update(func(c *change) {
		c.edit(k, func(e *entry) {
			if there = e.place == at; there {
				e.Damage = found
			}
		})
		if there && found != undamaged && s.marked {
			s.markHere() // so it is not level, however late the ballot was taken
		}
	})
	if there && found != undamaged {
		s.damages.Add(1)
		s.cfg.Log.Warn("a stored ballot is damaged", "poll", k.job(), "segment", at.Segment, "offset", at.Offset)
	}
	return there && err == nil
}

// Damages counts the records that have failed a read since the store was opened.
func (s *Store) Damages() uint64 { return s.damages.Load() }

// Standing says whether the log has taken a ballot that is still kept, and whether the store should have more of it than it does.
func (s *Store) Standing(row *api.Row) (taken, wanted bool) {
	e := s.entry(keyOf(row))
	return e.Taken, e.wants(keyOf(row))
}

// A Want is a ballot that the store should have, and lacks. Holders is as in [api.Bundled].
type Want struct {
	Row     *api.Row
	Holders uint32
}

// A Need is a kind of want.
type Need struct {
	// Whole is for the ballots and pieces that the box signed for. Otherwise it is for the ciphertexts of open polls.
	Whole bool
	// Job, if set, leaves out other polls.
	Job uint64
}

// Wants returns up to so many, in a fixed order, from the start or after some row.
func (s *Store) Wants(need Need, after *api.Row, most int) (wants []Want, err error) {
	var table byte = tableBare
	if need.Whole {
		table = tableWhole
	}
	prefix, from := numbered(table), []byte(nil)
	if need.Job != 0 {
		prefix = numbered(table, need.Job)
	}
	if after != nil {
		from = append(keyOf(after).in(table), 0)
	}
	for k, holders := range s.scan(prefix, from) {
		if !need.Whole {
			if _, open := s.Poll(keyIn(k).job()); !open {
				continue // it is wanted only until the next tidying
			}
		}
		if wants = append(wants, Want{keyIn(k).row(), uint32(holders[0])}); len(wants) == most {
			break
		}
	}
	return wants, s.Err()
}
