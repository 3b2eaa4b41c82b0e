package organiser

import (
	"archive/zip"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// The folder of archives says which there are. A poll's record only hints at its file,
// since the record may be older than the file, or from another folder.

// restoredPrefix begins the name of a copy whose own name was taken.
const restoredPrefix = "restored-"

const archiveLost = "The archive that was saved is missing or damaged. Restore a backup that has it, or put the file back and restart."

func (d *Desk) archivesDir() string { return filepath.Join(filepath.Dir(d.config.Path), "archives") }

func (d *Desk) listArchives() (paths []string, err error) {
	entries, err := os.ReadDir(d.archivesDir())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if path := d.inArchives(entry.Name()); filepath.Ext(path) == ".zip" && !entry.IsDir() && exists(path) { // a link may dangle
			paths = append(paths, path)
		}
	}
	return paths, err
}

func (d *Desk) inArchives(path string) string {
	return filepath.Join(d.archivesDir(), filepath.Base(path))
}

// isElsewhere reports whether there is such a file, outside this desk's folder.
func (d *Desk) isElsewhere(path string) bool {
	there, err := os.Stat(path)
	here, _ := os.Stat(d.inArchives(path))
	return err == nil && there.Mode().IsRegular() && !os.SameFile(there, here)
}

// addArchive copies one into the folder, and replaces no file. If another has its name, it is named for its contents.
func (d *Desk) addArchive(name string, r io.Reader) (path string, isNew bool, err error) {
	d.filing.Lock()
	defer d.filing.Unlock()
	if err := durable.MkdirAll(d.archivesDir()); err != nil {
		return "", false, err
	}
	var digest string
	part := d.inArchives("restored.zip.part")
	defer os.Remove(part)
	err = writeSynced(part, func(w io.Writer) (err error) {
		digest, err = digestOf(io.TeeReader(r, w))
		return err
	})
	if err != nil {
		return "", false, err
	}
	if filepath.Ext(name) != ".zip" {
		name = restoredPrefix + digest + ".zip"
	}
	path = d.inArchives(name)
	for n := 1; ; n++ { // one that was named for its contents may have taken a release since
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil || hasDigest(path, digest) {
			return path, false, err
		}
		path = d.inArchives(fmt.Sprintf("%s%s-%d.zip", restoredPrefix, digest, n))
	}
	if err := os.Rename(part, path); err != nil {
		return "", false, err
	}
	return path, true, durable.SyncDir(d.archivesDir())
}

func digestOf(r io.Reader) (string, error) {
	digest := sha256.New()
	_, err := io.Copy(digest, r)
	return fmt.Sprintf("%.16x", digest.Sum(nil)), err
}

func hasDigest(path, wanted string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	digest, err := digestOf(file)
	return err == nil && digest == wanted
}

func (d *Desk) findArchivesAgain() {
	d.archivesSought.Clear()
	polls, _ := d.polls() // if this fails, [Desk.keep] looks
	for _, p := range polls {
		d.findArchive(p)
	}
}

// findArchive makes a complete poll's record name the best of its files, once.
func (d *Desk) findArchive(p *Poll) {
	if _, done := d.archivesSought.Load(p.ID); done || p.Stage() != Complete {
		return
	}
	if found := d.archiveOnDisk(p); found == p.Archive || d.noteArchive(p, found) == nil {
		p.Archive = found
		d.archivesSought.Store(p.ID, nil)
	}
}

func (d *Desk) archiveOnDisk(p *Poll) Archive {
	noted := p.Archive
	paths, _ := d.listArchives()
	paths = slices.DeleteFunc(paths, func(path string) bool {
		name := filepath.Base(path)
		return !strings.HasPrefix(name, restoredPrefix) && !strings.HasPrefix(name, archivePrefix(p))
	})
	if noted.Path != "" {
		noted.Path = d.bringHere(noted.Path)
	}
	switch best := d.bestArchive(p, noted.Path, paths); {
	case best.Path == noted.Path && best.Missing == noted.Missing:
		return noted
	case best.Path == "":
		return Archive{Lost: true, UntilMs: noted.UntilMs, Trouble: archiveLost}
	default:
		best.UntilMs = noted.UntilMs
		best.Stale = p.notesIn(observing.ShutOut{}) > 0 && !d.isOutlived(p) // it may lack a gateway's late count
		return best
	}
}

// bringHere returns a file's path in this desk's folder, or the old one if it cannot be copied from there.
func (d *Desk) bringHere(path string) string {
	if !d.isElsewhere(path) {
		return d.inArchives(path)
	}
	file, err := os.Open(path)
	if err != nil {
		return path
	}
	defer file.Close()
	here, _, err := d.addArchive(path, file)
	if err != nil {
		return path
	}
	return here
}

// bestArchive returns the noted file, unless that is another poll's, or is damaged, or a sound one has more.
func (d *Desk) bestArchive(p *Poll, noted string, others []string) (found Archive) {
	var best *zip.ReadCloser
	for _, other := range slices.Insert(others, 0, noted) {
		rival, err := zip.OpenReader(other)
		if err != nil {
			continue
		}
		defer rival.Close()
		if job, err := recordIn(rival); (err != nil && other != noted) || (err == nil && d.checkSameEnd(p, job) != nil) {
			continue
		}
		if best == nil || (other != found.Path && isBetter(rival, best)) {
			_, lacksRelease := fs.Stat(rival, releaseFile)
			best, found = rival, Archive{Path: other, Missing: countMissing(rival.File), Released: lacksRelease == nil}
		}
	}
	return found
}

// isBetter counts parts, and does not compare their names, since a file of a later era has one that no earlier has.
func isBetter(one, other *zip.ReadCloser) bool {
	lacks, otherLacks := countMissing(one.File), countMissing(other.File)
	hasMore := len(one.File)-lacks > len(other.File)-otherLacks
	if (lacks == 0) != (otherLacks == 0) {
		hasMore = lacks == 0
	}
	return (hasMore || !isSound(other)) && isSound(one)
}

// isSound reads every part, which checks its checksum.
func isSound(archive *zip.ReadCloser) bool {
	for _, part := range archive.File {
		contents, err := part.Open()
		if err != nil {
			return false
		}
		_, err = io.Copy(io.Discard, contents)
		if errors.Join(err, contents.Close()) != nil {
			return false
		}
	}
	return true
}
