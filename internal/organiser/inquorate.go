package organiser

import (
	"cmp"
	"fmt"

	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// A meeting's quorum goes by attendance, which the network does not know, and which is cleared when the meeting ends.
// So a motion keeps how the meeting stood when the chair opened and closed it, and its saved results say so.

// lackOfQuorum is empty unless a poll is before a meeting, and that lacks its quorum now. When is a clause, such as "voting opened".
func lackOfQuorum(tx *store.Tables, p *Poll, when string) (string, error) {
	if p.Standing == nil || (!p.InMeeting && p.Shown.AtMs == 0) {
		return "", nil
	}
	front, err := tx.Polls.Get(p.Standing.Front)
	if err != nil {
		return "", err
	}
	all, err := tx.Attendance.Count(front)
	if err != nil {
		return "", err
	}
	quorum, err := meetingQuorumOf(front, all)
	if quorum == nil || quorum.Met {
		return "", err
	}
	var unit string
	if front.MeetingQuorum.ByHeads {
		unit = " by heads"
	}
	return fmt.Sprintf("The meeting lacked its quorum when %s: it needed %s%s, and had %s.", when, quorum.Needed, unit, quorum.Cast), nil
}

// leaveMeeting takes a poll off the room's screen as its meeting ends. One that is still open goes by those who were there until now.
func leaveMeeting(tx *store.Tables, p *Poll) (err error) {
	if !p.InMeeting && p.Shown == (store.Shown{}) {
		return nil
	}
	if p.Stage() == Voting && !p.Inquorate.MeetingEnded {
		p.Inquorate.AtClose, err = lackOfQuorum(tx, p, "it ended")
		p.Inquorate.MeetingEnded = true
	}
	p.Shown = store.Shown{}
	return cmp.Or(err, tx.Polls.Put(p))
}

// closeNotingQuorum notes it first, so that no crash leaves a closed motion without that. It takes the note back if the close is refused.
func (d *Desk) closeNotingQuorum(id string, closeNow func() error) error {
	var before string
	err := d.db.Change(id, func(tx *store.Tables, p *Poll) (err error) {
		if before = p.Inquorate.AtClose; p.Stage() == Voting && !p.Inquorate.MeetingEnded {
			p.Inquorate.AtClose, err = lackOfQuorum(tx, p, "voting closed")
		}
		return err
	})
	if err != nil {
		return err
	}
	err = closeNow()
	if _, isProblem := err.(Problem); isProblem || isFinal(err) {
		return cmp.Or(d.db.Set(id, func(p *Poll) { p.Inquorate.AtClose = before }), err)
	}
	return err
}
