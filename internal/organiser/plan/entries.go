package plan

import (
	"cmp"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// An Entry is a contest as the console stores it. Its Poll has only what is the contest's own: the rest is its election's.
type Entry struct {
	Poll
	// For is as in a [Contest], and so is ResultsBy, as its GroupColumns.
	For       map[string]Names `json:"for,omitempty"`
	ResultsBy Names            `json:"results_by,omitempty"`
}

// Election returns that of a console's draft, whose settings hold for each of its Contests.
func (p Poll) Election() *Election {
	e := &Election{Title: p.Title, Description: p.Description, LeavesOut: p.LeavesOut}
	for _, entry := range p.Contests {
		c := Contest{Poll: entry.Poll, For: entry.For, GroupColumns: entry.ResultsBy, Spare: p.Spare}
		own := &c.Poll
		own.Organiser, own.Contact, own.Shuffle, own.Unlisted = p.Organiser, p.Contact, p.Shuffle, p.Unlisted
		own.Closes, own.Schedule, own.Changes, own.TieBreak, own.Locked = p.Closes, p.Schedule, p.Changes, p.TieBreak, p.Locked
		own.Committee, own.Threshold, own.KeyWindow, own.DecryptWindow = p.Committee, p.Threshold, p.KeyWindow, p.DecryptWindow
		own.GroupMinimum, own.CellMinimum, own.VotesMayShow, own.Paper = p.GroupMinimum, p.CellMinimum, p.VotesMayShow, p.Paper
		own.Language, own.Logo, own.Translations = p.Language, p.Logo, joined(p.Translations, own.Translations)
		own.Quorum, own.MinBallots = cmp.Or(strings.TrimSpace(own.Quorum), p.Quorum), cmp.Or(own.MinBallots, p.MinBallots)
		if own.Unweighted || p.Unweighted {
			c.WeightColumn = roll.None
		}
		if own.Questions = slices.Clone(own.Questions); len(own.Questions) == 1 && strings.TrimSpace(own.Questions[0].Text) == "" {
			own.Questions[0].Text = own.Title
		}
		e.Contests = append(e.Contests, c)
	}
	return e
}
