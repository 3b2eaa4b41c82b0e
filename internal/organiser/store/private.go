package store

import (
	"database/sql"
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"runtime"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/driver"
	"github.com/ncruces/go-sqlite3/vfs"
)

// VFS is the name of SQLite's way to the store's files. Tests wrap it, to stop at each write.
const VFS = "quorumglass-private"

func init() { vfs.Register(VFS, privateFiles{vfs.Find("os").(vfs.VFSFilename)}) }

// privateFiles makes each of SQLite's files before SQLite does, which would let others read it.
// Changing the mode afterwards is too late: whoever has opened a file can go on reading it.
type privateFiles struct{ vfs.VFSFilename }

func (p privateFiles) OpenFilename(name *vfs.Filename, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	if name == nil || flags&vfs.OPEN_CREATE == 0 { // one with no name is temporary, and private already
		return p.VFSFilename.OpenFilename(name, flags)
	}
	mode := os.O_CREATE | os.O_WRONLY
	if flags&vfs.OPEN_EXCLUSIVE != 0 {
		mode |= os.O_EXCL
	}
	file, err := os.OpenFile(name.String(), mode, 0o600)
	if err != nil {
		return nil, flags, err
	}
	file.Close()
	return p.VFSFilename.OpenFilename(name, flags&^vfs.OPEN_EXCLUSIVE)
}

// openPrivate opens a database whose files no other user can open.
func openPrivate(path string, setUp func(*sqlite3.Conn) error) (*sql.DB, error) {
	if err := keepOthersOut(path); err != nil {
		return nil, err
	}
	// A transaction that began by reading could not wait for another process's write.
	name := "file:" + url.PathEscape(filepath.ToSlash(path)) + "?_txlock=immediate&vfs=" + VFS
	db, err := driver.Open(name, setUp)
	if err != nil {
		return nil, err
	}
	db.SetMaxOpenConns(1)
	return db, nil
}

// isOpenToOthers is false on Windows, where a file takes its permissions from its folder.
func isOpenToOthers(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().Perm()&0o077 != 0 && runtime.GOOS != "windows"
}

// keepOthersOut mends a database that was copied here with another mode.
func keepOthersOut(path string) error {
	if !isOpenToOthers(path) {
		return nil
	}
	err := os.Chmod(path, 0o600)
	if errors.Is(err, fs.ErrPermission) { // as on a disk that has no modes
		return nil
	}
	return err
}
