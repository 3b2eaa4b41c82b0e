package organiser

import (
	"archive/tar"
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
)

// After the retention an archive is the only copy of its ballots. So in a backup the store is followed
// by a tar file of the archives. One that an earlier version made ends with the store.

// packArchives takes every file of the folder, whether or not a poll names it, and any that a poll has elsewhere.
// It writes nothing if there is none.
func (d *Desk) packArchives(w io.Writer, polls []*Poll) error {
	paths, err := d.listArchives()
	if err != nil {
		return err
	}
	for _, p := range polls {
		if d.isElsewhere(p.Archive.Path) {
			paths = append(paths, p.Archive.Path)
		}
	}
	packed := tar.NewWriter(w)
	for _, path := range paths {
		if err := packArchive(packed, path); err != nil {
			return err
		}
	}
	return packed.Flush()
}

func packArchive(packed *tar.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := packed.WriteHeader(&tar.Header{Name: filepath.Base(path), Size: info.Size(), Mode: 0o600}); err != nil {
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

// unpackArchives returns the files that it has added, even if it fails.
func (d *Desk) unpackArchives(r io.Reader) (added []string, err error) {
	for packed := tar.NewReader(r); ; {
		header, err := packed.Next()
		if err == io.EOF {
			return added, nil
		}
		if err != nil {
			return added, err
		}
		path, isNew, err := d.addArchive(header.Name, packed)
		if isNew {
			added = append(added, path)
		}
		if err != nil {
			return added, err
		}
	}
}
