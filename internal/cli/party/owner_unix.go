//go:build unix

package party

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// matchOwner gives the files that root has just written in a node's folder to that node's user.
// It touches no others, since a replica takes a floor whose owner was set for a restored one.
func matchOwner(dir string) error {
	info, err := os.Stat(dir)
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if info, gone := entry.Info(); gone == nil && info.Sys().(*syscall.Stat_t).Uid != owner.Uid {
			if failed := os.Lchown(filepath.Join(dir, entry.Name()), int(owner.Uid), int(owner.Gid)); !errors.Is(failed, fs.ErrNotExist) {
				err = errors.Join(err, failed)
			}
		}
	}
	return err
}
