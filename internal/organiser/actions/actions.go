// Package actions is the form of a console's log of who did what, and when.
//
// Each entry has the digest of the one before, so the last entry's digest stands for them all. A restore joins
// two logs, and its entry follows the last of each. None of this binds whoever has the console's file and key:
// they can make links without the console, and write the log anew from any point whose digest nobody has kept.
package actions

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"iter"
	"time"
)

// Counts are the ways in which somebody other than its member may have come by a link.
type Counts struct {
	// Shown is of links on a screen, and Exported of those in a file or on a letter.
	Shown    int `json:"shown,omitempty"`
	Exported int `json:"exported,omitempty"`
	// Replaced is of new links for members who had one. SentElsewhere is of those that went to another address, or another person.
	Replaced      int `json:"replaced,omitempty"`
	SentElsewhere int `json:"sent_elsewhere,omitempty"`
	// Added is of links for members who joined later.
	Added int `json:"added,omitempty"`
	// Backups can make every link.
	Backups int `json:"backups,omitempty"`
}

// Plus returns c with d added so many times.
func (c Counts) Plus(times int, d Counts) Counts {
	return Counts{
		c.Shown + times*d.Shown, c.Exported + times*d.Exported, c.Replaced + times*d.Replaced,
		c.SentElsewhere + times*d.SentElsewhere, c.Added + times*d.Added, c.Backups + times*d.Backups,
	}
}

// A Record is the part of an [Entry] that is kept for good. It names no member.
type Record struct {
	Follows []string `json:"follows,omitempty"`
	TimeMs  int64    `json:"time_ms"`
	Who     string   `json:"who"`
	Role    string   `json:"role,omitempty"`
	What    string   `json:"what"`
	// Poll is the console's id of the poll that was acted on, and Title its title then.
	Poll  string `json:"poll,omitempty"`
	Title string `json:"title,omitempty"`
	// Roll is the id of its standing roll, whose links serve in all its polls, or else its own.
	Roll   string `json:"roll,omitempty"`
	Counts Counts `json:"counts,omitzero"`
	// DetailDigest is of the entry's Salt and Detail.
	DetailDigest string `json:"detail_digest,omitempty"`
}

// An Entry is one action.
type Entry struct {
	// Digest is of Text, which is the Record as JSON.
	Digest string `json:"digest"`
	Text   string `json:"record"`
	Record `json:"-"`
	// Detail may name members, so it is erased with its Salt when their roll is deleted. The chain stays whole.
	Salt   string `json:"salt,omitempty"`
	Detail string `json:"detail,omitempty"`
}

func digestOf(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }

// New returns the entry for a record.
func New(r Record, detail string) Entry {
	e := Entry{Record: r, Detail: detail}
	if detail != "" {
		e.Salt = rand.Text()
		e.DetailDigest = digestOf(e.Salt + detail)
	}
	text, _ := json.Marshal(e.Record) // it has only strings and numbers
	e.Text, e.Digest = string(text), digestOf(string(text))
	return e
}

// A Summary is what a report says of the log.
type Summary struct {
	// Digest is that of the last of so many Entries. Both are of the whole console's log.
	Digest  string `json:"digest"`
	Entries int    `json:"entries"`
	// SinceMs is the time of its first entry. What was done before that is not counted.
	SinceMs int64 `json:"since_ms"`
	// Counts are of one roll, but for the backups.
	Counts
	// Fault says where the chain is broken, if it is. The counts cannot then be relied on.
	Fault string `json:"fault,omitempty"`
}

// Summarise checks a log, which it is given in the order of writing, and adds up what concerns one roll, or all if roll is empty.
func Summarise(log iter.Seq[Entry], roll string) (s Summary) {
	isFollowed, ends := map[string]bool{}, 0
	fault := func(what string) {
		if s.Fault == "" {
			s.Fault = "The log has been tampered with or damaged: " + what + "."
		}
	}
	for e := range log {
		if s.Digest, s.Entries = e.Digest, s.Entries+1; s.Entries == 1 || e.TimeMs < s.SinceMs {
			s.SinceMs = e.TimeMs
		}
		if digestOf(e.Text) != e.Digest || (e.Salt+e.Detail != "" && digestOf(e.Salt+e.Detail) != e.DetailDigest) {
			fault(fmt.Sprintf("entry %d is not as it was written", s.Entries))
		}
		for _, earlier := range e.Follows {
			if was, isKnown := isFollowed[earlier]; !isKnown {
				fault(fmt.Sprintf("an entry is missing before entry %d", s.Entries))
			} else if !was {
				ends--
			}
			isFollowed[earlier] = true
		}
		isFollowed[e.Digest], ends = false, ends+1
		if roll == "" || e.Roll == roll || e.Roll == "" {
			s.Counts = s.Plus(1, e.Counts)
		}
	}
	if ends > 1 {
		fault("it has entries that the last does not follow from")
	}
	return s
}

// Since is SinceMs in words.
func (s Summary) Since() string {
	if s.Entries == 0 {
		return "now"
	}
	return time.UnixMilli(s.SinceMs).UTC().Format("2 January 2006, 15:04 UTC")
}
