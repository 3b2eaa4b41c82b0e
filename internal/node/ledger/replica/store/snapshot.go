package store

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

// A state is written as the format's version, the head of its history, and then keys
// and values in order, ended by an empty key. Each follows its length.

const (
	snapshotBuffer = 256 << 10
	maxFieldSize   = 256 << 20
)

var errSnapshot = errors.New("malformed snapshot")

// A Cut is the applied state at one moment, but for its history.
type Cut struct {
	iter    *pebble.Iterator
	history []byte
	head    []byte
}

// Cut fixes the state as it is now. It leaves out the keys that begin with any byte
// of history, for which head stands.
func (s *Store) Cut(history, head []byte) *Cut {
	iter, err := s.db.NewIter(&pebble.IterOptions{LowerBound: progressKey, UpperBound: []byte{prefixEnd}})
	s.Check(err)
	return &Cut{iter, history, head}
}

// Write gives the same bytes on every replica whose state is the same.
func (c *Cut) Write(ctx context.Context, w io.Writer) error {
	buffered := bufio.NewWriterSize(w, snapshotBuffer)
	buffered.WriteByte(formatVersion) // errors stick
	WriteField(buffered, c.head)
	for valid := c.iter.First(); valid; {
		key := c.iter.Key()
		if slices.Contains(c.history, key[0]) {
			valid = c.iter.SeekGE([]byte{key[0] + 1})
			continue
		}
		value, err := c.iter.ValueAndErr()
		if err := errors.Join(err, ctx.Err(), WriteField(buffered, key), WriteField(buffered, value)); err != nil {
			return err
		}
		valid = c.iter.Next()
	}
	return errors.Join(c.iter.Error(), WriteField(buffered, nil), buffered.Flush())
}

// Close lets the database free what it was keeping for the Cut.
func (c *Cut) Close() { c.iter.Close() }

// ReadHead returns the head of a state's history, and leaves r at its first key.
func ReadHead(r *bufio.Reader) ([]byte, error) {
	if version, err := r.ReadByte(); err != nil || version != formatVersion {
		return nil, fmt.Errorf("%w: it is not of format %d", errSnapshot, formatVersion)
	}
	return ReadField(r, nil, maxFieldSize)
}

// Sync makes all that has been committed durable.
func (s *Store) Sync() { s.Check(s.db.LogData(nil, pebble.Sync)) }

// ReceiveSnapshot reads a state into a scratch database, has addHistory complete it,
// and makes one table file of the whole for InstallSnapshot.
func (s *Store) ReceiveSnapshot(state io.Reader, addHistory func(db *pebble.DB, head []byte) error) (core.Progress, error) {
	disk := s.cfg.Disk
	defer func() { disk.Check(disk.RemoveAll(s.path(scratchName))) }()
	options := s.pebbleOptions()
	options.DisableWAL, options.CacheSize, options.MemTableSize = true, 48<<20, 8<<20
	options.EventListener.DataCorruption = func(pebble.DataCorruptionInfo) {}
	scratch, err := pebble.Open(s.path(scratchName), options)
	if err != nil {
		return core.Progress{}, err
	}
	defer scratch.Close()

	r := bufio.NewReaderSize(state, snapshotBuffer)
	head, err := ReadHead(r)
	if err != nil {
		return core.Progress{}, err
	}
	progress, err := readPairs(r, scratch)
	if err == nil {
		err = addHistory(scratch, head)
	}
	if err == nil {
		err = s.writeTable(scratch, progress)
	}
	return progress, err
}

func readPairs(r *bufio.Reader, db *pebble.DB) (progress core.Progress, err error) {
	var key, value []byte
	for {
		key, err = ReadField(r, key, maxFieldSize)
		if err != nil || len(key) == 0 {
			break
		}
		if key[0] < prefixProgress || key[0] == prefixEnd {
			return progress, fmt.Errorf("%w: key %x is out of range", errSnapshot, key)
		}
		value, err = ReadField(r, value, maxFieldSize)
		if err := errors.Join(err, db.Set(key, value, pebble.NoSync)); err != nil {
			return progress, err
		}
	}
	if found, _ := load(db, progressKey, &progress); err == nil && !found {
		err = fmt.Errorf("%w: it does not say which entry it is of", errSnapshot)
	}
	return progress, err
}

func (s *Store) writeTable(scratch *pebble.DB, at core.Progress) error {
	iter, err := scratch.NewIter(nil)
	if err != nil {
		return err
	}
	file, _ := s.cfg.Disk.Create(s.path(incomingName), vfs.WriteCategoryUnspecified)
	// Writing back as it goes keeps the last fsync short.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 1 << 20})
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.options.MakeWriterOptions(0, s.db.TableFormat()))
	err = errors.Join(table.Set(baseKey, encode(at.Position)), table.Set(serialKey(s.serial.Load()+1), nil))
	for iter.First(); err == nil && iter.Valid(); iter.Next() {
		err = table.Set(iter.Key(), iter.Value())
	}
	return errors.Join(err, iter.Close(), table.Close())
}

// InstallSnapshot replaces the applied state and the log with the snapshot just
// received. Pebble takes the file in with one atomic, durable step.
func (s *Store) InstallSnapshot(received core.Progress) {
	replaced := pebble.KeyRange{Start: []byte{prefixLog}, End: []byte{prefixEnd}}
	_, err := s.db.IngestAndExcise(context.Background(), []string{s.path(incomingName)}, nil, nil, replaced)
	s.Check(err)
	s.last = received.Position
	s.serial.Add(1)
	s.promise()
}

// WriteField writes some bytes after their length.
func WriteField(w *bufio.Writer, field []byte) error {
	w.Write(binary.AppendUvarint(w.AvailableBuffer(), uint64(len(field)))) // errors stick
	_, err := w.Write(field)
	return err
}

// ReadField reads what WriteField wrote, into buffer if that has room.
func ReadField(r *bufio.Reader, buffer []byte, limit uint64) ([]byte, error) {
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errSnapshot, err)
	}
	if size > limit {
		return nil, fmt.Errorf("%w: a field of %d bytes", errSnapshot, size)
	}
	field := bytes.NewBuffer(buffer[:0]) // grows only as the bytes arrive
	if _, err := io.CopyN(field, r, int64(size)); err != nil {
		return nil, fmt.Errorf("%w: %w", errSnapshot, err)
	}
	return field.Bytes(), nil
}
