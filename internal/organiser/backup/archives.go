package backup

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// Archives is the folder beside a store that has its polls' archives. It is safe for concurrent use.
type Archives struct {
	dir string
	// filing is held while an archive is copied into the folder.
	filing sync.Mutex
}

// ArchivesBeside makes the folder only once it is needed.
func ArchivesBeside(storePath string) *Archives {
	return &Archives{dir: filepath.Join(filepath.Dir(storePath), "archives")}
}

// Dir may not exist yet.
func (a *Archives) Dir() string { return a.dir }

// RestoredPrefix begins the name of a copy whose own name was taken.
const RestoredPrefix = "restored-"

// List returns the path of each.
func (a *Archives) List() (paths []string, err error) {
	entries, err := os.ReadDir(a.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		path := a.pathOf(entry.Name())
		_, dangles := os.Stat(path) // as a link may
		if filepath.Ext(path) == ".zip" && !entry.IsDir() && !errors.Is(dangles, fs.ErrNotExist) {
			paths = append(paths, path)
		}
	}
	return paths, err
}

func (a *Archives) pathOf(path string) string {
	return filepath.Join(a.dir, filepath.Base(path))
}

// isElsewhere reports whether there is such a file, outside the folder.
func (a *Archives) isElsewhere(path string) bool {
	there, err := os.Stat(path)
	here, _ := os.Stat(a.pathOf(path))
	return err == nil && there.Mode().IsRegular() && !os.SameFile(there, here)
}

// add copies one into the folder, and replaces no file. If another has its name, it is named for its contents.
func (a *Archives) add(name string, r io.Reader) (path string, isNew bool, err error) {
	a.filing.Lock()
	defer a.filing.Unlock()
	if err := durable.MkdirAll(a.dir); err != nil {
		return "", false, err
	}
	var digest string
	part := a.pathOf("restored.zip.part")
	defer os.Remove(part)
	err = WriteSynced(part, func(w io.Writer) (err error) {
		digest, err = digestOf(io.TeeReader(r, w))
		return err
	})
	if err != nil {
		return "", false, err
	}
	if filepath.Ext(name) != ".zip" {
		name = RestoredPrefix + digest + ".zip"
	}
	path = a.pathOf(name)
	for n := 1; ; n++ { // one that was named for its contents may have taken a release since
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil || Digest(path) == digest {
			return path, false, err
		}
		path = a.pathOf(fmt.Sprintf("%s%s-%d.zip", RestoredPrefix, digest, n))
	}
	if err := os.Rename(part, path); err != nil {
		return "", false, err
	}
	return path, true, durable.SyncDir(a.dir)
}

// BringHere returns a file's path in the folder, or the old one if it cannot be copied from there.
func (a *Archives) BringHere(path string) string {
	if !a.isElsewhere(path) {
		return a.pathOf(path)
	}
	file, err := os.Open(path)
	if err != nil {
		return path
	}
	defer file.Close()
	here, _, err := a.add(path, file)
	if err != nil {
		return path
	}
	return here
}

func digestOf(r io.Reader) (string, error) {
	digest := sha256.New()
	_, err := io.Copy(digest, r)
	return fmt.Sprintf("%.16x", digest.Sum(nil)), err
}

// Digest returns the first half of a file's [SHA256].
func Digest(path string) string { return fmt.Sprintf("%.32s", SHA256(path)) }

// SHA256 is in hex. It is empty if the file cannot be read.
func SHA256(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	digest := sha256.New()
	if _, err := io.Copy(digest, file); err != nil {
		return ""
	}
	return fmt.Sprintf("%x", digest.Sum(nil))
}

// WriteSynced writes a large file, which the caller may then rename.
func WriteSynced(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(file, 1<<20)
	return errors.Join(write(buffered), buffered.Flush(), file.Sync(), file.Close())
}
