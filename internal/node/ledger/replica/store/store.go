// Package store keeps a replica's vote, its log and the application's state in
// one Pebble database. With one write-ahead log under all three, a synced write
// makes everything before it durable, and the applied state is its own snapshot.
package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

// ErrWrongDisk means that the folder belongs to another network or member.
var ErrWrongDisk = errors.New("replica: the data folder belongs to another network or replica")

// Names within the data folder.
const (
	lockName     = "LOCK"
	dbName       = "db"
	asideName    = "db.corrupt"
	corruptName  = "CORRUPT" // left by a run that met corruption
	incomingName = "incoming.sst"
)

// A Stamp says whose disk this is.
type Stamp struct{ Network, Identity [32]byte }

// Config describes a data folder.
type Config struct {
	Disk   *Disk
	Dir    string
	Stamp  Stamp
	Logger *slog.Logger
	// Replaceable says that peers can refill the folder, so that a corrupt
	// database may be set aside for a blank one.
	Replaceable bool
}

// A Store is an open data folder. Write and InstallSnapshot must not overlap.
// Methods that return no error stop the Disk instead.
type Store struct {
	cfg     Config
	lock    io.Closer
	db      *pebble.DB
	options *pebble.Options
	last    uint64 // the index of the log's last entry
	// logStart is the index below which the log has been deleted, for tableEnd.
	logStart atomic.Uint64
}

// Open locks a folder, making and stamping it if need be, and reads its state.
// All of that state is durable: Pebble flushes what it recovers before it opens.
func Open(cfg Config) (*Store, core.State, error) {
	s := &Store{cfg: cfg}
	if err := cfg.Disk.MakeDir(cfg.Dir); err != nil {
		return nil, core.State{}, err
	}
	lock, err := cfg.Disk.Lock(s.path(lockName))
	if err != nil {
		return nil, core.State{}, fmt.Errorf("replica: locking %s (is another replica using it?): %w", cfg.Dir, err)
	}
	s.lock = lock

	state, err := s.open()
	if cfg.Replaceable && isCorrupt(err) {
		cfg.Logger.Error("the database is corrupt; starting blank", "kept_as", s.path(asideName), "error", err)
		s.setAside()
		state, err = s.open()
	}
	if err != nil {
		lock.Close()
		if isCorrupt(err) {
			err = fmt.Errorf("%w: %w", ErrDisk, err)
		}
		return nil, core.State{}, err
	}
	return s, state, nil
}

func isCorrupt(err error) bool {
	return errors.Is(err, errCorrupt) || pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist)
}

func (s *Store) path(name string) string { return s.cfg.Disk.PathJoin(s.cfg.Dir, name) }

func (s *Store) setAside() {
	disk := s.cfg.Disk
	disk.Check(disk.RemoveAll(s.path(asideName)))
	if err := disk.Rename(s.path(dbName), s.path(asideName)); !errors.Is(err, fs.ErrNotExist) {
		disk.Check(err)
	}
	disk.SyncDir(s.cfg.Dir)
	disk.Check(disk.RemoveAll(s.path(corruptName)))
	disk.SyncDir(s.cfg.Dir)
}

func (s *Store) open() (core.State, error) {
	if _, err := s.cfg.Disk.Stat(s.path(corruptName)); err == nil {
		return core.State{}, fmt.Errorf("%w, as an earlier run recorded in %s", errCorrupt, s.path(corruptName))
	}
	s.cfg.Disk.Check(s.cfg.Disk.RemoveAll(s.path(incomingName)))
	s.options = s.pebbleOptions()
	db, err := pebble.Open(s.path(dbName), s.options)
	if err != nil {
		return core.State{}, err
	}
	s.db = db
	s.cfg.Disk.SyncDir(s.cfg.Dir)
	var state core.State
	if err = s.checkStamp(); err == nil {
		state, err = s.readState()
	}
	if err != nil {
		db.Close()
	}
	s.last = state.Last.Index
	return state, err
}

