package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	formatVersion = 1

	stampFile, lockFile     = "BOX", "LOCK"
	indexDir, segmentsDir   = "index", "segments"
	segmentName, stampLimit = "%012d.seg", 256
)

// A Stamp says whose a folder is.
type Stamp struct {
	Network       [32]byte
	Shard, Keeper uint32
}

func (s Stamp) text() string {
	return withChecksum(fmt.Sprintf("quorumglass box, format %d, network %x, shard %d, keeper %d", formatVersion, s.Network, s.Shard, s.Keeper))
}

// withChecksum tells another box's stamp from a damaged one. Every later format must keep it.
func withChecksum(line string) string {
	return fmt.Sprintf("%s\n%08x\n", line, checksum([]byte(line)))
}

// claim locks a folder, and stamps it or checks its stamp.
func claim(disk vfs.FS, dir string, stamp Stamp) (io.Closer, error) {
	if err := makeDir(disk, dir); err != nil {
		return nil, err
	}
	lock, err := disk.Lock(disk.PathJoin(dir, lockFile))
	if err != nil {
		return nil, fmt.Errorf("another box may be using the folder: %w", err)
	}
	if err = checkStamp(disk, dir, stamp.text()); err == nil {
		err = errors.Join(disk.MkdirAll(disk.PathJoin(dir, segmentsDir), 0o700), syncDir(disk, dir))
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// checkStamp takes a damaged stamp for a missing one.
func checkStamp(disk vfs.FS, dir, want string) error {
	path := disk.PathJoin(dir, stampFile)
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return replaceFile(disk, path, []byte(want))
	} else if err != nil {
		return err
	}
	defer file.Close()
	found, err := io.ReadAll(io.LimitReader(file, stampLimit))
	if err != nil || string(found) == want {
		return err
	}
	if line, _, _ := strings.Cut(string(found), "\n"); withChecksum(line) != string(found) {
		return replaceFile(disk, path, []byte(want))
	}
	return fmt.Errorf("%w: it is stamped %q, and not %q", ErrForeign, found, want)
}

// replaceFile leaves it to its caller to sync the folder.
func replaceFile(disk vfs.FS, path string, runs ...[]byte) error {
	draft, err := disk.Create(path+draftSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = draft.Write(slices.Concat(runs...))
	if err = errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return disk.Rename(path+draftSuffix, path)
}

// makeDir durably makes a folder, and any parents that it lacks.
func makeDir(disk vfs.FS, dir string) error {
	parent := disk.PathDir(dir)
	if _, err := disk.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	return errors.Join(makeDir(disk, parent), disk.MkdirAll(dir, 0o700), syncDir(disk, parent))
}

func syncDir(disk vfs.FS, name string) error {
	dir, err := disk.OpenDir(name)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (s *Store) path(name string) string { return s.cfg.FS.PathJoin(s.cfg.Dir, name) }

func (s *Store) segmentPath(number uint64) string {
	return s.cfg.FS.PathJoin(s.cfg.Dir, segmentsDir, fmt.Sprintf(segmentName, number))
}
