package organiser

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/actions"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// Attendance is the organiser's word. The network knows nothing of it, and takes the vote of a member who has not checked in.

// atMeeting runs a transaction on a standing roll's own row, which it does not store.
func (d *Desk) atMeeting(front string, do func(*store.Tables, *Poll) error) error {
	return d.db.Transact(func(tx *store.Tables) error {
		p, err := tx.Polls.Get(front)
		if err != nil {
			return err
		}
		if !p.IsRoll {
			return rollchange.ErrNotStanding
		}
		return do(tx, p)
	})
}

// CheckIn notes that a member has come, or has gone. Doing so twice changes nothing.
func (d *Desk) CheckIn(front string, member uint32, isPresent bool) error {
	return d.atMeeting(front, func(tx *store.Tables, p *Poll) error {
		v, err := tx.Voters.Get(front, member)
		if err != nil {
			return err
		}
		if isChange, err := tx.Attendance.Set(p, member, isPresent); err != nil || !isChange {
			return err
		}
		what := "checked a member out"
		if isPresent {
			what = "checked a member in"
		}
		return d.log(tx, p, what, actions.Counts{}, v.Label())
	})
}

// SetMeetingQuorum refuses one that the whole roll could not meet.
func (d *Desk) SetMeetingQuorum(front string, quorum store.MeetingQuorum) error {
	quorum.Written = strings.TrimSpace(quorum.Written)
	return d.atMeeting(front, func(tx *store.Tables, p *Poll) error {
		all, err := tx.Attendance.Count(p)
		if err != nil {
			return err
		}
		p.MeetingQuorum, all.Present, all.Represented = quorum, all.Members, store.Presence{}
		if full, err := meetingQuorumOf(p, all); err != nil {
			return Problem(sentence(err.Error()))
		} else if full != nil && !full.Met {
			return Problem("That quorum is more than all the members together.")
		}
		what := fmt.Sprintf("set the meeting's quorum to %.40s", cmp.Or(quorum.Written, "none"))
		if quorum.ByHeads {
			what += ", by heads"
		}
		return cmp.Or(tx.Polls.Put(p), d.log(tx, p, what, actions.Counts{}, ""))
	})
}

func together(all store.Turnup) store.Presence {
	return store.Presence{Heads: all.Present.Heads + all.Represented.Heads, Weight: all.Present.Weight + all.Represented.Weight}
}

// meetingQuorumOf returns nil if the meeting has none. Its Cast is those who are present or represented.
func meetingQuorumOf(front *Poll, all store.Turnup) (*Quorum, error) {
	whole, here, decimals := all.Members.Weight, together(all).Weight, front.Standing.Decimals
	if front.MeetingQuorum.ByHeads {
		whole, here, decimals = uint64(all.Members.Heads), uint64(together(all).Heads), 0
	}
	needed, err := plan.ParseQuorum(front.MeetingQuorum.Written, max(whole, 1), decimals)
	if needed == 0 {
		return nil, err
	}
	return &Quorum{Needed: count.Format(needed, decimals), Cast: count.Format(here, decimals), Met: here >= needed}, nil
}

// A Share is some of a roll's members.
type Share struct {
	Heads  uint32 `json:"heads"`
	Weight string `json:"weight"`
}

// An Attendance names nobody, so the room may see it. A member is either Present or Represented, and never both.
type Attendance struct {
	Members     Share `json:"members"`
	Present     Share `json:"present"`
	Represented Share `json:"represented"`
	Together    Share `json:"together"`
	Weighted    bool  `json:"weighted"`
	// FirstMs is the earliest check-in of anybody who is still there.
	FirstMs int64               `json:"first_ms,omitempty"`
	Rule    store.MeetingQuorum `json:"rule"`
	Quorum  *Quorum             `json:"quorum,omitempty"`
}

