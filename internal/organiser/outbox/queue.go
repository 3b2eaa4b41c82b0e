package outbox

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser/problem"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// Invite queues an invitation for each voter whose link has had none, or whose last message failed
// or was dropped by version 2.0 for a wrong clock. It also ends a pause.
func (o *Outbox) Invite(id string) error {
	return o.db.ChangeIn(store.Voting, id, func(tx *store.Tables, p *store.Poll) error {
		settings, err := o.mail(tx)
		if err != nil {
			return err
		}
		if !settings.Tested {
			return problem.Problem("Send yourself a test message first.")
		}
		p.Inviting, p.Paused, p.MailTrouble = true, false, ""
		if err := tx.Messages.RetryFailed(id); err != nil {
			return err
		}
		return tx.Messages.QueueInvitations(p)
	})
}

// Pause stops a poll's messages, or lets them go on.
func (o *Outbox) Pause(id string, paused bool) error {
	return o.db.Change(id, func(tx *store.Tables, p *store.Poll) error {
		p.Paused, p.MailTrouble = paused, ""
		if paused {
			return nil
		}
		return tx.Messages.RetryHeld(id)
	})
}

// Resend queues one voter's invitation again, with the same link.
func (o *Outbox) Resend(id string, voter uint32) error {
	return o.db.ChangeIn(store.Voting, id, func(tx *store.Tables, p *store.Poll) error {
		v, err := tx.Voters.Get(id, voter)
		switch {
		case err != nil:
			return err
		case v.Proxy.Given:
			return store.ErrProxyGiven
		case v.Voted && !v.Unfinished && !p.MayVoteAgain():
			return problem.Problem("They have voted, so nothing was sent.")
		case v.Email == "":
			return problem.Problem("They have no address, so nothing was sent.")
		}
		return tx.Messages.InviteAgain(id, voter)
	})
}

// CheckReminderTime refuses a time that has passed when somebody asks for it, since a slip in a date would mail everyone at once.
func CheckReminderTime(due, now time.Time) error {
	if due.Before(now) {
		return problem.Problem("That time has passed. Choose a later one, or remind them now.")
	}
	return nil
}

// Remind sets a reminder. One whose time has come goes at once.
func (o *Outbox) Remind(id string, due time.Time) error {
	return o.db.ChangeIn(store.Voting, id, func(_ *store.Tables, p *store.Poll) error {
		if p.IsRoll {
			return problem.Problem("Reminders are for a poll, and this is a roll.")
		}
		if !due.Before(p.Closes()) {
			return problem.Problem("The poll will have closed by then. Choose an earlier time.")
		}
		if !slices.ContainsFunc(p.Reminders, func(r store.Reminder) bool { return r.DueMs == due.UnixMilli() }) {
			p.Reminders = append(p.Reminders, store.Reminder{DueMs: due.UnixMilli()})
		}
		return nil
	})
}

// IsReminding reports whether some of a reminder's messages are still to go.
func (o *Outbox) IsReminding(id string) (bool, error) {
	return o.db.Messages.IsReminding(id)
}

// KeepLastRefusals leaves a reminder unfinished if it ended in refusals after some time, since those may be a daily limit.
// Unless it was begun in that time, a message must have gone too: or one dead address would keep it so for ever.
func (o *Outbox) KeepLastRefusals(id string, since time.Time, begun bool) error {
	lastSent, err := o.db.Messages.LastSentMs(id)
	if err != nil || (!begun && lastSent < since.UnixMilli()) {
		return err
	}
	return o.db.Messages.HoldReminders(id, max(lastSent, since.UnixMilli()))
}

// DropReminders withdraws all that are not yet done.
func (o *Outbox) DropReminders(id string) error {
	return o.db.Set(id, func(p *store.Poll) {
		p.Reminders = slices.DeleteFunc(p.Reminders, func(r store.Reminder) bool { return !r.Done })
	})
}

// DropReminder withdraws a reminder that is not yet done.
func (o *Outbox) DropReminder(id string, dueMs int64) error {
	return o.db.Set(id, func(p *store.Poll) {
		p.Reminders = slices.DeleteFunc(p.Reminders, func(r store.Reminder) bool { return r.DueMs == dueMs && !r.Done })
	})
}

// QueueWhatIsDue must come straight after it is learnt who has voted, so that nobody is reminded who voted while the console was shut.
func (o *Outbox) QueueWhatIsDue(id string) error { return o.db.Change(id, queueWhatIsDue) }

func queueWhatIsDue(tx *store.Tables, p *store.Poll) error {
	closed := p.HasClosed()
	for i := range p.Reminders {
		switch r := &p.Reminders[i]; {
		case r.Done:
		case closed:
			r.Done, r.Missed = true, true
		case r.DueMs <= time.Now().UnixMilli() && p.Stage() == store.Voting:
			queued, err := tx.Messages.QueueReminders(p.ID)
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
	return tx.Messages.DropWaiting(p.ID)
}
