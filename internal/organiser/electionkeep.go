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
	ends, verdicts := sha256.New(), sha256.New()
	for _, row := range rows {
		if row == nil {
			continue
		}
		if row.Stage() == Complete && !row.HasResult {
			return
		}
		fmt.Fprintln(ends, row.Number, row.Job.GetFinal().GetTimeMs(), row.Notes)
		fmt.Fprintln(verdicts, row.Number, row.Archive.Audit, row.Archive.Digest, row.Marked)
	}
	archive := p.Archive
	if digest := fmt.Sprintf("%x", verdicts.Sum(nil)); digest != archive.Digest {
		archive, err = d.judgeElection(e, rows)
		archive.Digest = digest
	}
	if err != nil {
		return
	}
	if rendered := fmt.Sprintf("%x", ends.Sum(nil)); rendered != p.Election.Rendered {
		err = d.saveElectionResult(ctx, p, e, rows, rendered)
	}
	if archive.Trouble = Explain(err); ctx.Err() == nil {
		d.db.Set(p.ID, func(p *Poll) { p.Archive = archive })
	}
}

func (d *Desk) saveElectionResult(ctx context.Context, p *Poll, e *election.Election, rows []*Poll, rendered string) error {
	c, key, err := d.account()
	if err != nil {
		return err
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
			return inContest(e.Contests[i].Title, err)
		}
	}
	forms, err := d.config.RenderElection(e, results, failure)
	if err != nil {
		return err
	}
	return d.db.Change(p.ID, func(tx *store.Tables, p *Poll) error {
		if p.HasResult {
			p.Notice = "A contest's report has changed, and so has the election's. Replace any copies that you have published."
		}
		p.HasResult, p.Election.Rendered = true, rendered
		for extension, content := range forms {
			err = errors.Join(err, tx.Files.PutResult(p.ID, extension, content))
		}
		return err
	})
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

// ElectionArchives returns a function that writes every contest's archive into one zip file, under the names that "election export" gives them.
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
	return func(w io.Writer) error {
		all := zip.NewWriter(w)
		for _, row := range rows {
			if err := storeIn(all, fmt.Sprintf("poll-%d.zip", row.Number), row.Archive.Path); err != nil {
				return err
			}
		}
		return all.Close()
	}, err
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
