// Package memory passes a [core.Memory] from one process of a replica to the next, in a file that no disk holds.
package memory

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

// keptFor is how long the file of a replica that has stopped is left.
const keptFor = 7 * 24 * time.Hour

type record struct {
	Core core.Memory
	// BlobWrites counts the writes of blobs, which are promises too.
	BlobWrites uint64
}

// A File is one replica's. It is safe for concurrent use.
type File struct {
	mu   sync.Mutex
	file *os.File // nil if nothing is kept
	kept record
}

// Open reads what the last process left. With no folder it keeps nothing, and nor does it after an error.
func Open(dir string, identity []byte) (*File, error) {
	f := new(File)
	if dir == "" {
		return f, nil
	}
	sweep(dir)
	file, err := os.OpenFile(filepath.Join(dir, fmt.Sprintf("%x", identity)), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return f, err
	}
	if binary.Read(file, binary.BigEndian, &f.kept) != nil {
		f.kept = record{}
	}
	f.file = file
	if err := f.write(); err != nil { // which takes its room, so that no later write lacks any
		return new(File), errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	return f, nil
}

func sweep(dir string) {
	entries, _ := os.ReadDir(dir) // a file that stays does no harm
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > keptFor {
			os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
}

// Recall returns what the last process left, unless the disk has had fewer writes of blobs.
func (f *File) Recall(blobWrites uint64) (core.Memory, error) {
	err := f.change(func(r *record) {
		if blobWrites < r.BlobWrites {
			r.Core = core.Memory{}
		}
		r.BlobWrites = blobWrites
	})
	return f.kept.Core, err
}

// Keep must come before any peer is told of what m covers. After an error the replica must stop.
func (f *File) Keep(m core.Memory) error { return f.change(func(r *record) { r.Core = m }) }

// KeepBlobWrites is [File.Keep] for blobs.
func (f *File) KeepBlobWrites(count uint64) error {
	return f.change(func(r *record) { r.BlobWrites = count })
}

func (f *File) change(edit func(*record)) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	before := f.kept
	if edit(&f.kept); f.file == nil || f.kept == before {
		return nil
	}
	return f.write()
}

func (f *File) write() error {
	data, err := binary.Append(nil, binary.BigEndian, &f.kept)
	if err == nil {
		_, err = f.file.WriteAt(data, 0)
	}
	return err
}

// Close leaves the file for the next process.
func (f *File) Close() {
	if f.file != nil {
		f.file.Close()
	}
}
