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
	file, err := disk.Open(disk.PathJoin(dir, stampFile))
	if err != nil {
		return s, false
	}
	defer file.Close()
	found, _ := io.ReadAll(io.LimitReader(file, stampLimit))
	_, _ = fmt.Sscanf(string(found), s.prefix()+shardField+eraFields, &s.Shard, &s.Keeper, &s.EraMs, &s.LossMs) // era 0's ends early
	return s, s.text() == string(found)
}

const shardField, eraFields = "shard %d, keeper ", "%d, era of %d, loss of %d"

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
	if err = checkStamp(disk, dir, stamp); err == nil {
		err = errors.Join(disk.MkdirAll(disk.PathJoin(dir, segmentsDir), 0o700), syncDir(disk, dir))
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// checkStamp takes a damaged stamp for a missing one.
func checkStamp(disk vfs.FS, dir string, stamp Stamp) error {
	path, want := disk.PathJoin(dir, stampFile), stamp.text()
	var old Stamp
	restamp := func() error {
		if old.LossMs != stamp.LossMs { // the index may have rows that the log has lost
			if err := errors.Join(disk.RemoveAll(disk.PathJoin(dir, indexDir)), syncDir(disk, dir)); err != nil {
				return err
			}
		}
		return replaceFile(disk, path, []byte(want))
	}
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return restamp()
	} else if err != nil {
		return err
	}
	defer file.Close()
	found, err := io.ReadAll(io.LimitReader(file, stampLimit))
	if err != nil || string(found) == want {
		return err
	}
	if line, _, _ := strings.Cut(string(found), "\n"); withChecksum(line) != string(found) {
		return restamp()
	}
	fields, _ := fmt.Sscanf(string(found), stamp.lasting()+eraFields, &old.Keeper, &old.EraMs, &old.LossMs) // era 0's has only the first
	if fields > 0 && old.EraMs < stamp.EraMs {
		return restamp()
	} else if old.EraMs > stamp.EraMs {
		return errors.New("the folder has been in a later era of the network, whose record the box has yet to get")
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
