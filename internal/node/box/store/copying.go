package store

import "github.com/cockroachdb/pebble/v2/vfs"

// copyingFile is in a folder from before its first stamp, or from [Config.Copying], until [Store.NoteCopied].
const copyingFile = "COPYING"

// IsCopying reports whether a folder is new, or has yet to catch up with the other boxes.
func IsCopying(disk vfs.FS, dir string) bool {
	has := func(name string) bool {
		_, err := disk.Stat(disk.PathJoin(dir, name))
		return err == nil
	}
	return has(copyingFile) || !(has(stampFile) || has(stampCopy))
}

// NoteCopied notes that it has caught up. If the note is lost, the next start only finds that out again.
func (s *Store) NoteCopied() { _ = s.cfg.FS.Remove(s.path(copyingFile)) }
