package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// The index's tables, by the first byte of their keys. Numbers take eight bytes, big-endian.
const (
	tableEntries  = 'e' // key → entry
	tablePlaces   = 'l' // segment, offset → key, for each record that is needed
	tableExpiries = 'x' // expiry, key, for each ballot that is not taken
	tableBare     = 'b' // key → holders, for each ciphertext that an open poll lacks
	tableDealings = 'g' // key → holders, for each dealing that an open poll lacks
	tableWhole    = 'w' // key → holders, for each ballot that was signed for, and is lacking
	tableRows     = 'r' // job, place → key: an open poll's rows in the log's order
	tablePolls    = 'p' // job → Poll
	tableEnds     = 'd' // time, job: when to release a final poll's ballots
	tableSegments = 's' // number → segmentSizes
	tableUnread   = 'u' // number → the offset from which a segment could not be parsed
	tableAmended  = 'a' // leaf → the text of the settings that it put in force
	tablePosition = 'h' // → Position, and how many leaves' work was passed over
	tableToppedUp = 'q' // → the time of the era in which earlier ballots were last topped up to Q holders
)

func numbered(table byte, numbers ...uint64) []byte {
	return appendNumbered(make([]byte, 0, 1+8*len(numbers)), table, numbers)
}

func appendNumbered(k []byte, table byte, numbers []uint64) []byte {
	k = append(k, table)
	for _, number := range numbers {
		k = binary.BigEndian.AppendUint64(k, number)
	}
	return k
}

// numberAt undoes [numbered].
func numberAt(k []byte, place int) uint64 { return binary.BigEndian.Uint64(k[1+8*place:]) }

func (k key) in(table byte, numbers ...uint64) []byte {
	return append(appendNumbered(make([]byte, 0, 1+8*len(numbers)+len(k)), table, numbers), k[:]...)
}

// keyIn undoes [key.in].
func keyIn(k []byte) key { return key(k[len(k)-len(key{}):]) }

func (s *Store) openIndex() (err error) {
	options := &pebble.Options{
		FS: &s.indexDisk, FormatMajorVersion: pebble.FormatColumnarBlocks, DisableWAL: true,
		CacheSize: 48 << 20, MemTableSize: 8 << 20, MemTableStopWritesThreshold: 4, L0StopWritesThreshold: 100,
		Logger: indexLogger{s},
		EventListener: &pebble.EventListener{
			BackgroundError: s.check,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { s.check(info.Details) },
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	if s.db, err = pebble.Open(s.path(indexDir), options); err == nil {
		err = s.load()
	}
	s.check(err)
	return s.Err()
}

// load takes time with the open polls, the segments, and the ballots that are lacking or not taken; not with the rest.
func (s *Store) load() (err error) {
	s.seen = newSeenKeys(s.lastJob(), seenWords)
	for _, value := range s.scan(numbered(tablePosition), nil) {
		err = errors.Join(err, s.loadPosition(value))
	}
	for k, value := range s.scan(numbered(tableSegments), nil) {
		s.segments[numberAt(k, 0)] = new(segment)
		err = errors.Join(err, decode(value, &s.segments[numberAt(k, 0)].segmentSizes))
	}
	for k, value := range s.scan(numbered(tablePolls), nil) {
		poll, bad := parsePoll(value)
		err = errors.Join(err, bad)
		s.polls[numberAt(k, 0)] = poll
		s.countGateways(poll, +1)
	}
	for _, table := range []byte{tableExpiries, tableBare, tableDealings, tableWhole} {
		for k := range s.scan(numbered(table), nil) {
			if e := s.storedEntry(s.db, keyIn(k)); table != tableWhole || !e.wantsForPoll(keyIn(k)) { // or it is counted already
				s.count(keyIn(k), e, +1)
			}
		}
	}
	return errors.Join(err, s.Err())
}

// check stops the store at an error from its index. Whoever acts on what was read must then ask [Store.Err].
// The index meets no failed write, so it is damaged or unreadable, unless the process is short of descriptors.
func (s *Store) check(err error) {
	switch {
	case err == nil || s.Err() != nil:
	case isShortOfFiles(err):
		s.fail(err)
	default:
		s.fail(fmt.Errorf("%w: %w", ErrBadIndex, err))
	}
}

// scan yields the keys that have a prefix, from some key on, with their values. Neither outlasts its step.
func (s *Store) scan(prefix, from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(k, value []byte) bool) {
		end := slices.Clone(prefix)
		for end[len(end)-1]++; end[len(end)-1] == 0; end[len(end)-1]++ {
			end = end[:len(end)-1]
		}
		it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: end})
		if s.check(err); err != nil {
			return
		}
		if from == nil {
			from = prefix
		}
		for it.SeekGE(from); it.Valid() && yield(it.Key(), it.Value()); {
			it.Next()
		}
		s.check(it.Close())
	}
}

// flush returns once the index is on the disk as it is now.
func (s *Store) flush() error {
	s.mu.Lock()
	s.unflushed = 0
	s.mu.Unlock()
	flushed, err := s.db.AsyncFlush()
	s.check(err)
	select {
	case <-flushed:
	case <-s.Failed():
	}
	return s.Err()
}

func (s *Store) closeIndex() (err error) {
	if s.wedged.Load() {
		return s.Err()
	}
	if s.db != nil {
		err = s.db.Close()
	}
	if errors.Is(s.Err(), ErrBadIndex) && !s.unsure {
		return s.cfg.FS.RemoveAll(s.path(indexDir))
	}
	return err
}

type indexLogger struct{ s *Store }

func (indexLogger) Infof(string, ...any) {}

func (l indexLogger) Errorf(format string, args ...any) {
	l.s.cfg.Log.Error("the box's index", "error", fmt.Sprintf(format, args...))
}

// Fatalf must not return, and must not end the process, which may be a replica's.
func (l indexLogger) Fatalf(format string, args ...any) {
	l.s.wedged.Store(true)
	l.s.fail(fmt.Errorf("the index has stopped until the process is restarted: "+format, args...))
	select {}
}
