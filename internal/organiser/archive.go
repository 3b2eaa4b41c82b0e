package organiser

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/organiser/backup"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// An archive may have what the network has since dropped, so a file is replaced only by one of the same poll that has
// all its parts. That goes by the files themselves: what the desk has noted of them may be from a backup,
// and a poll's number may be another's after a reset.

// These are of an archive's layout, which docs/archives.md has.
const pollFile, proofFile, checkpointFile, releaseFile, unavailableSuffix = "poll.json", "proof.json", "checkpoint.json", "release", ".unavailable"

func archivePrefix(p *Poll) string { return fmt.Sprintf("poll-%d-", p.Number) }

// saveArchive adds what the network has to what was saved before.
func (d *Desk) saveArchive(ctx context.Context, c *client.Client, p *Poll, archive *Archive) error {
	if archive.LacksRelease() && client.Outlived(c.Genesis(), p.Job) {
		return d.joinRelease(ctx, c, p, archive)
	}
	dir := d.archives.Dir()
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	stem := filepath.Join(dir, fmt.Sprintf("%s%.4x", archivePrefix(p), c.Genesis().ID()))
	fetched, joined := stem+".zip.part", stem+".zip.joined"
	defer os.Remove(fetched)
	defer os.Remove(joined)
	err := backup.WriteSynced(fetched, func(w io.Writer) error {
		_, err := audit.Export(ctx, c, p.Number, w, audit.Options{})
		return err
	})
	if err != nil {
		return err
	}
	fresh, err := d.openArchive(fetched, p)
	if err != nil {
		return err
	}
	defer fresh.Close()
	path, earlier, err := d.placeArchive(stem, p, fresh)
	if err != nil {
		return err
	}
	best, parts := fetched, fresh.File
	if earlier != nil {
		defer earlier.Close()
		if path == archive.Path && !archive.Stale && archive.Missing == countMissing(earlier.File) && len(partsBeyond(fresh, earlier)) == 0 && isSound(earlier) {
			return nil
		}
		if kept := partsBeyond(earlier, fresh); len(kept) > 0 {
			best, parts = joined, joinParts(fresh.File, kept)
			err = backup.WriteSynced(joined, func(w io.Writer) error { return writeParts(w, parts) })
		}
		earlier.Close() // Windows renames no file that is open
	}
	fresh.Close()
	if err != nil {
		return err
	}
	if err := os.Rename(best, path); err != nil {
		return err
	}
	archive.Path, archive.Missing, archive.Audit, archive.Stale = path, countMissing(parts), "", false
	return durable.SyncDir(dir)
}

// joinRelease is for a release that follows the retention, when the network has nothing else to add.
func (d *Desk) joinRelease(ctx context.Context, c *client.Client, p *Poll, archive *Archive) error {
	ctx, cancel := context.WithTimeout(ctx, longPatience)
	defer cancel()
	job, err := c.AnyRecord(ctx, p.Number)
	if err == nil {
		err = d.checkSameEnd(p, job)
	}
	if err == nil {
		err = AddRelease(ctx, c, archive.Path)
	}
	if api.ReasonOf(err) == api.Reason_REASON_TOO_LATE {
		archive.Stale = false
		return Problem("The network's keepers have changed since this archive was saved, so it cannot take the release. Only you can audit its result.")
	}
	if err == nil {
		archive.Audit, archive.Stale = "", false
	}
	return err
}

// AddRelease gives a saved archive the release of its poll.
func AddRelease(ctx context.Context, c *client.Client, path string) error {
	saved, err := zip.OpenReader(path)
	if err != nil {
		return err
	}
	joined := path + ".joined"
	defer os.Remove(joined)
	err = backup.WriteSynced(joined, func(w io.Writer) error { return audit.WithRelease(ctx, c, &saved.Reader, w, audit.Options{}) })
	saved.Close() // Windows renames no file that is open
	if err != nil {
		return err
	}
	if err := os.Rename(joined, path); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}

