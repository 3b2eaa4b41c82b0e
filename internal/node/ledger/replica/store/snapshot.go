package store

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

// A snapshot is the format's version, and then keys and values in order, each after
// its length, ended by an empty key. The first pair is the progress.

const (
	snapshotBuffer = 256 << 10
	maxFieldSize   = 256 << 20
)

var errSnapshot = errors.New("malformed snapshot")

// WriteSnapshot streams the applied state as it is at the time of the call.
func (s *Store) WriteSnapshot(w io.Writer) error {
	iter, err := s.db.NewIter(&pebble.IterOptions{LowerBound: progressKey, UpperBound: []byte{prefixEnd}})
	if err != nil {
		return err
	}
	defer iter.Close()
	buffered := bufio.NewWriterSize(w, snapshotBuffer)
	buffered.WriteByte(formatVersion) // errors stick
	for iter.First(); iter.Valid(); iter.Next() {
		value, err := iter.ValueAndErr()
		if err := errors.Join(err, writeField(buffered, iter.Key()), writeField(buffered, value)); err != nil {
			return err
		}
	}
	if err := iter.Error(); err != nil {
		return err
	}
	return errors.Join(writeField(buffered, nil), buffered.Flush())
}

// ReceiveSnapshot spools a snapshot, if admits allows its progress, into a
// table file beside the database.
func (s *Store) ReceiveSnapshot(r io.Reader, admits func(core.Progress) bool) (core.Progress, error) {
	disk, name := s.cfg.Disk, s.path(incomingName)
	file, _ := disk.Create(name, vfs.WriteCategoryUnspecified)
	// Writing back as it goes keeps the last fsync short.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 1 << 20})
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.options.MakeWriterOptions(0, s.db.TableFormat()))
	progress, err := s.spool(table, bufio.NewReaderSize(r, snapshotBuffer), admits)
	if err := errors.Join(err, table.Close()); err != nil {
		disk.Check(disk.RemoveAll(name))
		return core.Progress{}, err
	}
	return progress, nil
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

func (s *Store) spool(table *sstable.Writer, r *bufio.Reader, admits func(core.Progress) bool) (progress core.Progress, err error) {
	if version, err := r.ReadByte(); err != nil || version != formatVersion {
		return progress, fmt.Errorf("%w: it is not of format %d", errSnapshot, formatVersion)
	}
	var key, value []byte
	for first := true; ; first = false {
		if key, err = readField(r, key); err != nil {
			return progress, err
		}
		if len(key) == 0 && !first {
			return progress, nil
		}
		if value, err = readField(r, value); err != nil {
			return progress, err
		}
		if first {
			n, err := binary.Decode(value, binary.BigEndian, &progress)
			if err != nil || n != len(value) || !bytes.Equal(key, progressKey) || !admits(progress) {
				return progress, fmt.Errorf("%w: it is too old, or from the future", errSnapshot)
			}
			err = errors.Join(table.Set(baseKey, encode(progress.Position)), table.Set(serialKey(s.serial.Load()+1), nil))
			if err != nil {
				return progress, err
			}
		}
		if key[0] == prefixEnd {
			return progress, fmt.Errorf("%w: key %x is out of range", errSnapshot, key)
		}
		// The table refuses keys that are out of order.
		if err := table.Set(key, value); err != nil {
			return progress, err
		}
	}
}

func writeField(w *bufio.Writer, field []byte) error {
	w.Write(binary.AppendUvarint(w.AvailableBuffer(), uint64(len(field)))) // errors stick
	_, err := w.Write(field)
	return err
}

func readField(r *bufio.Reader, buffer []byte) ([]byte, error) {
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errSnapshot, err)
	}
	if size > maxFieldSize {
		return nil, fmt.Errorf("%w: a field of %d bytes", errSnapshot, size)
	}
	field := bytes.NewBuffer(buffer[:0]) // grows only as the bytes arrive
	if _, err := io.CopyN(field, r, int64(size)); err != nil {
		return nil, fmt.Errorf("%w: %w", errSnapshot, err)
	}
	return field.Bytes(), nil
}
