package organiser

import (
	"crypto/rand"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// The store's records, which a [Desk] hands to its callers.
type (
	Poll     = store.Poll
	Stage    = store.Stage
	Member   = store.Member
	Voter    = store.Voter
	Reading  = store.Reading
	Reminder = store.Reminder
	Archive  = store.Archive
	Wording  = store.Wording
	Text     = store.Text
)

// The stages.
const (
	Draft     = store.Draft
	Launching = store.Launching
	Opening   = store.Opening
	Voting    = store.Voting
	Counting  = store.Counting
	Complete  = store.Complete
	Failed    = store.Failed
)

func newID() string { return strings.ToLower(rand.Text()) }

func newPoll(written plan.Poll) *Poll {
	return &Poll{Public: store.Public{ID: newID(), Plan: written, Wording: outbox.DefaultWording}}
}

// NewDraft returns the new poll's id.
func (d *Desk) NewDraft(written plan.Poll) (string, error) {
	p := newPoll(written)
	d.newDrafts.Store(p.ID, nil)
	return p.ID, d.db.Transact(func(tx *store.Tables) error { return tx.Polls.Put(p) })
}

// SaveDraft takes a plan however unfinished it is.
func (d *Desk) SaveDraft(id string, written plan.Poll) error {
	return d.db.ChangeIn(Draft, id, func(_ *store.Tables, p *Poll) error {
		p.Plan = written
		return nil
	})
}

// Dismiss clears a poll's notice.
func (d *Desk) Dismiss(id string) error { return d.db.Set(id, func(p *Poll) { p.Notice = "" }) }

func isUnderWay(p *Poll) bool {
	return !slices.Contains([]Stage{Draft, Complete, Failed}, p.Stage()) && !(p.IsRoll && p.Stage() == Voting)
}

// Delete forgets a poll with its own roll, or a standing roll with all its polls. One that is under way is refused, since its key would be lost.
// So is a result that is still locked, which can be released however old it is.
func (d *Desk) Delete(id string) error { return d.delete(id, false) }

// DeleteUnreleased is [Desk.Delete] for an organiser who has said that locked results are to stay so for good.
func (d *Desk) DeleteUnreleased(id string) error { return d.delete(id, true) }

func (d *Desk) delete(id string, evenIfLocked bool) error {
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return err
	}
	if p.PartOf != "" {
		return Problem("This is one contest of an election, and is deleted only with that.")
	}
	if p.IsElection && p.Standing.Number == 0 { // its members' file goes too, unless a copy of the election needs it
		if rows, err := d.db.Polls.OnRoll(p); err == nil && len(rows) == 2 {
			id = p.Standing.Front
		}
	}
	return d.db.Delete(id, func(tx *store.Tables, polls []*Poll) error {
		// The log loses its names with their roll, so one who could have misused links cannot do that.
		if slices.ContainsFunc(polls, func(p *Poll) bool { return p.Stage() != Draft }) && !d.by.May(staff.Own) {
			return staff.ErrNotAllowed
		}
		if slices.ContainsFunc(polls, isUnderWay) {
			return Problem("A poll cannot be deleted while it is under way.")
		}
		for _, p := range polls {
			if p.Stage() == Complete && p.IsLocked() && !evenIfLocked {
				return problemf("The result of poll %d is locked, and could not be released once deleted. Release it first, or tick “Never release”.", p.Number)
			}
			if err := checkCalled(tx, p); err != nil {
				return err
			}
		}
		return nil
	})
}
