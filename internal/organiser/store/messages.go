package store

import "time"

// Messages has each message that was queued for a voter, and what became of it.
type Messages struct{ s source }

// The kinds of message.
const (
	KindInvitation = "invitation"
	KindReminder   = "reminder"
)

// A message's time_ms is when it went or failed, or while it waits, when it is due. The least values only set an order.
const (
	hurried = -1
	// triedOnce is just after those that have had no try, whatever the clock says.
	triedOnce = 1
	// refusedBefore is for a message that failed and is tried again. It then goes after the others.
	// One that still stands as failed with this time is tried again when the sending goes on.
	refusedBefore = 2
)

const (
	// A message that is put off waits longer each time, up to MaxTries. [Messages.Postpone] adds a postponement for each.
	MaxTries     = 8
	postponement = 5 * time.Minute

	closedFirst = "The poll closed first."
)

// neverInvited holds if there is no message m, or its link has had no invitation. It takes that kind as its argument.
const neverInvited = "NOT EXISTS (SELECT 1 FROM messages INDEXED BY messages_by_voter WHERE poll = m.poll AND voter = m.voter AND serial = m.serial AND kind = ?)"

// QueueInvitations adds one for each link that has had none, if the poll is inviting.
func (t Messages) QueueInvitations(p *Poll) error {
	if !p.Inviting {
		return nil
	}
	// A reminder is no invitation, but one that is still waiting gives way, so that nobody gets both at once.
	err := exec(t.s, `UPDATE messages AS m SET state = 'dropped', detail = 'An invitation took its place.'
		WHERE poll = ? AND state = 'waiting' AND `+neverInvited, p.ID, KindInvitation)
	if err != nil {
		return err
	}
	_, err = t.queue(p.ID, KindInvitation, neverInvited+" AND "+conditionsOf(p).needsLink, KindInvitation)
	return err
}

// InviteNewLink queues the invitation of an added or replaced link, if the others have had theirs.
func (t Messages) InviteNewLink(p *Poll, voter uint32) error {
	if err := t.QueueInvitations(p); err != nil {
		return err
	}
	return t.hurry(p.ID, voter)
}

// InviteThoseOnceMailed has a standing roll send these members' new links, if any of its polls has mailed them an earlier one and none is sending this.
func (t Messages) InviteThoseOnceMailed(front *Poll, members []uint32) error {
	const anyMessage = "SELECT 1 FROM polls p CROSS JOIN messages o INDEXED BY messages_by_voter ON o.poll = p.id AND o.voter = v.id WHERE p.roll = v.roll"
	_, err := t.queue(front.ID, KindInvitation, `v.id IN (SELECT value FROM json_each(?)) AND v.holder IS NULL
		AND EXISTS (`+anyMessage+" AND o.serial != v.serial) AND NOT EXISTS ("+anyMessage+" AND o.serial = v.serial)", asJSON(members))
	return err
}

// LeaveToTheRoll drops a poll's waiting invitation with one of these members' new links, if the roll is sending that link too.
// One who has had no mail from that poll still gets its own.
func (t Messages) LeaveToTheRoll(front *Poll, members []uint32) error {
	if front.Paused {
		return nil
	}
	const other = "SELECT 1 FROM messages o INDEXED BY messages_by_voter WHERE o.voter = m.voter"
	return exec(t.s, `UPDATE messages AS m SET state = 'dropped', detail = 'The roll sends this link.'
		WHERE poll IN (SELECT id FROM polls WHERE roll = (SELECT roll FROM polls WHERE id = ?1) AND id != ?1)
		AND voter IN (SELECT value FROM json_each(?2)) AND state = 'waiting' AND kind = ?3
		AND EXISTS (`+other+` AND o.poll = ?1 AND o.serial = m.serial AND o.state = 'waiting')
		AND EXISTS (`+other+` AND o.poll = m.poll AND o.state = 'sent')`, front.ID, asJSON(members), KindInvitation)
}

// InviteAgain queues one voter's invitation, unless they have a message waiting.
func (t Messages) InviteAgain(poll string, voter uint32) error {
	is, err := conditionsIn(t.s, poll)
	if err != nil {
		return err
	}
	if _, err := t.queue(poll, KindInvitation, "v.id = ? AND ifnull(m.state, '') != 'waiting' AND "+is.admitted, voter); err != nil {
		return err
	}
	return t.hurry(poll, voter)
}

// hurry puts a voter's message before those of a whole roll, which can take hours: somebody has asked for it.
func (t Messages) hurry(poll string, voter uint32) error {
	return exec(t.s, "UPDATE messages SET time_ms = ? WHERE poll = ? AND voter = ? AND state = 'waiting'", hurried, poll, voter)
}

// QueueReminders passes over a voter who has no vote left to cast, or has a message waiting, or whose address was refused. It returns how many it queued.
func (t Messages) QueueReminders(poll string) (int64, error) {
	is, err := conditionsIn(t.s, poll)
	if err != nil {
		return 0, err
	}
	return t.queue(poll, KindReminder, "ifnull(m.state, '') NOT IN ('waiting', 'failed') AND "+is.unfinished)
}

