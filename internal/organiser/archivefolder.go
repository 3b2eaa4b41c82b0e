package organiser

import (
	"archive/zip"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser/backup"
)

// The folder of archives says which there are. A poll's record only hints at its file,
// since the record may be older than the file, or from another folder.

const archiveLost = "The archive that was saved is missing or damaged. Restore a backup that has it, or put the file back and restart."

func (d *Desk) findArchivesAgain() {
	d.archivesSought.Clear()
	polls, _ := d.db.Polls.All() // if this fails, [Desk.keep] looks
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
	paths, _ := d.archives.List()
	paths = slices.DeleteFunc(paths, func(path string) bool {
		name := filepath.Base(path)
		return !strings.HasPrefix(name, backup.RestoredPrefix) && !strings.HasPrefix(name, archivePrefix(p))
	})
	if noted.Path != "" {
		noted.Path = d.archives.BringHere(noted.Path)
	}
	switch best := d.bestArchive(p, noted.Path, paths); {
	case best.Path == noted.Path && best.Missing == noted.Missing:
		return noted
	case best.Path == "":
		return Archive{Lost: true, UntilMs: noted.UntilMs, Trouble: archiveLost}
	default:
		best.UntilMs = noted.UntilMs
		best.Stale = notesIn(p, observing.ShutOut{}) > 0 && !d.isOutlived(p) // it may lack a gateway's late count
		return best
	}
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
