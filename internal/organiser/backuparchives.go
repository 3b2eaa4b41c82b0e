package organiser

import (
	"archive/tar"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// After the retention an archive is the only copy of its ballots. So in a backup the store is followed
// by a tar file of the archives, each named for its poll's id. One that an earlier version made ends with the store.

func (d *Desk) archivesDir() string { return filepath.Join(filepath.Dir(d.config.Path), "archives") }

// packArchives passes over any that the organiser has taken away, and writes nothing if there is none.
func packArchives(w io.Writer, polls []*Poll) error {
	packed := tar.NewWriter(w)
	for _, p := range polls {
		if err := packArchive(packed, p); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("the archive of poll %d: %w", p.Number, err)
		}
	}
	return packed.Flush()
}

func packArchive(packed *tar.Writer, p *Poll) error {
	file, err := os.Open(p.Archive.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := packed.WriteHeader(&tar.Header{Name: p.ID, Size: info.Size(), Mode: 0o600}); err != nil {
		return err
	}
	_, err = io.Copy(packed, file)
	return err
}

// copyStore copies one SQLite file and no more. Its header has the size and the number of its pages.
func copyStore(w io.Writer, r io.Reader) error {
	var header [100]byte
	if _, err := io.ReadFull(io.TeeReader(r, w), header[:]); err != nil {
		return err
	}
	size := int64(binary.BigEndian.Uint16(header[16:])) * int64(binary.BigEndian.Uint32(header[28:]))
	_, err := io.CopyN(w, r, size-int64(len(header)))
	return err
}

// unpackedArchives is by their polls' ids.
type unpackedArchives map[string]unpackedArchive

type unpackedArchive struct {
	path  string
	isNew bool
}

func (u unpackedArchives) unpack(dir string, r io.Reader) error {
	for packed := tar.NewReader(r); ; {
		header, err := packed.Next()
		if err == io.EOF {
			return nil
		}
		if err == nil {
			u[header.Name], err = unpackArchive(dir, packed)
		}
		if err != nil {
			return err
		}
	}
}

// unpackArchive names it for its contents, so that it takes the place of no other.
func unpackArchive(dir string, r io.Reader) (a unpackedArchive, err error) {
	if err := durable.MkdirAll(dir); err != nil {
		return a, err
	}
	part, digest := filepath.Join(dir, "restored.zip.part"), sha256.New()
	defer os.Remove(part)
	err = writeSynced(part, func(w io.Writer) error {
		_, err := io.Copy(io.MultiWriter(w, digest), r)
		return err
	})
	if err != nil {
		return a, err
	}
	a.path = filepath.Join(dir, fmt.Sprintf("restored-%.16x.zip", digest.Sum(nil)))
	a.isNew = !exists(a.path)
	if err := os.Rename(part, a.path); err != nil {
		return a, err
	}
	return a, durable.SyncDir(dir)
}

// removeUnused removes those that no poll of the store has taken, if it can tell.
func (u unpackedArchives) removeUnused(d *Desk) {
	polls, err := d.polls()
	for _, a := range u {
		if err == nil && a.isNew && !slices.ContainsFunc(polls, func(p *Poll) bool { return p.Archive.Path == a.path }) {
			os.Remove(a.path)
		}
	}
}