// queue adds a message for the voters v who have an address and meet a condition, in which m is their latest message.
func (t Messages) queue(poll, kind, condition string, args ...any) (int64, error) {
	if err := t.skipUsedIDs(); err != nil {
		return 0, err
	}
	result, err := t.s.Exec(`INSERT INTO messages (kind, poll, voter, serial)
		SELECT ?1, v.poll, v.id, v.serial FROM voters v LEFT JOIN messages m ON m.id = (`+latestMessage+`)
		WHERE v.poll = ?2 AND v.email != '' AND `+condition+` ORDER BY v.id`, append([]any{kind, poll}, args...)...)
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}

// skipUsedIDs moves the messages' ids on to the time. A Message-ID is made from one, and a mailbox drops what it takes
// for a repeat. A store that was restored, or made anew, would otherwise give an old message's id to a new one.
func (t Messages) skipUsedIDs() error {
	err := exec(t.s, "INSERT INTO sqlite_sequence SELECT 'messages', 0 WHERE NOT EXISTS (SELECT 1 FROM sqlite_sequence WHERE name = 'messages')")
	if err != nil {
		return err
	}
	return exec(t.s, "UPDATE sqlite_sequence SET seq = max(seq, ?) WHERE name = 'messages'", time.Now().UnixMicro())
}

// RetryFailed queues again each voter's last message that failed, or that version 2.0 dropped for a wrong clock.
func (t Messages) RetryFailed(poll string) error {
	return exec(t.s, `UPDATE messages SET state = 'waiting', tries = 0, time_ms = iif(state = 'failed', ?, 0), detail = ''
		WHERE (state = 'failed' OR detail = ?) AND id IN (SELECT (`+latestMessage+`) FROM voters v WHERE poll = ?)`, refusedBefore, closedFirst, poll)
}

// Hold marks messages that have failed, perhaps for a daily limit, for [Messages.RetryHeld].
func (t Messages) Hold(ids []int64) error {
	for _, id := range ids {
		if err := exec(t.s, "UPDATE messages SET time_ms = ? WHERE id = ? AND state = 'failed'", refusedBefore, id); err != nil {
			return err
		}
	}
	return nil
}

// HoldReminders is [Messages.Hold] for those that have failed since some time.
func (t Messages) HoldReminders(poll string, sinceMs int64) error {
	return exec(t.s, "UPDATE messages SET time_ms = ? WHERE poll = ? AND kind = ? AND state = 'failed' AND time_ms >= ?", refusedBefore, poll, KindReminder, sinceMs)
}

// RetryHeld queues them again.
func (t Messages) RetryHeld(poll string) error {
	return exec(t.s, "UPDATE messages SET state = 'waiting', tries = 0, detail = '' WHERE poll = ? AND state = 'failed' AND time_ms = ?", poll, refusedBefore)
}

// DropWaiting is for a poll that has closed. A new link serves in later votes too, so its standing roll sends those instead.
func (t Messages) DropWaiting(poll string) error {
	renewed, err := column[uint32](t.s, `SELECT voter FROM messages WHERE poll = ? AND state = 'waiting'
		AND EXISTS (SELECT 1 FROM new_links WHERE id = voter AND made > given)`, poll)
	if err != nil {
		return err
	}
	err = exec(t.s, "UPDATE messages SET state = 'dropped', detail = ? WHERE poll = ? AND state = 'waiting'", closedFirst, poll)
	if err != nil || len(renewed) == 0 {
		return err
	}
	p, err := Polls(t).Get(poll)
	if err != nil || p.Standing == nil || p.IsRoll {
		return err
	}
	_, err = t.queue(p.Standing.Front, KindInvitation, "v.id IN (SELECT value FROM json_each(?)) AND "+awaitsLink, asJSON(renewed))
	return err
}

// Forget deletes all of one voter's.
func (t Messages) Forget(poll string, voter uint32) error {
	return exec(t.s, "DELETE FROM messages WHERE poll = ? AND voter = ?", poll, voter)
}

// CountWaiting is quick even on a large roll.
func (t Messages) CountWaiting(poll string) (int, error) {
	return one[int](t.s, "SELECT count(*) FROM messages WHERE poll = ? AND state = 'waiting'", poll)
}

// IsReminding reports whether a reminder is waiting, or held.
func (t Messages) IsReminding(poll string) (bool, error) {
	return one[bool](t.s, `SELECT count(*) > 0 FROM messages WHERE poll = ? AND kind = ?
		AND (state = 'waiting' OR (state = 'failed' AND time_ms = ?))`, poll, KindReminder, refusedBefore)
}

// LastSentMs is 0 if none has gone.
func (t Messages) LastSentMs(poll string) (int64, error) {
	return one[int64](t.s, "SELECT ifnull(max(time_ms), 0) FROM messages WHERE poll = ? AND state = 'sent'", poll)
}
