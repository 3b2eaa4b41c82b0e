package backup

import (
	"archive/tar"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// After the retention an archive is the only copy of its ballots. So in a backup the store is followed
// by a tar file of the archives. One that an earlier version made ends with the store.

// pack takes every file of the folder, whether or not a poll names it, and any that a poll has elsewhere.
// It writes nothing if there is none.
func (a *Archives) pack(w io.Writer, polls []*store.Poll) error {
	paths, err := a.List()
	if err != nil {
		return err
	}
	for _, p := range polls {
		if a.isElsewhere(p.Archive.Path) {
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

// isWhole is false of a sparse file, which pack never writes, and of which a few bytes can stand for terabytes.
func isWhole(header *tar.Header) bool {
	for key := range header.PAXRecords {
		if strings.HasPrefix(key, "GNU.sparse.") {
			return false
		}
	}
	return header.Typeflag == tar.TypeReg
}

// unpack returns the files that it has added, even if it fails.
func (a *Archives) unpack(r io.Reader) (added []string, err error) {
	for packed := tar.NewReader(r); ; {
		header, err := packed.Next()
		if err == io.EOF {
			return added, nil
		}
		if err != nil {
			return added, err
		}
		if !isWhole(header) {
			return added, errNotABackup
		}
		path, isNew, err := a.add(header.Name, packed)
		if isNew {
			added = append(added, path)
		}
		if err != nil {
			return added, err
		}
	}
}
