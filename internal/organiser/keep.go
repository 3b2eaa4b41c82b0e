package organiser

import (
	"archive/zip"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser/backup"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// keep saves a complete poll's result, then its archive, and then audits that.
func (d *Desk) keep(ctx context.Context, p *Poll) {
	c, key, err := d.account()
	if err != nil || d.config.Render == nil || !hasArchive(p) {
		return
	}
	d.findArchive(p)
	if d.hasLateNote(ctx, c, p) && d.saveResult(ctx, c, key, p) == nil {
		return
	}
	d.lookForRelease(ctx, c, p)
	archive, now := p.Archive, time.Now().UnixMilli()
	archive.UntilMs = p.Job.GetFinal().GetTimeMs() + c.Genesis().RetentionMs
	if archive.TriedMs > now { // the clock was fast then
		archive.TriedMs = 0
	}
	if p.Released && !archive.Released {
		archive.Released, archive.Stale, archive.TriedMs = true, true, 0
	}
	isDamaged := archive.Audit == audit.Unavailable && archive.Finding == archiveDamaged
	whole := archive.Path != "" && archive.Missing == 0 && !archive.Stale && !isDamaged
	switch {
	case archive.Path != "" && archive.Audit == "":
		auditArchive(ctx, c.Genesis(), key, &archive)
	case archive.TriedMs > archive.UntilMs && !archive.LacksRelease(): // a release is kept for good
		return
	case !p.HasResult && p.Stage() == Complete:
		err = d.saveResult(ctx, c, key, p)
		if isFinal(err) {
			archive.TriedMs = now
		}
	case (archive.Lost || (isDamaged && !archive.LacksRelease())) && client.Outlived(c.Genesis(), p.Job): // one that was saved now would have no ballots
		return
	case whole, now < archive.TriedMs+deferral.Milliseconds():
		return
	default:
		archive.TriedMs = now
		err = d.saveArchive(ctx, c, p, &archive)
	}
	archive.Trouble = Explain(err)
	if archive.Lost = archive.Lost && archive.Path == ""; archive.Lost {
		archive.Trouble = strings.TrimSpace(archiveLost + " " + archive.Trouble)
	}
	if ctx.Err() == nil {
		d.noteArchive(p, archive)
	}
}

// hasArchive is also true of a contest that has failed, since an audit of its election must see why it has no result.
func hasArchive(p *Poll) bool {
	return p != nil && (p.Stage() == Complete || (p.PartOf != "" && p.Stage() == Failed && !p.IsLost()))
}

// noteArchive leaves a record that has got another file meanwhile, as by a restore.
func (d *Desk) noteArchive(was *Poll, archive Archive) error {
	return d.db.Set(was.ID, func(p *Poll) {
		if p.Archive.Path == was.Archive.Path {
			p.Archive = archive
		}
	})
}

// checkSameEnd refuses the record of another poll that has got this one's number, or of this one if it has since ended anew.
func (d *Desk) checkSameEnd(p *Poll, job *api.Job) error {
	if d.checkSamePoll(p, job) != nil || !endsAs(p, job) {
		return problemf("The network's poll %d is now another, or has ended otherwise, as can be after a reset. What was saved here is unchanged.", p.Number)
	}
	return nil
}

func endsAs(p *Poll, job *api.Job) bool {
	return job.GetFinal().GetTimeMs() == p.Job.GetFinal().GetTimeMs()
}

// notesIn is how many of the gateways that did not release a poll have logged what they left in line.
func notesIn(p *Poll, signs observing.ShutOut) int {
	return len(seal.Examine(p.Job, nil).Unknown) - len(signs.Unknown)
}

// hasLateNote reports whether a gateway has logged what it left in line since the result was saved.
// One may do that at any time, so this goes on looking, though ever more seldom.
func (d *Desk) hasLateNote(ctx context.Context, c *client.Client, p *Poll) bool {
	age := time.Since(time.UnixMilli(p.Job.GetFinal().GetTimeMs()))
	hasAll := p.Notes >= notesIn(p, observing.ShutOut{})
	if !p.HasResult || hasAll || d.notesSought.within(p.ID, min(age/10, deferral)) {
		return false
	}
	d.notesSought.note(p.ID)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	signs, err := observing.New(c).ShutOut(ctx, p.Job)
	return err == nil && notesIn(p, signs) > p.Notes
}

// saveResult replaces an earlier result only with one that has more of the gateways' counts.
func (d *Desk) saveResult(ctx context.Context, c *client.Client, key ed25519.PrivateKey, p *Poll) error {
	ctx, cancel := client.WithStallTimeout(ctx, longPatience)
	defer cancel()
	result, err := observing.New(c).ResultUnlessAway(ctx, key, p.Number)
	if err != nil {
		return err
	}
	return d.putResult(p, result)
}

func (d *Desk) putResult(p *Poll, result *observing.Result) error {
	check := d.checkSameEnd
	if !p.HasResult {
		check = d.checkSamePoll
	}
	if err := check(p, result.Job); err != nil {
		return err
	}
	outlived := result.Unproved
	d.recallProofs(p, result)
	result, err := d.withPaper(p, result)
	if err != nil {
		return err
	}
	result.Inquorate = cmp.Or(p.Inquorate.AtOpening, p.Inquorate.AtClose)
	forms, err := d.config.Render(result)
	if err != nil {
		return err
	}
	return d.db.Change(p.ID, func(tx *store.Tables, p *Poll) error {
		if !endsAs(p, result.Job) { // the archive is held to the end that the result is of
			err = p.SetJob(result.Job)
		}
		notes := notesIn(p, result.ShutOut)
		if p.HasResult && notes <= p.Notes {
			return nil
		}
		if p.HasResult && outlived {
			p.Notice = "A gateway has said how many ballots it left in line, so the report has changed. Replace any copies that you have published. It is too late to add that to the archive."
		} else if p.HasResult {
			p.Archive.Stale, p.Archive.TriedMs = true, 0
			p.Notice = "A gateway has now said how many ballots it left in line, so the report has changed and the archive is being saved again. Replace any copies that you have published."
		}
		p.HasResult, p.Notes = true, notes
		for extension, content := range forms {
			err = errors.Join(err, tx.Files.PutResult(p.ID, extension, content))
		}
		return err
	})
}

// recallProofs is for a result that is read again after the retention. It is the same end, so only the gateways' counts are new.
func (d *Desk) recallProofs(p *Poll, result *observing.Result) {
	if p.HasResult && result.Unproved && d.wasProved(p.ID) {
		result.Unproved = false
		result.Trusted = slices.DeleteFunc(result.Trusted, func(what string) bool { return what == evidence.TrustedCounts })
	}
}

// wasProved goes by the saved result itself, which an earlier version may have written.
func (d *Desk) wasProved(id string) bool {
	var saved struct{ Unproved bool }
	text, err := d.db.Files.Result(id, "json")
	return err == nil && json.Unmarshal(text, &saved) == nil && !saved.Unproved
}

// Result returns a checked result as it was rendered.
func (d *Desk) Result(id, extension string) ([]byte, error) {
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return nil, err
	}
	if p.Stage() == Failed { // a reset can fail a poll whose result was saved
		return nil, problemf("This poll has no result. %s", summaryOf(p).Failure)
	}
	if err := d.checkPaperCurrent(id); err != nil {
		return nil, err
	}
	content, err := d.db.Files.Result(id, extension)
	if err == nil && content == nil {
		return nil, Problem("This poll has no result yet.")
	}
	return content, err
}

// auditArchive checks the saved file and not the network, so it also shows that the file can be relied on.
func auditArchive(ctx context.Context, g *client.Genesis, organiser ed25519.PrivateKey, archive *Archive) {
	archive.Digest = backup.Digest(archive.Path) // first, so that a change during the audit is found later
	file, err := zip.OpenReader(archive.Path)
	if err == nil {
		defer file.Close()
	}
	if err != nil || !isSound(file) { // which is this disk's fault, and not the network's
		archive.Audit, archive.Finding = audit.Unavailable, archiveDamaged
		return
	}
	report, err := audit.Archive(ctx, g, file, audit.Options{Organiser: organiser})
	if err != nil {
		archive.Audit, archive.Finding = audit.Unavailable, sentence(err.Error())
		return
	}
	archive.Audit, archive.Finding = report.Verdict, ""
	if len(report.Findings) > 0 {
		archive.Finding = sentence(fmt.Sprintf("%s: %s", report.Findings[0].Fault, report.Findings[0].Detail))
	}
}