// placeArchive returns the first name that is free or has this poll's archive, and what was saved before, if anything.
// One of another format is left as it is, since the parts of two formats make no archive.
func (d *Desk) placeArchive(stem string, p *Poll, fresh fs.FS) (path string, earlier *zip.ReadCloser, err error) {
	path = stem + ".zip"
	for n := 2; ; n++ {
		_, err := os.Lstat(path)
		if errors.Is(err, fs.ErrNotExist) {
			earlier, _ = d.openLike(fresh, p.Archive.Path, p) // which a backup may have in another folder
			return path, earlier, nil
		}
		if err != nil {
			return "", nil, err
		}
		if earlier, err := d.openLike(fresh, path, p); err == nil {
			return path, earlier, nil
		}
		path = fmt.Sprintf("%s-%d.zip", stem, n)
	}
}

// openLike also refuses an archive whose format is not that of another.
func (d *Desk) openLike(other fs.FS, path string, p *Poll) (*zip.ReadCloser, error) {
	archive, err := d.openArchive(path, p)
	if err != nil {
		return nil, err
	}
	wanted, _ := audit.Format(other)
	if format, err := audit.Format(archive); err != nil || format != wanted {
		archive.Close()
		return nil, fmt.Errorf("%s is not in format %d", path, wanted)
	}
	return archive, nil
}

// openArchive refuses that of another poll.
func (d *Desk) openArchive(path string, p *Poll) (*zip.ReadCloser, error) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return nil, err
	}
	job, err := recordIn(archive)
	if err == nil {
		err = d.checkSameEnd(p, job)
	}
	if err != nil {
		archive.Close()
		return nil, err
	}
	return archive, nil
}

// IsArchiveOf reports whether a file is an archive of a poll as it has ended, and not as it had before a reset.
func IsArchiveOf(path string, job *api.Job) bool {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return false
	}
	defer archive.Close()
	saved, err := recordIn(archive)
	return err == nil && saved.Id == job.Id && saved.GetFinal().GetTimeMs() == job.GetFinal().GetTimeMs()
}

// AddMissingRelease is [AddRelease] if the poll has been released since its archive was saved. It reports whether it had.
func AddMissingRelease(ctx context.Context, c *client.Client, path string, job *api.Job) (bool, error) {
	if !job.Spec().Locked() || job.Stage != api.Stage_STAGE_COMPLETE {
		return false, nil
	}
	archive, err := zip.OpenReader(path)
	if err != nil {
		return false, err
	}
	_, absent := fs.Stat(archive, releaseFile)
	if archive.Close(); absent == nil {
		return false, nil
	}
	if proof, err := c.ReleaseProof(ctx, job.Id); proof == nil || err != nil {
		return false, err
	}
	return true, AddRelease(ctx, c, path)
}

func recordIn(archive fs.FS) (*api.Job, error) {
	file, err := archive.Open(pollFile)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, rpc.MaxMessageSize))
	if err != nil {
		return nil, err
	}
	job := new(api.Job)
	return job, api.FromJSON(text, job)
}

func isMissing(part *zip.File) bool { return strings.HasSuffix(part.Name, unavailableSuffix) }

func countMissing(parts []*zip.File) (n int) {
	for _, part := range parts {
		if isMissing(part) {
			n++
		}
	}
	return n
}

// partsBeyond returns those that one archive has, and the other lacks.
func partsBeyond(one, other *zip.ReadCloser) (parts []*zip.File) {
	has := map[string]bool{}
	for _, part := range other.File {
		has[part.Name] = true
	}
	for _, part := range one.File {
		if part.Name == checkpointFile && !has[part.Name] {
			has[proofFile] = false // it extends the checkpoint of its own archive's proof
		}
	}
	for _, part := range one.File {
		if !has[part.Name] && !isMissing(part) {
			parts = append(parts, part)
		}
	}
	return parts
}

// joinParts puts those that are kept in the place of their namesakes, and of the marks that stand for them.
func joinParts(fresh, kept []*zip.File) (parts []*zip.File) {
	isKept := map[string]bool{}
	for _, part := range kept {
		isKept[part.Name] = true
	}
	for _, part := range fresh {
		if !isKept[strings.TrimSuffix(part.Name, unavailableSuffix)] {
			parts = append(parts, part)
		}
	}
	return append(parts, kept...)
}

func writeParts(w io.Writer, parts []*zip.File) error {
	archive := zip.NewWriter(w)
	for _, part := range parts {
		if err := archive.Copy(part); err != nil {
			return err
		}
	}
	return archive.Close()
}