func (s *Store) pebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                          s.cfg.Disk,
		FormatMajorVersion:          pebble.FormatColumnarBlocks,
		CacheSize:                   192 << 20, // the memtables are taken out of it
		MemTableSize:                32 << 20,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		LBaseMaxBytes:               512 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		Cleaner:                     deleteAll{},
		Logger:                      pebbleLogger{s},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { s.cfg.Logger.Error("database", "error", err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { s.check(info.Details) },
		},
	}
	options.TargetFileSizes[0] = 16 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Nearly all the bytes are ciphertexts and hashes.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, s.tableEnd(start), nil
	}
	options.EnsureDefaults()
	return options
}

// deleteAll deletes old write-ahead logs too. Pebble would keep five to write over,
// which is quicker but unsafe: after a crash it reads on into the old bytes, and a
// stranger's command can hold some that pass for a record. It keeps none if its
// cleaner archives, so this one has that mark, and the methods of one that deletes.
type deleteAll struct {
	pebble.DeleteCleaner
	archives
}

type archives struct{ pebble.ArchiveCleaner }

// tableEnd keeps keys with different first bytes in different files, and the
// log's deleted start apart from its new end. Then a file of log entries
// overlaps no other, and is dropped in time without ever being rewritten.
func (s *Store) tableEnd(start []byte) []byte {
	if len(start) == 0 || start[0] == prefixEnd {
		return nil
	}
	if live := entryKey(s.logStart.Load()); start[0] == prefixLog && bytes.Compare(start, live) < 0 {
		return live
	}
	return []byte{start[0] + 1}
}

// check stops the disk on any error, and leaves word of corruption.
func (s *Store) check(err error) {
	disk := s.cfg.Disk
	if isCorrupt(err) {
		note, _ := disk.Create(s.path(corruptName), vfs.WriteCategoryUnspecified)
		note.Close()
		disk.SyncDir(s.cfg.Dir)
	}
	disk.Check(err)
}

// checkStamp reads the version before all else: a stamp of a later format may
// have another length, and must not be taken for corruption.
func (s *Store) checkStamp() error {
	want := append([]byte{formatVersion}, encode(s.cfg.Stamp)...)
	got, closer, err := s.db.Get(stampKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return s.db.Set(stampKey, want, pebble.Sync)
	} else if err != nil {
		return err
	}
	defer closer.Close()
	switch {
	case len(got) > 0 && got[0] != formatVersion:
		return fmt.Errorf("replica: %s has format %d, and this program reads format %d", s.cfg.Dir, got[0], formatVersion)
	case len(got) != len(want):
		return fmt.Errorf("%w: the stamp has %d bytes", errCorrupt, len(got))
	case !bytes.Equal(got, want):
		network, identity := got[1:33], got[33:]
		return fmt.Errorf("%w: %s is replica %x's in network %x", ErrWrongDisk, s.cfg.Dir, identity, network)
	}
	return nil
}

// DB is for reading, and for package blob's index.
func (s *Store) DB() *pebble.DB { return s.db }

// Addresses returns what SaveAddresses last wrote.
func (s *Store) Addresses() []string {
	value, closer, err := s.db.Get(addressesKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	s.check(err)
	defer closer.Close()
	return strings.Split(string(value), "\n")
}

// SaveAddresses records where the members are. It does not wait for the disk.
func (s *Store) SaveAddresses(addresses []string) {
	s.check(s.db.Set(addressesKey, []byte(strings.Join(addresses, "\n")), pebble.NoSync))
}

// Close releases the folder.
func (s *Store) Close() error { return errors.Join(s.db.Close(), s.lock.Close()) }

type pebbleLogger struct{ s *Store }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.s.cfg.Logger.Debug("database", "message", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.s.cfg.Logger.Error("database", "error", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Fatalf(format string, args ...any) { l.s.check(fmt.Errorf(format, args...)) }
