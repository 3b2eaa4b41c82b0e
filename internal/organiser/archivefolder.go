package organiser

import (
	"archive/zip"
	"cmp"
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

const archiveDamaged = "The saved file is damaged. It is saved again if the network still has its ballots. Otherwise, restore a backup that has it."

const archiveLost = "The archive that was saved is missing or damaged. Restore a backup that has it, or put the file back and restart."

func (d *Desk) findArchivesAgain() {
	d.archivesSought.Clear()
	polls, _ := d.db.Polls.All() // if this fails, [Desk.keep] looks
	for _, p := range polls {
		d.findArchive(p)
	}
}

// findArchive makes an ended poll's record name the best of its files, once.
func (d *Desk) findArchive(p *Poll) {
	if _, done := d.archivesSought.Load(p.ID); done || !hasArchive(p) {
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
		return withCheckedVerdict(noted)
	case best.Path == "":
		return Archive{Lost: true, UntilMs: noted.UntilMs, Trouble: archiveLost}
	default:
		best.UntilMs = noted.UntilMs
		best.Stale = notesIn(p, observing.ShutOut{}) > 0 && !d.isOutlived(p) // it may lack a gateway's late count
		return best
	}
}

// withCheckedVerdict withdraws the verdict of a file that has changed since its audit, which is then made again.
func withCheckedVerdict(archive Archive) Archive {
	if archive.Path == "" || archive.Audit == "" {
		return archive
	}
	digest := backup.Digest(archive.Path)
	if archive.Digest == "" { // the file's own checksums spare an audit of every ballot
		if file, err := zip.OpenReader(archive.Path); err == nil {
			defer file.Close()
			if isSound(file) {
				archive.Digest = digest
			}
		}
	}
	if digest == "" || digest != archive.Digest {
		archive.Audit, archive.Finding = "", ""
	}
	return archive
}

// CheckArchive comes before a poll's archive is handed out. It refuses one that has changed since its audit.
func (d *Desk) CheckArchive(id string) error {
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return err
	}
	if checked := withCheckedVerdict(p.Archive); checked.Audit != p.Archive.Audit {
		return cmp.Or[error](d.noteArchive(p, checked), Problem("The archive's file has changed since it was audited, and is being checked again. Look at the audit before you use it."))
	}
	return nil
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
