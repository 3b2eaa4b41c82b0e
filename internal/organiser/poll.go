package organiser

import (
	"crypto/rand"
	"database/sql"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A Stage is how far a poll has come, in an organiser's words.
type Stage string

const (
	Draft     Stage = "draft"
	Launching Stage = "launching" // the request is written down, and its fate is unknown
	Opening   Stage = "opening"
	Voting    Stage = "open"
	Counting  Stage = "counting"
	Complete  Stage = "complete"
	Failed    Stage = "failed"
)

// A Poll is one row of the table of polls, with its roll.
type Poll struct {
	Public
	Roll `json:"-"`
	// Request is kept while the poll is launching.
	Request []byte `json:"request,omitempty"`
	// Record is the latest api.Job, and Batches is how many of its batches the table of turnout reflects.
	Record  []byte `json:"record,omitempty"`
	Batches uint32 `json:"batches,omitempty"`
	// Sites are the URLs of the poll's gateways, as last heard.
	Sites []string `json:"sites,omitempty"`
	// ResetMs is the time of the last reset of the ledger that the poll has been checked against.
	ResetMs int64 `json:"reset_ms,omitempty"`
	// NextLeaf is where the poll's rows are to be read from, and Marked is how many voters that table had then.
	NextLeaf uint64 `json:"next_leaf,omitempty"`
	Marked   uint32 `json:"marked,omitempty"`
	// Notes is how many gateways' late counts of their lines the saved result has.
	Notes int `json:"notes,omitempty"`
	// Released says that the log has shown the release of a locked result.
	Released bool `json:"released,omitempty"`
	// Admitted is the room that is taken, by all who have had a link while a poll of a standing roll was open.
	Admitted organising.Size `json:"admitted,omitzero"`
	// Called is the ID of the last callback that was taken, or that nobody was owed.
	Called string `json:"called,omitempty"`
	// CallbackURL is only in a register. A console has one for all its polls.
	CallbackURL string `json:"callback_url,omitempty"`

	job *api.Job
}

// Public is the part of a [Poll] that may be shown.
type Public struct {
	ID string `json:"id"`
	// IsRoll marks a standing roll's own row.
	IsRoll bool `json:"is_roll,omitempty"`
	// InMeeting marks a poll that a chair opens and closes in front of a room.
	InMeeting bool `json:"in_meeting,omitempty"`
	// Number is the network's, once the poll is launched.
	Number  uint64    `json:"number,omitempty"`
	Plan    plan.Poll `json:"plan"`
	Reading Reading   `json:"reading"`
	Wording Wording   `json:"wording"`

	// Inviting says that each voter with an address is to have an invitation.
	Inviting  bool       `json:"inviting"`
	Paused    bool       `json:"paused"`
	Reminders []Reminder `json:"reminders"`
	HasResult bool       `json:"has_result"`
	Archive   Archive    `json:"archive"`

	// These say what is being tried again, or why something was given up.
	Trouble     string `json:"trouble,omitempty"`
	MailTrouble string `json:"mail_trouble,omitempty"`
	Notice      string `json:"notice,omitempty"`
	// CallbackTrouble says why the last try at the callback failed.
	CallbackTrouble string `json:"callback_trouble,omitempty"`
}

// Stage goes by what was last heard from the network, and by the clock.
func (p *Poll) Stage() Stage {
	switch stage := p.job.GetStage(); {
	case p.Request != nil:
		return Launching
	case p.Number == 0:
		return Draft
	case stage == api.Stage_STAGE_FAILED:
		return Failed
	case stage == api.Stage_STAGE_COMPLETE:
		return Complete
	case stage < api.Stage_STAGE_VOTING:
		return Opening
	case stage == api.Stage_STAGE_VOTING && time.Now().Before(p.closes()):
		return Voting
	}
	return Counting
}

// hasClosed goes by the log alone. What cannot be undone must not go by this computer's clock.
func (p *Poll) hasClosed() bool { return p.job.GetStage() > api.Stage_STAGE_VOTING }

func (p *Poll) closes() time.Time { return time.UnixMilli(p.job.ClosesMs()) }

func (p *Poll) form() roll.Form { return roll.FormOf(p.job.Spec()) }

func (p *Poll) setJob(job *api.Job) (err error) {
	if p.IsRoll {
		p.describeRoll(job.Spec())
	}
	p.moveReminders(job)
	p.job = job
	p.Record, err = proto.Marshal(job)
	return err
}

// need refuses a poll that is in another stage.
func (p *Poll) need(stage Stage) error {
	switch now := p.Stage(); {
	case now == stage:
		return nil
	case stage == Draft:
		return Problem("This poll has been launched, so it cannot be changed. You can duplicate it.")
	case now == Draft || now == Launching || now == Opening:
		return Problem("This poll is not open yet.")
	}
	return ErrClosed
}

// ErrClosed is the answer to what can be done only while a poll is open.
const ErrClosed = Problem("This poll has closed.")

func queryPolls(s source, condition string, args ...any) (polls []*Poll, err error) {
	type row struct {
		record []byte
		roll   int64
	}
	rows, err := list(s, func(r *row) []any { return []any{&r.record, &r.roll} }, "SELECT record, roll FROM polls "+condition, args...)
	for _, row := range rows {
		p := &Poll{job: new(api.Job)}
		if err := errors.Join(json.Unmarshal(row.record, p), getRoll(s, row.roll, &p.Roll)); err != nil {
			return nil, err
		}
		if err := proto.Unmarshal(p.Record, p.job); err != nil {
			return nil, err
		}
		p.dropFalseLoss()
		polls = append(polls, p)
	}
	return polls, err
}

func (d *Desk) polls() ([]*Poll, error) { return queryPolls(d.db, "ORDER BY rowid DESC") }

func getPoll(s source, id string) (*Poll, error) {
	polls, err := queryPolls(s, "WHERE id = ?", id)
	if err != nil {
		return nil, err
	}
	if len(polls) == 0 {
		return nil, Problem("There is no such poll here. It may have been deleted.")
	}
	return polls[0], nil
}

func putPoll(s source, p *Poll) error {
	if err := putRoll(s, &p.Roll); err != nil {
		return err
	}
	record, err := json.Marshal(p)
	if err != nil {
		return err
	}
	// SQLite writes nothing if the row is the same.
	_, err = s.Exec("INSERT INTO polls VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET record = excluded.record", p.ID, p.rollID, string(record))
	return err
}

// change edits a poll and its rows in other tables, all or nothing.
func (d *Desk) change(id string, edit func(*sql.Tx, *Poll) error) error {
	return d.transact(func(tx *sql.Tx) error {
		p, err := getPoll(tx, id)
		if err != nil {
			return err
		}
		if err := edit(tx, p); err != nil {
			return err
		}
		return putPoll(tx, p)
	})
}

// changeIn is change for a poll that must be in one stage.
func (d *Desk) changeIn(stage Stage, id string, edit func(*sql.Tx, *Poll) error) error {
	return d.change(id, func(tx *sql.Tx, p *Poll) error {
		if err := p.need(stage); err != nil {
			return err
		}
		return edit(tx, p)
	})
}

// set is change for an edit that cannot fail.
func (d *Desk) set(id string, edit func(*Poll)) error {
	return d.change(id, func(_ *sql.Tx, p *Poll) error {
		edit(p)
		return nil
	})
}

func newID() string { return strings.ToLower(rand.Text()) }

func newPoll(written plan.Poll) *Poll {
	return &Poll{Public: Public{ID: newID(), Plan: written, Wording: DefaultWording}}
}

// NewDraft returns the new poll's id.
func (d *Desk) NewDraft(written plan.Poll) (string, error) {
	p := newPoll(written)
	d.newDrafts.Store(p.ID, nil)
	return p.ID, d.transact(func(tx *sql.Tx) error { return putPoll(tx, p) })
}

// SaveDraft takes a plan however unfinished it is.
func (d *Desk) SaveDraft(id string, written plan.Poll) error {
	return d.changeIn(Draft, id, func(_ *sql.Tx, p *Poll) error {
		p.Plan = written
		return nil
	})
}

// Dismiss clears a poll's notice.
func (d *Desk) Dismiss(id string) error { return d.set(id, func(p *Poll) { p.Notice = "" }) }

func (p *Poll) isUnderWay() bool {
	return !slices.Contains([]Stage{Draft, Complete, Failed}, p.Stage()) && !(p.IsRoll && p.Stage() == Voting)
}

// Delete forgets a poll with its own roll, or a standing roll with all its polls. One that is under way is refused, since its key would be lost.
// So is a result that is still locked, which can be released however old it is.
func (d *Desk) Delete(id string) error { return d.delete(id, false) }

// DeleteUnreleased is [Desk.Delete] for an organiser who has said that locked results are to stay so for good.
func (d *Desk) DeleteUnreleased(id string) error { return d.delete(id, true) }

func (d *Desk) delete(id string, evenIfLocked bool) error {
	err := d.transact(func(tx *sql.Tx) error {
		p, err := getPoll(tx, id)
		if err != nil {
			return err
		}
		const which = "WHERE id = ? OR (? AND roll = ?)"
		polls, err := queryPolls(tx, which, id, p.IsRoll, p.rollID)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(polls, (*Poll).isUnderWay) {
			return Problem("A poll cannot be deleted while it is under way.")
		}
		for _, p := range polls {
			if p.Stage() == Complete && p.isLocked() && !evenIfLocked {
				return problemf("The result of poll %d is locked, and could not be released once deleted. Release it first, or tick “Never release”.", p.Number)
			}
			if err := p.checkCalled(tx); err != nil {
				return err
			}
		}
		if _, err := tx.Exec("DELETE FROM polls "+which, id, p.IsRoll, p.rollID); err != nil {
			return err
		}
		if _, err := tx.Exec("DELETE FROM history WHERE ? AND registrar = ?", p.IsRoll, p.job.Spec().GetRegistrar()); err != nil {
			return err
		}
		_, err = tx.Exec(dropStraySuccessions + "DELETE FROM rolls WHERE id NOT IN (SELECT roll FROM polls)")
		return err
	})
	if err != nil {
		return err
	}
	// secure_delete misses the copies that rows left behind when they moved between pages.
	_, err = d.db.Exec("VACUUM")
	return err
}
