package store

import (
	"bufio"
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/api"
)

// maxGroup is the most that one sync covers, and so the most at a segment's end that may not be on the disk.
const maxGroup = 16 << 20

// Renew reports whether the store has a ballot whole and sound. If so it will not delete that before
// the expiry. To make that last, give [Store.Keep] the row with no pieces.
func (s *Store) Renew(row *api.Row, source Source, expiresMs int64) (has bool) {
	// Most are new. A change remembers that, for the one that will index the ballot.
	if s.update(func(c *change) { has = c.entry(keyOf(row)).Segment != 0 }) != nil || !has {
		return false
	}
	if _, _, err := s.Read(row, true); err != nil || s.Unwritable() != nil {
		return false
	}
	err := s.update(func(c *change) {
		c.edit(keyOf(row), func(e *entry) {
			if has = e.hasWhole(); has {
				e.extend(promise{expiresMs, source})
			}
		})
	})
	return has && err == nil
}

// IsChargedToAnother reports whether a ballot counts among the untaken bytes of some other source.
func (s *Store) IsChargedToAnother(row *api.Row, source Source) bool {
	e := s.entry(keyOf(row))
	return e.untaken() && e.Source != source
}

// Keep returns nil once a gateway's ballots, and their expiry, are synced.
func (s *Store) Keep(ctx context.Context, ballots []Ballot, source Source, expiresMs int64) error {
	records := make([]record, len(ballots))
	for i, ballot := range ballots {
		records[i] = newRecord(ballot, promise{expiresMs, source})
	}
	return s.stored.append(ctx, records)
}

// Fill adds ballots that were lacking.
func (s *Store) Fill(ctx context.Context, ballots []Ballot) error {
	records := make([]record, len(ballots))
	for i, ballot := range ballots {
		records[i] = newRecord(ballot, promise{})
	}
	return s.appendAside(ctx, records)
}

func (s *Store) appendAside(ctx context.Context, records []record) error {
	var bare, whole []record
	for _, r := range records {
		if r.ProofSize == 0 {
			bare = append(bare, r)
		} else {
			whole = append(whole, r)
		}
	}
	return errors.Join(s.ciphertexts.append(ctx, bare), s.copies.append(ctx, whole))
}

type segment struct {
	segmentSizes
	growing bool
	// unread is nil if the index names all that is needed of it.
	unread *unreadTail
}

// segmentSizes are how much of a segment is indexed, and how much of that is needed.
type segmentSizes struct{ Size, Live int64 }

// An appender writes one segment at a time. It never adds to one from before the store was opened.
type appender struct {
	s *Store
	// requests has no buffer, so that a caller who leaves a hung disk leaves nothing behind.
	requests chan request
	pace

	file   vfs.File // nil between segments
	number uint64
	size   int64
	aged   <-chan time.Time
	buffer *bufio.Writer
}

type request struct {
	records []record
	done    chan struct{}
}

func (s *Store) newAppender() *appender {
	a := &appender{s: s, requests: make(chan request)}
	s.appenders.Go(a.run)
	return a
}

func (a *appender) append(ctx context.Context, records []record) error {
	if len(records) == 0 {
		return nil
	}
	r, requests := request{records, make(chan struct{})}, a.requests
	for {
		select {
		case requests <- r:
			requests = nil
		case <-r.done:
			return nil
		case <-a.s.Failed():
			return a.s.Err()
		case <-a.s.StoppedWriting():
			return a.s.Unwritable()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (a *appender) run() {
	defer a.finish()
	for a.s.Err() == nil && a.s.Unwritable() == nil {
		select {
		case first := <-a.requests:
			a.serve(first)
		case <-a.aged:
			a.finish()
		case <-a.s.Failed():
		case <-a.s.StoppedWriting():
		}
	}
}

// serve writes a request, and all that wait behind it.
func (a *appender) serve(first request) {
	defer a.timeWrite()()
	var group []request
	var records []record
	var size int64
	for next, more := first, true; more; {
		group, records = append(group, next), append(records, next.records...)
		for _, r := range next.records {
			size += r.size()
		}
		if more = false; size < maxGroup/2 {
			select {
			case next, more = <-a.requests:
			default:
			}
		}
	}
	for len(records) > 0 {
		var written int
		if !a.s.write(func() (err error) { written, err = a.write(records); return err }) {
			return
		}
		records = records[written:]
	}
	for _, r := range group {
		close(r.done)
	}
}

// write syncs and indexes as many of the first records as make one group.
func (a *appender) write(records []record) (written int, err error) {
	if a.file == nil {
		if err := a.begin(); err != nil {
			return 0, err
		}
	}
	for end := a.size + maxGroup; written < len(records) && (written == 0 || a.size+records[written].size() <= end); written++ {
		for _, piece := range records[written].pieces {
			a.buffer.Write(piece) // Flush returns its error
		}
		a.size += records[written].size()
	}
	if err := errors.Join(a.buffer.Flush(), a.file.SyncData()); err != nil {
		return 0, err
	}
	err = a.s.update(func(c *change) {
		for _, r := range records[:written] {
			c.admit(a.number, r.header)
		}
	})
	if a.size >= a.s.cfg.SegmentBytes {
		a.finish()
	}
	return written, err
}

func (a *appender) begin() error {
	s := a.s
	s.mu.Lock()
	s.lastSegment++
	a.number, a.size, a.aged = s.lastSegment, 0, time.After(s.cfg.SegmentAge)
	s.segments[a.number] = &segment{growing: true}
	s.mu.Unlock()

	file, err := s.cfg.FS.Create(s.segmentPath(a.number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	a.file, a.buffer = file, bufio.NewWriterSize(file, 512<<10)
	return syncDir(s.cfg.FS, s.path(segmentsDir))
}

func (a *appender) finish() {
	if a.file == nil {
		return
	}
	if err := a.file.Close(); err != nil {
		a.s.StopWriting(err)
	}
	a.file, a.buffer, a.aged = nil, nil, nil
	a.s.mu.Lock()
	defer a.s.mu.Unlock()
	a.s.segments[a.number].growing = false
}
