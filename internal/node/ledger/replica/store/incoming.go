package store

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

// tableBytes is where a table of history ends and the next begins. A table's index and
// filter are in memory until it is closed.
const tableBytes = 64 << 20

// followsKey, in the staging database, holds the head of the history that it goes on from.
var followsKey = []byte{Local, 'h'}

// OpenStaging returns the database in which history is gathered for a snapshot. It still
// has what earlier attempts left, in this process or another, if they went on from the same head.
func (s *Store) OpenStaging(follows []byte) (*pebble.DB, error) {
	options := s.pebbleOptions()
	options.DisableWAL, options.CacheSize, options.MemTableSize = true, 48<<20, 8<<20
	options.EventListener.DataCorruption = func(pebble.DataCorruptionInfo) {}
	if db, err := openPebble(s.path(stagingName), options); err == nil {
		if holds(db, followsKey, follows) {
			return db, nil
		}
		db.Close()
	}
	s.DropStaging()
	db, err := openPebble(s.path(stagingName), options)
	if err != nil {
		return nil, err
	}
	return db, db.Set(followsKey, follows, pebble.NoSync)
}

func holds(db *pebble.DB, key, want []byte) bool {
	value, closer, err := db.Get(key)
	if err != nil {
		return false
	}
	defer closer.Close()
	return bytes.Equal(value, want)
}

// DropStaging deletes the staging database, which must be closed.
func (s *Store) DropStaging() { s.cfg.Disk.Check(s.cfg.Disk.RemoveAll(s.path(stagingName))) }

// An Incoming is a snapshot made into table files, ready to be installed.
type Incoming struct {
	core.Progress
	s     *Store
	names []string
	table *sstable.Writer // the last of names, until it is closed

	state      *bufio.Reader
	key, value []byte // the next of the state's; key is empty at its end
}

// Prepare makes tables of a state, read as far as its head, and of the keys in staged that
// begin with a byte of history. They replace the log and the state, and add to the history.
func (s *Store) Prepare(state *bufio.Reader, history []byte, staged pebble.Reader) (*Incoming, error) {
	disk, in := s.cfg.Disk, &Incoming{s: s, state: state}
	disk.Check(disk.RemoveAll(s.path(incomingName)))
	disk.Check(disk.MakeDir(s.path(incomingName)))
	err := in.readProgress()
	for start := byte(prefixLog); err == nil && start < prefixEnd; {
		end, isHistory := start+1, slices.Contains(history, start)
		for end < prefixEnd && slices.Contains(history, end) == isHistory {
			end++
		}
		if isHistory {
			err = in.addHistory(staged, start, end)
		} else {
			err = in.addState(start, end)
		}
		err, start = errors.Join(err, in.endTable()), end
	}
	if err == nil && len(in.key) > 0 {
		err = fmt.Errorf("%w: key %x is out of range", errSnapshot, in.key)
	}
	return in, err
}

func (in *Incoming) next() (err error) {
	in.key, err = ReadField(in.state, in.key, maxFieldSize)
	if err == nil && len(in.key) > 0 {
		in.value, err = ReadField(in.state, in.value, maxFieldSize)
	}
	return err
}

func (in *Incoming) readProgress() error {
	if err := in.next(); err != nil {
		return err
	}
	if !bytes.Equal(in.key, progressKey) || !decode(in.value, &in.Progress) {
		return fmt.Errorf("%w: it does not say which entry it is of", errSnapshot)
	}
	return nil
}

func (in *Incoming) beginTable() {
	s := in.s
	name := s.cfg.Disk.PathJoin(s.path(incomingName), fmt.Sprintf("%d.sst", len(in.names)))
	file, _ := s.cfg.Disk.Create(name, vfs.WriteCategoryUnspecified)
	// Writing back as it goes keeps the last fsync short.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 1 << 20})
	in.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.options.MakeWriterOptions(0, s.db.TableFormat()))
	in.names = append(in.names, name)
}

func (in *Incoming) endTable() error {
	table := in.table
	in.table = nil
	if table == nil {
		return nil
	}
	return table.Close()
}

// addState replaces all the keys that begin with a byte from start up to end.
func (in *Incoming) addState(start, end byte) error {
	in.beginTable()
	err := in.table.DeleteRange([]byte{start}, []byte{end})
	if start == prefixLog {
		err = errors.Join(err, in.table.Set(baseKey, encode(in.Position)), in.table.Set(writeNumbers.key(in.s.serial.Load()+1), nil))
	}
	for err == nil && len(in.key) > 0 && start <= in.key[0] && in.key[0] < end {
		// The table refuses keys that are out of order.
		err = errors.Join(in.table.Set(in.key, in.value), in.next())
	}
	return err
}

func (in *Incoming) addHistory(staged pebble.Reader, start, end byte) error {
	iter, err := staged.NewIter(&pebble.IterOptions{LowerBound: []byte{start}, UpperBound: []byte{end}})
	if err != nil {
		return err
	}
	size := 0
	for iter.First(); err == nil && iter.Valid(); iter.Next() {
		if in.table == nil {
			in.beginTable()
		}
		err = in.table.Set(iter.Key(), iter.Value())
		size += len(iter.Key()) + len(iter.Value())
		if size >= tableBytes {
			size, err = 0, errors.Join(err, in.endTable())
		}
	}
	return errors.Join(err, iter.Close())
}

// Install has Pebble take the tables in, with one atomic, durable step.
func (in *Incoming) Install() {
	s := in.s
	s.endReplacing()
	s.Restamp() // the snapshot may be from after a command that does so
	s.Check(s.db.Ingest(context.Background(), in.names))
	s.last = in.Position
	s.logStart.Store(in.Position.Index + 1)
	s.serial.Add(1)
	s.promise()
	s.cfg.Disk.Check(s.cfg.Disk.RemoveAll(s.path(incomingName)))
}