// Attendance goes by the members as they are now.
func (d *Desk) Attendance(front string) (a Attendance, err error) {
	err = d.atMeeting(front, func(tx *store.Tables, p *Poll) error {
		all, err := tx.Attendance.Count(p)
		if err != nil {
			return err
		}
		decimals := p.Standing.Decimals
		share := func(s store.Presence) Share { return Share{s.Heads, count.Format(s.Weight, decimals)} }
		a = Attendance{
			Members: share(all.Members), Present: share(all.Present), Represented: share(all.Represented), Together: share(together(all)),
			Weighted: decimals > 0 || all.Members.Weight != uint64(all.Members.Heads), FirstMs: all.FirstMs, Rule: p.MeetingQuorum,
		}
		a.Quorum, err = meetingQuorumOf(p, all)
		return err
	})
	return a, err
}

// checkedIn is those who are present or represented.
func (d *Desk) checkedIn(front string) (size organising.Size, err error) {
	err = d.atMeeting(front, func(tx *store.Tables, p *Poll) error {
		all, err := tx.Attendance.Count(p)
		size = organising.Size{Voters: together(all).Heads, Weight: together(all).Weight}
		return err
	})
	return size, err
}

// An Attendee is a member at the desk.
type Attendee struct {
	Voter
	// Attends is "present", "represented" or "absent".
	Attends string `json:"attends"`
	SinceMs int64  `json:"since_ms,omitempty"`
	// Holder names whoever has their proxy.
	Holder string `json:"holder,omitempty"`
}

// Attendees is [Desk.Voters] for the desk. The selection is empty for everybody, or one value of Attends.
func (d *Desk) Attendees(front, selection, search string) (found []Attendee, err error) {
	voters, err := d.Voters(front, "all", search)
	if err != nil {
		return nil, err
	}
	proxies, err := d.Proxies(front)
	if err != nil {
		return nil, err
	}
	holders := map[uint32]string{}
	for _, proxy := range proxies.Held {
		holders[proxy.Giver.ID] = proxy.Holder.Label()
	}
	attending := map[uint32]store.Attendee{}
	err = d.atMeeting(front, func(tx *store.Tables, p *Poll) error {
		all, err := tx.Attendance.Attending(p)
		for _, a := range all {
			attending[a.ID] = a
		}
		return err
	})
	found = make([]Attendee, len(voters))
	for i, v := range voters {
		found[i] = Attendee{v, "absent", attending[v.ID].SinceMs, holders[v.ID]}
		if found[i].SinceMs > 0 {
			found[i].Attends = "present"
		} else if attending[v.ID].IsRepresented {
			found[i].Attends = "represented"
		}
	}
	return slices.DeleteFunc(found, func(a Attendee) bool { return a.Left || (selection != "" && a.Attends != selection) }), err
}

// WriteAttendance writes CSV for the minutes.
func (d *Desk) WriteAttendance(w io.Writer, front string) error {
	all, err := d.Attendees(front, "", "")
	if err != nil {
		return err
	}
	p, err := d.db.Polls.Get(front)
	if err != nil {
		return err
	}
	rows := [][]string{{"number", "name", "email", "weight", "group", "attends", "since", "proxy_holder"}}
	for _, a := range all {
		var since string
		if a.SinceMs > 0 {
			since = time.UnixMilli(a.SinceMs).Format(time.RFC3339)
		}
		rows = append(rows, append(cellsOf(a.Member, p.Form().Decimals), a.Attends, since, roll.EscapeFormula(a.Holder)))
	}
	return WriteCSV(w, withProfiles(rows, func(i int) Member { return all[i].Member }))
}

// EndMeeting ends the proxies, checks everybody out, and takes other polls off the room's screen. If it fails, it can be asked for again.
func (d *Desk) EndMeeting(ctx context.Context, front string) error {
	last, err := d.Attendance(front)
	if err != nil {
		return err
	}
	if err := d.EndProxies(ctx, front); err != nil {
		return err
	}
	return d.atMeeting(front, func(tx *store.Tables, p *Poll) error {
		polls, err := tx.Polls.OnRoll(p)
		for _, poll := range polls {
			err = cmp.Or(err, leaveMeeting(tx, poll))
		}
		what := fmt.Sprintf("ended the meeting, with %d present and %d represented, who weighed %s", last.Present.Heads, last.Represented.Heads, last.Together.Weight)
		return cmp.Or(err, tx.Attendance.Clear(p), d.log(tx, p, what, actions.Counts{}, ""))
	})
}
