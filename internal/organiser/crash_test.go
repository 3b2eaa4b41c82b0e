package organiser

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/ncruces/go-sqlite3/vfs"

	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// watched has, by folder, what to call before each change that SQLite makes to a file there.
var watched sync.Map

// watchFiles is for TestMain.
func watchFiles() { vfs.Register(store.VFS, watchedFiles{vfs.Find(store.VFS).(vfs.VFSFilename)}) }

type watchedFiles struct{ vfs.VFSFilename }

func (w watchedFiles) OpenFilename(name *vfs.Filename, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	file, flags, err := w.VFSFilename.OpenFilename(name, flags)
	if before, ok := watched.Load(filepath.Dir(name.String())); ok && err == nil {
		file = watchedFile{file, before.(func())}
	}
	return file, flags, err
}

func (w watchedFiles) Delete(name string, syncDir bool) error {
	if before, ok := watched.Load(filepath.Dir(name)); ok {
		before.(func())()
	}
	return w.VFSFilename.Delete(name, syncDir)
}

type watchedFile struct {
	vfs.File
	before func()
}

func (w watchedFile) SharedMemory() vfs.SharedMemory {
	return w.File.(vfs.FileSharedMemory).SharedMemory()
}

func (w watchedFile) WriteAt(data []byte, offset int64) (int, error) {
	w.before()
	return w.File.WriteAt(data, offset)
}

func (w watchedFile) Truncate(size int64) error {
	w.before()
	return w.File.Truncate(size)
}

// killedThroughout does some work, and returns the offices that a kill would have left before each write in a folder.
func (o oldOffice) killedThroughout(folder string, work func()) (left []oldOffice) {
	dir, err := filepath.EvalSymlinks(filepath.Join(o.dir, folder))
	o.must(err)
	var writes int
	watched.Store(dir, func() {
		if writes++; testing.Short() && writes%13 != 0 {
			return
		}
		killed := oldOffice{&office{T: o.T}, o.TempDir()}
		if err := os.CopyFS(killed.dir, os.DirFS(o.dir)); err != nil {
			o.Error(err)
		}
		left = append(left, killed)
	})
	defer watched.Delete(dir)
	work()
	if o.Logf("%d writes", writes); writes < 50 {
		o.Fatal("that is too few for a migration")
	}
	return left
}

func TestAMigrationThatIsKilledLosesNothing(t *testing.T) {
	forOldVersions(t, func(o oldOffice) {
		for _, killed := range o.killedThroughout("console", func() { o.openConsole("console") }) {
			killed.openConsole("console")
			killed.wantConsole()
			if left := killed.filesWith(filepath.Join(killed.dir, "console"), killed.secrets()...); len(left) > 0 {
				o.Fatalf("%v still have secrets", left)
			}
			o.must(errors.Join(killed.Close(), os.RemoveAll(killed.dir)))
		}
	})
}

func TestAnImportThatIsKilledLosesNothing(t *testing.T) {
	forOldVersions(t, func(o oldOffice) {
		for _, killed := range o.killedThroughout(".", func() { o.wantRegister() }) {
			o.must(errors.Join(killed.wantRegister().Close(), os.RemoveAll(killed.dir)))
		}
	})
}
