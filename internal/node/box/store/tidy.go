package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
)

const (
	// atOnce is the time in tableEnds for releasing what the box did not sign for.
	atOnce = 0
	// stride is how many ballots are dealt with in one step, so that gateways' stores get their turns.
	stride = 256
	// maxUnflushed keeps a start after a crash quick.
	maxUnflushed = 64 << 20
)

// Tidy deletes the ballots that the log has released, and frees their room. It must not run beside itself.
func (s *Store) Tidy(ctx context.Context) error {
	if err := cmp.Or(s.checkFiles(), s.rereadTails(), s.releaseUnread()); err != nil {
		return err
	}
	s.mu.Lock()
	now, expire, flush := uint64(s.position.TimeMs), s.marked && len(s.untaken) > 0, s.unflushed > maxUnflushed
	s.mu.Unlock()
	before := func(ms uint64) func([]byte) bool { return func(k []byte) bool { return numberAt(k, 0) < ms } }

	err := s.inStrides(ctx, numbered(tableEnds), before(uint64(s.RetentionTime())), func(ends []pair) (err error) {
		for _, end := range ends {
			err = cmp.Or(err, s.release(ctx, end.key))
		}
		return err
	})
	if err == nil && expire {
		err = s.editAll(ctx, numbered(tableExpiries), before(now), func(e *entry) {
			if e.untaken() && uint64(e.ExpiresMs) < now { // it may just have been renewed, or taken
				*e = entry{}
			}
		})
	}
	if err == nil && flush {
		err = s.flush()
	}
	if err != nil {
		return err
	}
	return s.compact(ctx)
}

// NoteTime notes a time that Q replicas have reached.
func (s *Store) NoteTime(ms int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.notedMs = ms
}

// RetentionTime is the latest that is known to have passed. It ends the retention of polls that the log has
// shown to be final. Only a leaf's time expires a ballot, since only that shows that the ledger has not taken it.
func (s *Store) RetentionTime() (ms int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(s.position.TimeMs, s.notedMs)
}

// release carries out one key of tableEnds.
func (s *Store) release(ctx context.Context, end []byte) error {
	retained, job := numberAt(end, 0) == atOnce, numberAt(end, 1)
	err := s.editAll(ctx, numbered(tableEntries, job), nil, func(e *entry) {
		e.Open = false
		switch spared, isSpared := s.spared(job); {
		case !e.Taken || (retained && e.Owed):
		case isSpared && e.Segment != 0:
			*e = entry{place: e.place, Damage: e.Damage, promise: spared}
		default:
			*e = entry{}
		}
	})
	if err != nil {
		return err
	}
	// Not as a range: thousands of those in memory would slow every read.
	err = s.inStrides(ctx, numbered(tableRows, job), nil, func(rows []pair) error {
		return s.update(func(c *change) {
			for _, row := range rows {
				c.delete(row.key)
			}
		})
	})
	if err != nil {
		return err
	}
	return s.update(func(c *change) { c.delete(end) })
}

// compact removes the segments that are at least half dead, the emptiest first, since those take no room to move.
func (s *Store) compact(ctx context.Context) error {
	var empty, sparse []uint64
	s.mu.Lock()
	for number, segment := range s.segments {
		if segment.growing || segment.unread != nil {
			continue
		}
		if segment.Live == 0 {
			empty = append(empty, number)
		} else if segment.Live <= segment.Size/2 {
			sparse = append(sparse, number)
		}
	}
	slices.SortFunc(sparse, func(a, b uint64) int { return cmp.Compare(s.segments[a].Live, s.segments[b].Live) })
	s.mu.Unlock()

	err := s.remove(empty)
	for _, number := range sparse {
		if s.hasRoomToMove(number) {
			moveErr := s.inStrides(ctx, numbered(tablePlaces, number), nil, func(places []pair) error { return s.move(ctx, places) })
			err = cmp.Or(err, moveErr, s.remove([]uint64{number}))
		}
	}
	return err
}

// hasRoomToMove lets a move borrow from the disk's reserve, since it gives back twice as much, but leaves most for a replica that shares the disk.
func (s *Store) hasRoomToMove(number uint64) bool {
	usage, err := s.cfg.FS.GetDiskUsage(s.cfg.Dir)
	s.mu.Lock()
	defer s.mu.Unlock()
	return err == nil && s.Unwritable() == nil && uint64(s.segments[number].Live) <= usage.AvailBytes/4
}

// move writes some records anew. One that is deleted meanwhile comes back as not taken, and expires.
func (s *Store) move(ctx context.Context, places []pair) error {
	var records []record
	for _, place := range places {
		r, err := s.read(key(place.value), true, nil)
		if err == nil {
			h := header{key(place.value), r.promise, r.contents}
			records = append(records, record{h, [][]byte{h.encode(), r.data}})
		} else if !errors.Is(err, ErrLacking) {
			return err
		}
	}
	return s.appendAside(ctx, records)
}

// remove deletes those of some finished segments that nothing needs.
func (s *Store) remove(numbers []uint64) error {
	s.mu.Lock()
	numbers = slices.DeleteFunc(numbers, func(number uint64) bool { return s.segments[number].Live > 0 || s.segments[number].unread != nil })
	s.mu.Unlock()
	if len(numbers) == 0 || s.unsure {
		return nil
	}
	if err := s.flush(); err != nil {
		return err
	}
	var removed []uint64
	var stuck error // one that cannot be removed keeps no other
	for _, number := range numbers {
		if err := s.cfg.FS.Remove(s.segmentPath(number)); err == nil || errors.Is(err, fs.ErrNotExist) {
			removed = append(removed, number)
		} else {
			stuck = err
		}
	}
	if err := syncDir(s.cfg.FS, s.path(segmentsDir)); err != nil {
		return err
	}
	return cmp.Or(s.unlist(removed...), stuck)
}

// unlist is for segments that have gone, and that no entry names.
func (s *Store) unlist(numbers ...uint64) error {
	return s.update(func(c *change) {
		for _, number := range numbers {
			delete(s.segments, number)
			c.delete(numbered(tableSegments, number))
			c.delete(numbered(tableUnread, number))
		}
	})
}

type pair struct{ key, value []byte }

// inStrides goes through the keys that have a prefix, for as long as while holds, if that is set. No iterator is open during a step.
func (s *Store) inStrides(ctx context.Context, prefix []byte, while func(k []byte) bool, step func([]pair) error) error {
	for from := prefix; ; {
		var pairs []pair
		for k, value := range s.scan(prefix, from) {
			if len(pairs) == stride || (while != nil && !while(k)) {
				break
			}
			pairs = append(pairs, pair{bytes.Clone(k), bytes.Clone(value)})
		}
		if err := cmp.Or(s.Err(), ctx.Err()); err != nil || len(pairs) == 0 {
			return err
		}
		if err := step(pairs); err != nil || len(pairs) < stride {
			return err
		}
		from = append(pairs[stride-1].key, 0)
	}
}

// editAll edits the entry of each ballot that a table lists.
func (s *Store) editAll(ctx context.Context, prefix []byte, while func(k []byte) bool, edit func(*entry)) error {
	return s.inStrides(ctx, prefix, while, func(pairs []pair) error {
		return s.update(func(c *change) {
			for _, p := range pairs {
				c.edit(keyIn(p.key), edit)
			}
		})
	})
}
