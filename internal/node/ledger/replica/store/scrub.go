package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Scrub reads the whole database once, past Pebble's caches, and closes Damaged if
// any of it is bad. It calls pace with the size of each read.
func (s *Store) Scrub(ctx context.Context, pace func(bytes int)) {
	s.renewPromises()
	err := s.scrubBookkeeping()
	if err == nil {
		err = s.scrubTables(ctx, pace)
	}
	if ctx.Err() == nil && isDamage(err) {
		s.noteDamage(err)
	}
}

func (s *Store) scrubTables(ctx context.Context, pace func(int)) error {
	for _, name := range s.tables() {
		err := s.scrubTable(ctx, name, pace)
		// A compaction may have deleted it meanwhile.
		if err != nil && slices.Contains(s.tables(), name) {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

// tables returns the paths of the table files that are in use.
func (s *Store) tables() (names []string) {
	levels, _ := s.db.SSTables() // fails only if asked for more than the list
	for _, table := range slices.Concat(levels...) {
		names = append(names, s.cfg.Disk.PathJoin(s.cfg.Dir, dbName, table.BackingSSTNum.String()+".sst"))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (s *Store) scrubTable(ctx context.Context, name string, pace func(int)) error {
	file, err := s.cfg.Disk.Open(name)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(pacedFile{file, ctx, pace})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(ctx, readable, s.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	defer table.Close()
	return table.ValidateBlockChecksums()
}

type pacedFile struct {
	vfs.File
	ctx  context.Context
	pace func(int)
}

func (f pacedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.pace(len(p))
	if err := f.ctx.Err(); err != nil {
		return 0, err
	}
	return f.File.ReadAt(p, offset)
}

// scrubBookkeeping checks the files that only a start reads, such as the manifest and
// the write-ahead log, by rehearsing one. A rehearsal can trip over a change to the
// set of tables, so it takes two failures with no such change to count.
func (s *Store) scrubBookkeeping() (err error) {
	before := s.changes()
	for range 2 {
		err = s.rehearseOpen()
		if err == nil || s.changes() != before {
			return nil
		}
	}
	return fmt.Errorf("it would not open again: %w", err)
}

// changes counts the changes to the set of tables.
func (s *Store) changes() int64 {
	m := s.db.Metrics()
	return m.Flush.Count + m.Compact.Count + int64(m.Ingest.Count)
}

func (s *Store) openReadOnly(name string) (*pebble.DB, error) {
	return openPebble(s.path(name), &pebble.Options{
		FS:                      unlocked{s.cfg.Disk.FS},
		ReadOnly:                true,
		DisableConsistencyCheck: true,
		DisableTableStats:       true,
		Logger:                  rehearsalLogger{},
		EventListener:           &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
}

func (s *Store) rehearseOpen() error {
	serial := s.serial.Load()
	db, err := s.openReadOnly(dbName)
	if err != nil {
		return err
	}
	defer db.Close()
	if _, err := checkSerial(db, serial); err != nil {
		return err
	}
	_, err = s.checkStamp(db)
	return err
}

// unlocked lets a database that is open be read a second time.
type unlocked struct{ vfs.FS }

func (unlocked) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

type rehearsalLogger struct{}

func (rehearsalLogger) Infof(string, ...any)              {}
func (rehearsalLogger) Errorf(string, ...any)             {}
func (rehearsalLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
