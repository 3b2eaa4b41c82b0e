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
)

// A state is written as the format's version, the head of its history, and then keys
// and values in order, ended by an empty key. Each follows its length.

const (
	snapshotBuffer = 256 << 10
	maxFieldSize   = 256 << 20
)

var errSnapshot = errors.New("malformed snapshot")

// ErrCutShort means that a stream ended, or broke, before it should have.
var ErrCutShort = errors.New("the snapshot is cut short")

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
	buffered.WriteByte(snapshotVersion) // errors stick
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
	if version, err := r.ReadByte(); err != nil || version != snapshotVersion {
		return nil, fmt.Errorf("%w: it is not of format %d", errSnapshot, snapshotVersion)
	}
	return ReadField(r, nil, maxFieldSize)
}

// Sync makes all that has been committed durable.
func (s *Store) Sync() { s.Check(s.db.LogData(nil, pebble.Sync)) }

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
		return nil, fmt.Errorf("%w: %w", ErrCutShort, err)
	}
	if size > limit {
		return nil, fmt.Errorf("%w: a field of %d bytes", errSnapshot, size)
	}
	field := bytes.NewBuffer(buffer[:0]) // grows only as the bytes arrive
	if _, err := io.CopyN(field, r, int64(size)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCutShort, err)
	}
	return field.Bytes(), nil
}
