package store

import (
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// A Roll is one row of the table of rolls: all that is known of a list of members but the members themselves.
type Roll struct {
	rollID int64
	// Registrar is the seed of the key that signs the passes. The command line stores none.
	Registrar []byte `json:"-"`
	// Nonce is that of the request for which the command line made the roll, in hex. Version 2.0 kept none.
	Nonce string `json:"nonce,omitempty"`
	// Columns is how the command line read the latest file of the whole roll, or nil if that is not known.
	Columns *roll.Columns `json:"columns,omitempty"`
	rollchange.State
}

// A Reading is how the organiser wants an imported file to be read. Rows and columns count from 1.
type Reading struct {
	File string `json:"file"`
	// Digest tells the file from another of the same name. One that version 3.0 imported has none.
	Digest string      `json:"digest,omitempty"`
	Layout roll.Layout `json:"layout"`
	// Surname is a column to add to the name, or 0.
	Surname int `json:"surname"`
	// Merges move all the voters of one group to another, by column. Regroup has those that were stored with no column.
	Merges  map[int]map[string]string `json:"merges,omitempty"`
	Regroup map[string]string         `json:"regroup"`
	// Mended has new cells, by row and column.
	Mended  map[int]map[int]string `json:"mended"`
	LeftOut []int                  `json:"left_out"`
	// RoundWeights is a number of significant digits, or 0.
	RoundWeights uint8 `json:"round_weights"`
	// WeightDecimals is how many the weights are rounded to. Nil means the default.
	WeightDecimals *count.Decimals `json:"weight_decimals,omitempty"`

	roll.Decisions
	// HeaderChosen says that Layout.Header is the organiser's choice, and no guess.
	HeaderChosen bool `json:"header_chosen,omitempty"`

	// Lacks has the headings that were chosen in an earlier file, and that this one does not have.
	Lacks []string `json:"lacks,omitempty"`

	// AsShown is as in [roll.Columns], and is not the organiser's to change.
	AsShown bool `json:"as_shown,omitempty"`

	// MergesEverywhere applies Regroup to every column, as version 3.0 did.
	MergesEverywhere bool `json:"-"`
}

// A Text may hold {name}, {title}, {organiser}, {contact}, {opens}, {closes}, {link}, {second_link}, {member}, and the heading of any column that is kept.
// The default paragraph with a {contact} or {second_link} is left out if there is none, and that with {opens} once the poll has.
// An organiser's own is always sent, with their name for a missing contact, and the first link for a missing second.
type Text struct {
	Subject string `json:"subject"`
	Body    string `json:"body"`
}

// Wording is what a poll's messages say.
type Wording struct {
	Invitation Text `json:"invitation"`
	Reminder   Text `json:"reminder"`
	// In has the organiser's own for voters of other languages. Either text may be empty.
	In map[string]Wording `json:"in,omitempty"`
}

// An Archive is the file with which anyone can audit a poll after the network has dropped its ballots.
type Archive struct {
	Path string `json:"path,omitempty"`
	// Lost says that the file has gone or been damaged, and is yet to be saved again.
	Lost bool `json:"lost,omitempty"`
	// Missing is how many parts the network could not supply. They are asked for again until UntilMs.
	Missing int   `json:"missing,omitempty"`
	UntilMs int64 `json:"until_ms,omitempty"`
	TriedMs int64 `json:"tried_ms,omitempty"`
	// Released says that the file has a locked result's release, unless it is Stale.
	Released bool `json:"released,omitempty"`
	// Stale says that a release or a gateway's count has been logged since the file was saved.
	Stale   bool   `json:"stale,omitempty"`
	Trouble string `json:"trouble,omitempty"`
	// Audit is the verdict of a full audit of the file as it now is, and Finding the first thing that was wrong.
	Audit   audit.Verdict `json:"audit,omitempty"`
	Finding string        `json:"finding,omitempty"`
	// Digest is of the file that the verdict is of. Version 3 kept none.
	Digest string `json:"digest,omitempty"`
}

// LacksRelease reports whether the file is from before its result's release.
func (a *Archive) LacksRelease() bool { return a.Released && a.Stale && a.Path != "" }

// A Reminder goes to all who have an address and have not finished voting when it falls due.
type Reminder struct {
	DueMs int64 `json:"due_ms"`
	// Done is set once it has queued its messages, or was Missed because the poll closed first.
	Done     bool  `json:"done"`
	Missed   bool  `json:"missed"`
	Messages int64 `json:"messages"`
	// QueuedMs is later than DueMs if the desk was shut then.
	QueuedMs int64 `json:"queued_ms,omitempty"`
}

// FollowMoves returns when a reminder is due after these moves: as long before the close as it was set for.
// A move neither puts off one that was due already, nor makes one due at once, which would mail everybody as a poll closes.
func FollowMoves(due time.Time, moves []organising.Move) time.Time {
	for _, m := range moves {
		if moved := due.Add(m.To.Sub(m.From)); due.After(m.At) && moved.After(m.At) {
			due = moved
		}
	}
	return due
}

// moveReminders comes before a later record takes the place of the poll's.
func (p *Poll) moveReminders(later *api.Job) {
	moves := organising.Moves(later)
	moves = moves[min(len(p.Job.GetMoves()), len(moves)):]
	for i, r := range p.Reminders {
		if !r.Done {
			p.Reminders[i].DueMs = FollowMoves(time.UnixMilli(r.DueMs), moves).UnixMilli()
		}
	}
}
