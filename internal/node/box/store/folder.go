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

	stampFile, stampCopy    = "BOX", "BOX.copy"
	lockFile                = "LOCK"
	indexDir, segmentsDir   = "index", "segments"
	segmentName, stampLimit = "%012d.seg", 256
)

// A Stamp says whose a folder is.
type Stamp struct {
	Network [32]byte
	// Keeper is the box's number in the era that began at EraMs. LossMs is the time of the last loss by then.
	Shard, Keeper uint32
	EraMs, LossMs int64
}

func (s Stamp) text() string {
	if s.EraMs == 0 {
		return withChecksum(fmt.Sprint(s.lasting(), s.Keeper))
	}
	return withChecksum(fmt.Sprintf(s.lasting()+eraFields, s.Keeper, s.EraMs, s.LossMs))
}

// lasting is the part of the text that no era changes.
func (s Stamp) lasting() string {
	return fmt.Sprintf(s.prefix()+shardField, s.Shard)
}

func (s Stamp) prefix() string {
	return fmt.Sprintf("quorumglass box, format %d, network %x, ", formatVersion, s.Network)
}

// ReadStamp returns that of a folder, if it has a sound one of some network.
func ReadStamp(disk vfs.FS, dir string, network [32]byte) (_ Stamp, ok bool) {
	s := Stamp{Network: network}
	found, _ := soundStamp(disk, dir, stampFile, stampCopy)
	_, _ = fmt.Sscanf(found, s.prefix()+shardField+eraFields, &s.Shard, &s.Keeper, &s.EraMs, &s.LossMs) // era 0's ends early
	return s, s.text() == found
}

// soundStamp returns the text of the first of some files that can be read and has its checksum, or nothing.
func soundStamp(disk vfs.FS, dir string, names ...string) (string, error) {
	for _, name := range names {
		file, err := disk.Open(disk.PathJoin(dir, name))
		if isShortOfFiles(err) || errors.Is(err, fs.ErrPermission) {
			return "", err
		} else if err != nil {
			continue
		}
		found, _ := io.ReadAll(io.LimitReader(file, stampLimit))
		file.Close()
		if line, _, _ := strings.Cut(string(found), "\n"); withChecksum(line) == string(found) {
			return string(found), nil
		}
	}
	return "", nil
}

const shardField, eraFields = "shard %d, keeper ", "%d, era of %d, loss of %d"

// withChecksum tells another box's stamp from a damaged one. Every later format must keep it.
func withChecksum(line string) string {
	return fmt.Sprintf("%s\n%08x\n", line, checksum([]byte(line)))
}

func lockFolder(disk vfs.FS, dir string) (io.Closer, error) {
	if err := makeDir(disk, dir); err != nil {
		return nil, err
	}
	lock, err := disk.Lock(disk.PathJoin(dir, lockFile))
	if err != nil && !isDiskFault(err) {
		return nil, fmt.Errorf("another box may be using the folder: %w", err)
	}
	return lock, err
}

// claim checks the folder's stamp, and brings it up to date. It is kept twice, so that damage does not make the folder anybody's.
func (s *Store) claim() error {
	disk, dir, want := s.cfg.FS, s.cfg.Dir, s.cfg.Stamp.text()
	found, err := soundStamp(disk, dir, stampFile, stampCopy)
	if err != nil {
		return err
	}
	lossMs, err := s.cfg.Stamp.follows(found)
	if err != nil {
		return err
	}
	// With no stamp the index may be another keeper's. After a loss it may have rows that the log has lost.
	if s.cfg.Rebuild || found == "" || lossMs != s.cfg.Stamp.LossMs {
		s.indexDisk.discard()
	}
	if found == "" || s.cfg.Copying {
		s.write(func() error { return replaceFile(disk, s.path(copyingFile), nil) })
	}
	for _, name := range []string{stampFile, stampCopy} {
		if has, _ := soundStamp(disk, dir, name); has != want {
			s.write(func() error { return replaceFile(disk, s.path(name), []byte(want)) })
		}
	}
	s.write(func() error { return errors.Join(disk.MkdirAll(s.path(segmentsDir), 0o700), syncDir(disk, dir)) })
	return nil
}

// follows fails unless s may take over a folder that has some stamp, or none. It returns the last loss that the folder knows of.
func (s Stamp) follows(found string) (lossMs int64, _ error) {
	var old Stamp
	fields, _ := fmt.Sscanf(found, s.lasting()+eraFields, &old.Keeper, &old.EraMs, &old.LossMs) // era 0's has only the first
	switch {
	case found == s.text():
		return s.LossMs, nil
	case found == "" || (fields > 0 && old.EraMs < s.EraMs):
		return old.LossMs, nil
	case old.EraMs > s.EraMs:
		return 0, errors.New("the folder has been in a later era of the network, whose record the box has yet to get")
	}
	return 0, fmt.Errorf("%w: it is stamped %q, and not %q", ErrForeign, found, s.text())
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
