package organiser

import (
	"archive/zip"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// keepElection saves the contests' results as one, and gives the election a verdict once each has its own.
func (d *Desk) keepElection(ctx context.Context, p *Poll) {
	if d.config.RenderElection == nil || p.Stage() != Complete {
		return
	}
	e, rows, err := d.storedElection(p.ID)
	if err != nil {
		return // if the disk fails, so does every page
	}
	rendered, ok := endsOf(rows)
	if !ok {
		return
	}
	verdicts := sha256.New()
	for _, row := range rows {
		if row != nil {
			fmt.Fprintln(verdicts, row.Number, row.Archive.Audit, row.Archive.Digest, row.Marked)
		}
	}
	archive := p.Archive
	if digest := fmt.Sprintf("%x", verdicts.Sum(nil)); digest != archive.Digest {
		archive, err = d.judgeElection(e, rows)
		archive.Digest = digest
	}
	if err != nil {
		return
	}
	if rendered != p.Election.Rendered {
		err = d.saveElectionResult(ctx, p, e, rows, rendered)
	}
	if archive.Trouble = Explain(err); ctx.Err() == nil {
		d.db.Set(p.ID, func(p *Poll) { p.Archive = archive })
	}
}

// endsOf tells one state of the contests' results from another. It is not ok while any is still to be saved.
func endsOf(rows []*Poll) (digest string, ok bool) {
	ends := sha256.New()
	for _, row := range rows {
		if row == nil {
			continue
		}
		if row.Stage() == Complete && !row.HasResult {
			return "", false
		}
		fmt.Fprintln(ends, row.Number, row.Job.GetFinal().GetTimeMs(), row.Notes)
	}
	return fmt.Sprintf("%x", ends.Sum(nil)), true
}

func (d *Desk) saveElectionResult(ctx context.Context, p *Poll, e *election.Election, rows []*Poll, rendered string) error {
	_, paper, err := d.savedPaper(p.ID)
	if err != nil {
		return err
	}
	forms, err := d.renderElection(ctx, p.ID, e, rows, paper)
	if err != nil {
		return err
	}
	return d.db.Change(p.ID, func(tx *store.Tables, now *Poll) error {
		if now.Election.Paper != p.Election.Paper { // a return has been signed meanwhile, and saved with its own results
			return nil
		}
		if now.HasResult {
			now.Notice = "A contest's report has changed, and so has the election's. Replace any copies that you have published."
		}
		now.HasResult, now.Election.Rendered = true, rendered
		return forms.put(tx)
	})
}

// renderings are results by their row, and then by extension.
type renderings map[string]map[string][]byte

func (all renderings) put(tx *store.Tables) (err error) {
	for id, forms := range all {
		for extension, content := range forms {
			err = errors.Join(err, tx.Files.PutResult(id, extension, content))
		}
	}
	return err
}

// renderElection gives each contest's result too, if there is paper to add to it.
func (d *Desk) renderElection(ctx context.Context, id string, e *election.Election, rows []*Poll, paper *api.Paper) (renderings, error) {
	c, key, err := d.account()
	if err != nil {
		return nil, err
	}
	ctx, cancel := client.WithStallTimeout(ctx, longPatience)
	defer cancel()
	results := make([]*observing.Result, len(rows))
	failure := election.EachPoll(ctx, e.Contests, election.AtOnce, func(ctx context.Context, i int, job *api.Job) (err error) {
		if job.Stage == api.Stage_STAGE_FAILED {
			return client.Failure(job)
		}
		if results[i], err = observing.New(c).ResultUnlessAway(ctx, key, job.Id); err != nil {
			return err
		}
		d.recallProofs(rows[i], results[i])
		return d.checkSameEnd(rows[i], results[i].Job)
	})
	for i, row := range rows {
		if err := election.At(failure, i); err != nil && row != nil && row.Stage() == Complete {
			return nil, inContest(e.Contests[i].Title, err)
		}
	}
	all := renderings{}
	if paper != nil {
		if err := election.AddPaper(ctx, results, paper); err != nil {
			return nil, err
		}
		for i, result := range results {
			if result != nil && err == nil {
				all[rows[i].ID], err = d.config.Render(result)
			}
		}
	}
	if err == nil {
		all[id], err = d.config.RenderElection(e, results, failure)
	}
	return all, err
}

// judgeElection returns the worst of the verdicts on the contests' archives. It has none while one is to come.
func (d *Desk) judgeElection(e *election.Election, rows []*Poll) (whole Archive, _ error) {
	worstLast := []audit.Verdict{audit.OK, audit.Unavailable, "", audit.Faulty}
	whole.Audit = audit.OK
	counted := map[uint64][]uint32{}
	for i, row := range rows {
		if !hasArchive(row) {
			continue
		}
		own := row.Archive
		if own.Audit == audit.OK && row.Stage() == Complete && row.LacksTurnout() {
			own.Audit, own.Finding = audit.Unavailable, "Who voted in it has not been read yet."
		}
		if slices.Index(worstLast, own.Audit) > slices.Index(worstLast, whole.Audit) {
			whole.Audit, whole.Finding = own.Audit, fmt.Sprintf("“%s”: %s", e.Contests[i].Title, own.Finding)
		}
		var err error
		if counted[row.Number], err = d.db.Turnout.All(row.ID); err != nil {
			return whole, err
		}
	}
	if twice := e.CountedTwice(counted); len(twice) > 0 {
		whole.Audit, whole.Finding = audit.Faulty, sentence(twice[0].Error())
	}
	return whole, nil
}

// ElectionArchives returns a function that writes every contest's archive into one zip file, under the names that "election export" gives them, and any return of paper ballots.
func (d *Desk) ElectionArchives(id string) (write func(io.Writer) error, _ error) {
	_, rows, err := d.storedElection(id)
	rows = slices.DeleteFunc(rows, func(row *Poll) bool { return !hasArchive(row) })
	for _, row := range rows {
		if row.Archive.Path == "" || archiveAwaitsRelease(row) {
			return nil, problemf("The archive of “%s” has not been saved yet. Try again in a moment.", row.Job.Spec().GetTitle())
		}
		if err := d.CheckArchive(row.ID); err != nil {
			return nil, inContest(row.Job.Spec().GetTitle(), err)
		}
	}
	paper, _, unread := d.savedPaper(id)
	if outdated := d.checkPaperCurrent(id); outdated != nil {
		if paper = nil; outdated != ErrListChanged {
			return nil, outdated
		}
	}
	return func(w io.Writer) error {
		all := zip.NewWriter(w)
		if paper != nil {
			part, err := all.Create(election.PaperFile)
			if err == nil {
				_, err = part.Write(paper)
			}
			if err != nil {
				return err
			}
		}
		for _, row := range rows {
			if err := storeIn(all, fmt.Sprintf("poll-%d.zip", row.Number), row.Archive.Path); err != nil {
				return err
			}
		}
		return all.Close()
	}, cmp.Or(err, unread)
}

func storeIn(all *zip.Writer, name, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	part, err := all.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store})
	if err == nil {
		_, err = io.Copy(part, file)
	}
	return cmp.Or(err, file.Close())
}
