package store

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// flushesPerMerge is how many flushes may overlap before they are merged into the level below. Polls end in no order, so each
// merge in a rush rewrites all the totals and records so far. Pebble's default is 2 (journal/what-every-signer-does.md).
const flushesPerMerge = 8

func (s *Store) pebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                          &tableSyncer{Disk: s.cfg.Disk},
		FormatMajorVersion:          pebble.FormatColumnarBlocks,
		CacheSize:                   192 << 20, // the memtables are taken out of it
		MemTableSize:                32 << 20,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       2 * flushesPerMerge,
		L0StopWritesThreshold:       100,
		LBaseMaxBytes:               512 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		Cleaner:                     deleteAll{},
		Logger:                      pebbleLogger{s},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { s.cfg.Logger.Error("database", "error", err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { s.noteDamage(info.Details) },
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

type pebbleLogger struct{ s *Store }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.s.cfg.Logger.Debug("database", "message", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.s.cfg.Logger.Error("database", "error", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Fatalf(format string, args ...any) { l.s.Check(fmt.Errorf(format, args...)) }
