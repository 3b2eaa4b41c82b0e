package organiser

import (
	"cmp"
	"context"
	"errors"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// An Update is what a later export of a standing roll's members would change.
type Update struct {
	rollchange.Tally
	// Revision is the roll's. These name the first few of each kind.
	Revision uint64   `json:"revision"`
	Joining  []string `json:"joining"`
	Leaving  []string `json:"leaving"`
	Renewing []string `json:"renewing"`
	// Warnings say how the file was read, as for the roll's first.
	Warnings []string `json:"warnings,omitempty"`
}

var errOnlyPlanned = errors.New("the change was only planned")

// PlanUpdate changes nothing.
func (d *Desk) PlanUpdate(ctx context.Context, front string, content []byte, consent rollchange.Consent) (u Update, err error) {
	request, warnings, err := d.wholeRoll(front, content, consent)
	if err != nil {
		return u, err
	}
	d.acting.Lock()
	defer d.acting.Unlock()
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	err = d.beginChange(ctx, front, request, func(plan rollchange.Plan, revision uint64) error {
		u = Update{Tally: plan.Amendment.Tally, Revision: revision, Warnings: warnings}
		return cmp.Or(d.nameSome(front, plan.Amendment, &u), errOnlyPlanned)
	})
	if errors.Is(err, errOnlyPlanned) {
		return u, nil
	}
	return u, notBegun(err)
}

func (d *Desk) nameSome(front string, a *rollchange.Amendment, u *Update) error {
	const mostNamed = 50
	for _, v := range a.Members {
		_, err := d.db.Voters.Get(front, v.ID)
		names := &u.Renewing
		switch {
		case errors.Is(err, store.ErrNoSuchVoter):
			names = &u.Joining
		case err != nil:
			return err
		case v.Weight == 0:
			names = &u.Leaving
		}
		if len(*names) < mostNamed && (v.Weight > 0 || names == &u.Leaving) {
			*names = append(*names, v.Label())
		}
	}
	return nil
}

// Update makes a standing roll's members those of a file, as [Desk.PlanUpdate] showed it at that revision.
func (d *Desk) Update(ctx context.Context, front string, content []byte, consent rollchange.Consent, revision uint64) error {
	request, _, err := d.wholeRoll(front, content, consent)
	if err != nil {
		return err
	}
	return d.amend(ctx, front, request, func(_ rollchange.Plan, now uint64) error {
		if now != revision {
			return Problem("The roll has changed since you were shown this. Choose the file again.")
		}
		return nil
	})
}

// wholeRoll reads a later file as the roll's first was read, but for the rows that were mended or left out of that.
func (d *Desk) wholeRoll(front string, content []byte, consent rollchange.Consent) (request rollchange.Request, warnings []string, err error) {
	p, err := d.db.Polls.Get(front)
	if err != nil || !p.IsRoll {
		return request, nil, cmp.Or[error](err, rollchange.ErrNotStanding)
	}
	first, err := d.db.Files.Get(front, store.RollFile)
	if err != nil {
		return request, nil, err
	}
	var sheets [2]*roll.Sheet
	for i, file := range [][]byte{first, content} {
		if sheets[i], err = roll.Parse(file); err != nil {
			return request, nil, err
		}
	}
	sheets[0].DropTitles()
	sheets[1].DropTitles(sheets[0].Columns(p.Reading.Layout).Member)
	if p.Reading, err = readingLike(p.Reading, sheets[0], sheets[1]); err != nil {
		return request, nil, err
	}
	earlier := d.earlierRoll(front, roll.Columns{DecimalMark: p.Reading.DecimalMark, AsShown: p.Reading.AsShown}, p.Standing.Decimals)
	p.Reading.DecimalMark = ""
	in := readSheet(sheets[1], p.Public, earlier)
	switch {
	case len(in.Faults) > 0 && in.Faults[0].Row.Number == 0:
		return request, nil, Problem(in.Faults[0].What)
	case len(in.Faults) > 0:
		return request, nil, problemf("Row %d: %s Mend the file, which has %d such rows, and choose it again.", in.Faults[0].Row.Number, in.Faults[0].What, len(in.Faults))
	case len(in.Doubts) > 0 && !(consent.DifferentPeople && in.Doubts[len(in.Doubts)-1].Doubt == roll.SameMailbox && in.Doubts[0].Doubt == roll.SameMailbox):
		return request, nil, problemf("This file can be read in more than one way. %s Mend it, and choose it again.", sentence(in.Doubts[0].String()))
	}
	request = rollchange.Request{IsWhole: true, Many: true, VotesMayShow: consent.VotesMayShow || p.Plan.VotesMayShow, DifferentPeople: consent.DifferentPeople}
	request.Join, err = in.roll.Rescaled(in.Decimals, p.Standing.Decimals)
	return request, in.Warnings, err
}

// readingLike finds each column of the first sheet in the later one, by its heading.
func readingLike(r Reading, first, later *roll.Sheet) (Reading, error) {
	was := layoutOf(r)
	r.Mended, r.LeftOut = nil, nil
	if !was.Header {
		return r, nil
	}
	columns := first.Columns(was)
	choice := roll.Choice{Email: cmp.Or(columns.Email, roll.None), Name: cmp.Or(columns.Name, roll.None), Weight: cmp.Or(columns.Weight, roll.None), Group: roll.None}
	if len(columns.Groups) > 0 {
		choice.Group, choice.MoreGroups = columns.Groups[0], columns.Groups[1:]
	}
	layout, err := later.Layout(later.Like(columns, choice))
	if problems, ok := errors.AsType[roll.Problems](err); ok {
		return r, problemf("This file needs the headings of the one that the roll was made from. %s", sentence(problems[0].What))
	}
	if len(layout.Columns()) != len(was.Columns()) {
		return r, Problem("The roll was made from a column that had no heading, so it cannot be found in this file.")
	}
	merges := map[int]map[string]string{}
	for i, column := range was.Groups() {
		merges[layout.Groups()[i]] = r.Merges[column]
	}
	r.Surname, layout.Surname = layout.Surname, 0
	r.Layout, r.Merges, r.HeaderChosen = layout, merges, true
	return r, nil
}
