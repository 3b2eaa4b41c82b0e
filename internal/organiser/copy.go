package organiser

import (
	"bytes"
	"encoding/csv"
	"slices"

	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// Copy makes a draft with a poll's questions, wording and voters.
func (d *Desk) Copy(id string) (string, error) {
	copied := newPoll(plan.Poll{})
	d.newDrafts.Store(copied.ID, nil)
	return copied.ID, d.db.Transact(func(tx *store.Tables) error {
		p, err := tx.Polls.Get(id)
		if err != nil {
			return err
		}
		if p.IsRoll {
			copied = newRoll(copied.ID, p.Plan)
		} else if p.Standing != nil {
			copied.Plan, copied.Wording, copied.Roll, copied.InMeeting = p.Plan, p.Wording, p.Roll, p.InMeeting
			if copied.IsElection = p.IsElection; p.PartOf != "" { // as a poll by itself, it would be open to every member
				return Problem("This is one contest of an election. Duplicate the election, and remove the other contests from the copy.")
			}
			return tx.Polls.Put(copied)
		}
		voters, err := tx.Members.List(p, store.Present)
		if err != nil {
			return err
		}
		file, err := tx.Files.Get(id, store.RollFile)
		if err != nil {
			return err
		}
		copied.Plan, copied.Reading, copied.Wording = p.Plan, p.Reading, p.Wording
		copied.Plan.Title += " (copy)"
		if p.Job.Spec() != nil && p.IsRoll {
			copied.Notice = "This will be a new roll, with new links. Check its members before you make it."
		} else if p.Job.Spec() != nil && !d.knowsEveryLink(p, voters) {
			copied.Notice = "In the poll that this is a copy of, voters were added or links replaced that this console does not know of. Check the list of voters before you launch."
		}
		if hasOutgrownItsFile(p, voters) {
			file, copied.Reading = asFile(p.WithRecalled(voters), p.Form(), p.Reading.Layout)
			copied.Reading.AsShown = p.Reading.AsShown
		}
		if err := tx.Polls.Put(copied); err != nil || file == nil {
			return err
		}
		return tx.Files.Put(copied.ID, store.RollFile, file)
	})
}

// knowsEveryLink is false if the network has counted more than this desk has given out, as after a restore.
func (d *Desk) knowsEveryLink(p *Poll, voters []Member) bool {
	public, last := p.CountIn(p.Job), uint32(0)
	for _, v := range voters {
		last = max(last, v.Serial)
	}
	return d.rollOf(p, slices.Values(voters), public).Census().CheckWhole() == nil && len(p.Reached) == 0 && public.Size+public.Revoked <= last+1+uint32(len(p.Recalled)+len(p.Told))
}

// hasOutgrownItsFile reports whether a voter was added, or a link replaced and so perhaps an address corrected.
func hasOutgrownItsFile(p *Poll, voters []Member) bool {
	return len(p.Recalled)+len(p.Told)+len(p.Ledger.Told) > 0 || slices.ContainsFunc(voters, func(v Member) bool {
		return v.Generation > 0 || int(v.Serial) >= len(voters) || v.ID >= p.Job.Spec().GetRollSize()
	})
}

// asFile writes voters as CSV, and says how to read that. It has groups if the file before had.
func asFile(voters roll.Roll, form roll.Form, before roll.Layout) ([]byte, Reading) {
	rows := [][]string{{"email", "name", "weight", "group"}}
	if len(form.Breakdowns) > 0 {
		rows[0] = append(rows[0][:3], form.Breakdowns...)
	}
	var profiles roll.ProfileColumns
	for _, v := range voters {
		profiles.Include(v)
	}
	width := len(rows[0])
	rows[0] = append(rows[0], profiles.Headings(rows[0])...)
	for _, v := range voters {
		rows = append(rows, slices.Concat([]string{v.Email, v.Name, count.Format(v.Weight, form.Decimals)}, form.Split(v), profiles.Cells(v)))
	}
	var file bytes.Buffer
	csv.NewWriter(&file).WriteAll(rows) // a buffer cannot fail
	layout := roll.Layout{Header: true, Email: 1, Name: 2}
	profiles.Place(&layout, width)
	if voters.Weight() != uint64(len(voters)) {
		layout.Weight = 3
	}
	if before.Group != 0 {
		layout.Group = 4
	}
	for column := 5; column <= width; column++ {
		layout.Group, layout.MoreGroups = 4, append(layout.MoreGroups, column)
	}
	decided := roll.Decisions{WeightChosen: true, DecimalMark: roll.Point, NoTotals: true, GroupsAsWritten: true} // these have been a poll's voters
	return file.Bytes(), Reading{File: "voters as corrected.csv", Layout: layout, Decisions: decided, WeightDecimals: &form.Decimals}
}
