package organiser

import (
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// tend brings a poll up to date, and does what is due in it.
func (d *Desk) tend(ctx context.Context, p *Poll) {
	if p.Stage() == Draft || p.isOver() || d.isRollAtRest(p) {
		return
	}
	err := d.catchUp(ctx, p.ID)
	if ctx.Err() == nil {
		d.set(p.ID, func(p *Poll) { p.Trouble = Explain(err) })
	}
}

// isRollAtRest spares the network a look at each standing roll every few seconds, for years.
func (d *Desk) isRollAtRest(p *Poll) bool {
	return p.IsRoll && p.Standing.Amendment == nil && p.Trouble == "" && d.refreshed.within(p.ID, freshFor)
}

// isOver reports whether the poll has ended, and all who voted are marked.
func (p *Poll) isOver() bool {
	return p.job.GetStage().Final() && !p.lacksTurnout() && p.Issuing == nil && p.Trouble == ""
}

// lacksTurnout reports whether the poll's record counts voters who are not marked.
func (p *Poll) lacksTurnout() bool {
	turnout := p.job.GetTurnout()
	return p.Batches < turnout.GetBatches() || (p.job.Boxed() && p.Marked < turnout.GetBallots())
}

func (d *Desk) catchUp(ctx context.Context, id string) error {
	unfinished := d.finishWrites(ctx, id) // which must not hold up the rest
	if err := d.Refresh(ctx, id); err != nil {
		return cmp.Or(unfinished, err)
	}
	if err := cmp.Or(d.change(id, queueWhatIsDue), d.keepGateways()); err != nil {
		return err
	}
	return cmp.Or(unfinished, d.enlarge(ctx, id))
}

// finishWrites completes a launch, an addition or a replacement that was cut short.
func (d *Desk) finishWrites(ctx context.Context, id string) error {
	d.acting.Lock()
	defer d.acting.Unlock()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := d.settleLaunch(ctx, id); err != nil {
		return err
	}
	p, err := getPoll(d.db, id)
	if err != nil {
		return err
	}
	// One that has a file of passes to write is for its command to finish.
	if (p.IsRoll && p.IsBeingAmended() && p.Standing.Amendment.File == "") || (p.Issuing != nil && p.Issuing.File == "") {
		_, err = d.settleChange(ctx, id, context.WithCancel)
	}
	return err
}

// noteRecord keeps the network's record of a poll.
func (d *Desk) noteRecord(id string, job *api.Job) error {
	return d.change(id, func(_ *sql.Tx, p *Poll) error {
		if err := d.checkSamePoll(p, job); err != nil {
			return err
		}
		if cmp.Or(cmp.Compare(job.GetStage(), p.job.GetStage()), cmp.Compare(len(job.GetMoves()), len(p.job.GetMoves()))) < 0 { // from a gateway that is behind
			return nil
		}
		return p.setJob(job)
	})
}

// Refresh fetches a launched poll's record, and marks who has voted.
func (d *Desk) Refresh(ctx context.Context, id string) error {
	ctx, cancel := client.WithStallTimeout(ctx, patience) // one page of batches can have megabytes
	defer cancel()
	p, err := getPoll(d.db, id)
	if err != nil || p.Number == 0 {
		return err
	}
	c, err := d.connect()
	if err != nil {
		return err
	}
	if p.IsRoll {
		return d.refreshRoll(ctx, c, p)
	}
	job, refusal := c.Job(ctx, p.Number)
	if api.ReasonOf(refusal) == api.Reason_REASON_NOT_FOUND {
		c.Era(ctx) // if this fails, the refusal stands
	}
	if p, err = d.forgetLost(c, p); err != nil || (p.isLost() && api.ReasonOf(refusal) == api.Reason_REASON_NOT_FOUND) {
		return err
	} else if refusal != nil {
		return refusal
	}
	if err := d.noteRecord(id, job); err != nil {
		return err
	}
	if err := d.noteSites(ctx, c, p); err != nil {
		return err
	}
	err = d.readVoters(ctx, c, p, job)
	if api.ReasonOf(err) == api.Reason_REASON_GONE && client.Outlived(c.Genesis(), job) {
		return nil
	}
	return err
}

// readVoters learns who has voted, and whose link was replaced. The log may keep that long after the retention.
func (d *Desk) readVoters(ctx context.Context, c *client.Client, p *Poll, job *api.Job) (err error) {
	id := p.ID
	for from := p.Batches; from < job.GetTurnout().GetBatches(); {
		page, err := c.Voted(ctx, p.Number, from)
		if err != nil || page.Next == from {
			return err
		}
		if err := d.markVoted(id, from, page); err != nil {
			return err
		}
		from = page.Next
	}
	hasAll := true
	if job.Boxed() {
		hasAll, err = d.readRows(ctx, c, p, job)
	}
	switch {
	case err != nil:
	case job.Spec().GetVersion() == 0:
		err = d.readRevoked(ctx, c, id, job.GetRoll().GetRevoked(), false)
	case p.Standing != nil && job.GetRoll().GetRevision() < p.Ledger.Revision: // the record stopped following at the close
	case job.GetRoll().GetRevision() != p.Ledger.Revision:
		err = d.readLedgerRoll(ctx, c, p)
	}
	if err == nil && hasAll {
		d.refreshed.note(id)
	}
	return err
}

// checkSamePoll goes by the registrar, since a reset with loss gives numbers out again.
// The command line's polls can share one, so it goes by the closing time of the request too.
func (d *Desk) checkSamePoll(p *Poll, job *api.Job) error {
	if !bytes.Equal(job.Spec().GetRegistrar(), keyfile.Public(d.registrar(p))) {
		return problemf("The network's poll %d does not take links that are made with this key.", p.Number)
	}
	if known := p.job.Spec(); known != nil && known.GetClosesMs() != job.Spec().GetClosesMs() {
		return problemf("The network's poll %d is now another, as can be after a reset. The links of the earlier one may count in it, so cancel it and use a new key.", p.Number)
	}
	return nil
}

func (d *Desk) markVoted(id string, from uint32, page client.VotedPage) error {
	return d.change(id, func(tx *sql.Tx, p *Poll) error {
		if p.Batches == from {
			p.Batches = page.Next
		}
		return addTurnout(tx, id, page.Serials)
	})
}

func addTurnout(tx *sql.Tx, id string, serials []uint32) error {
	numbers, err := json.Marshal(serials)
	if err == nil && len(serials) > 0 {
		_, err = tx.Exec("INSERT OR IGNORE INTO turnout SELECT ?, value FROM json_each(?)", id, string(numbers))
	}
	return err
}

// enlarge tells the network of voters whom version 2.0 added, and had yet to tell it of.
func (d *Desk) enlarge(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	p, err := getPoll(d.db, id)
	if err != nil || p.Stage() != Voting || p.Standing != nil {
		return err
	}
	var voters uint32
	err = d.db.QueryRow("SELECT count(*) FROM voters WHERE poll = ?", id).Scan(&voters)
	if err != nil || voters <= p.job.RollSize() {
		return err
	}
	c, err := d.connect()
	if err != nil {
		return err
	}
	err = organising.New(c).Enlarge(ctx, d.registrar(p), p.Number, voters)
	if api.ReasonOf(err) == api.Reason_REASON_TOO_LATE {
		return nil
	}
	return err
}

// A Reminder goes to all who have an address and have not voted when it falls due.
type Reminder struct {
	DueMs int64 `json:"due_ms"`
	// Done is set once it has queued its messages, or was Missed because the poll closed first.
	Done     bool  `json:"done"`
	Missed   bool  `json:"missed"`
	Messages int64 `json:"messages"`
	// QueuedMs is later than DueMs if the desk was shut then.
	QueuedMs int64 `json:"queued_ms,omitempty"`
}

// CheckReminderTime refuses a time that has passed when somebody asks for it, since a slip in a date would mail everyone at once.
func CheckReminderTime(due, now time.Time) error {
	if due.Before(now) {
		return Problem("That time has passed. Choose a later one, or remind them now.")
	}
	return nil
}

// Remind sets a reminder. One whose time has come goes at once.
func (d *Desk) Remind(id string, due time.Time) error {
	return d.changeIn(Voting, id, func(_ *sql.Tx, p *Poll) error {
		if p.IsRoll {
			return Problem("Reminders are for a poll, and this is a roll.")
		}
		if !due.Before(p.closes()) {
			return Problem("The poll will have closed by then. Choose an earlier time.")
		}
		if !slices.ContainsFunc(p.Reminders, func(r Reminder) bool { return r.DueMs == due.UnixMilli() }) {
			p.Reminders = append(p.Reminders, Reminder{DueMs: due.UnixMilli()})
		}
		return nil
	})
}

// IsReminding reports whether some of a reminder's messages are still to go.
func (d *Desk) IsReminding(id string) (waiting bool, err error) {
	err = d.db.QueryRow(`SELECT count(*) > 0 FROM messages WHERE poll = ? AND kind = ?
		AND (state = 'waiting' OR (state = 'failed' AND time_ms = ?))`, id, reminder, refusedBefore).Scan(&waiting)
	return waiting, err
}

// AwaitTurnout returns once it is newly known who has voted, without which no reminder goes. If ctx ends first, it says why.
func (d *Desk) AwaitTurnout(ctx context.Context, id string) error {
	var last error
	for !d.refreshed.within(id, 2*pace) {
		if ctx.Err() != nil {
			return cmp.Or(last, context.Cause(ctx))
		}
		last = d.Refresh(ctx, id)
		rest(ctx, pace/4)
	}
	return nil
}

// KeepLastRefusals leaves a reminder unfinished if it ended in refusals after some time, since those may be a daily limit.
// Unless it was begun in that time, a message must have gone too: or one dead address would keep it so for ever.
func (d *Desk) KeepLastRefusals(id string, since time.Time, begun bool) error {
	var lastSent int64
	err := d.db.QueryRow("SELECT ifnull(max(time_ms), 0) FROM messages WHERE poll = ? AND state = 'sent'", id).Scan(&lastSent)
	if err != nil || (!begun && lastSent < since.UnixMilli()) {
		return err
	}
	_, err = d.db.Exec("UPDATE messages SET time_ms = ? WHERE poll = ? AND kind = ? AND state = 'failed' AND time_ms >= ?",
		refusedBefore, id, reminder, max(lastSent, since.UnixMilli()))
	return err
}

// DropReminders withdraws all that are not yet done.
func (d *Desk) DropReminders(id string) error {
	return d.set(id, func(p *Poll) {
		p.Reminders = slices.DeleteFunc(p.Reminders, func(r Reminder) bool { return !r.Done })
	})
}

// DropReminder withdraws a reminder that is not yet done.
func (d *Desk) DropReminder(id string, dueMs int64) error {
	return d.set(id, func(p *Poll) {
		p.Reminders = slices.DeleteFunc(p.Reminders, func(r Reminder) bool { return r.DueMs == dueMs && !r.Done })
	})
}

const closedFirst = "The poll closed first."

// queueWhatIsDue comes straight after a refresh, so that nobody is reminded who voted while the desk was shut.
func queueWhatIsDue(tx *sql.Tx, p *Poll) error {
	closed := p.hasClosed()
	for i := range p.Reminders {
		switch r := &p.Reminders[i]; {
		case r.Done:
		case closed:
			r.Done, r.Missed = true, true
		case r.DueMs <= time.Now().UnixMilli() && p.Stage() == Voting:
			queued, err := queueReminders(tx, p.ID)
			if err != nil {
				return err
			}
			r.Done, r.Messages, r.QueuedMs = true, queued, time.Now().UnixMilli()
		}
	}
	if !closed {
		return nil
	}
	p.MailTrouble = ""
	_, err := tx.Exec("UPDATE messages SET state = 'dropped', detail = ? WHERE poll = ? AND state = 'waiting'", closedFirst, p.ID)
	return err
}
