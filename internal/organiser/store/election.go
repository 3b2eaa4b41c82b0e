package store

import (
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// An Election is what only an election's own row has. Each of its contests has a row too, which is PartOf it.
type Election struct {
	// Launching says that contests are being paid for, as the row's [LaunchFile] tells.
	Launching bool `json:"launching,omitempty"`
	// Message is the api.Election that every contest's details have.
	Message []byte `json:"message,omitempty"`
	// Marked is the sum of its contests' when their turnout was last joined, and Unread says that some lack voters still.
	Marked uint32 `json:"marked,omitempty"`
	Unread bool   `json:"unread,omitempty"`
	// Open has by place the id of each contest that has yet to close, and is empty at the others' places.
	Open []string `json:"open,omitempty"`
	// Outsiders is how many members may vote in no contest.
	Outsiders int `json:"outsiders,omitempty"`
	// Rendered tells the contests' ends that its saved result is of.
	Rendered string `json:"rendered,omitempty"`
	// Paper is the SHA-256 of the return of paper ballots that its saved results have, if any.
	Paper string `json:"paper,omitempty"`
	// PaperOutdated says whether the list of senders has changed since. It is nil until they have been compared.
	PaperOutdated *bool `json:"paper_outdated,omitempty"`
}

// HasOutdatedPaper reports whether its saved results are known to have a return that no longer holds.
func (e Election) HasOutdatedPaper() bool { return e.PaperOutdated != nil && *e.PaperOutdated }

// LaunchFile is an election's journal of payments.
const LaunchFile = "launch"

// Ballot returns the election's message, which is empty until its launch.
func (e Election) Ballot() *api.Election {
	message := new(api.Election)
	proto.Unmarshal(e.Message, message) // it was stored from one
	return message
}

// Admission returns a function that says whether a member's groups may vote in a poll, or in any contest of an election.
func (p *Poll) Admission() func(group string) bool {
	b, known := ballotOf(p), map[string]bool{}
	return func(group string) bool {
		if _, ok := known[group]; !ok {
			known[group] = len(b.contestsOf(group)) > 0
		}
		return known[group]
	}
}

// MayVoteAgain reports whether one who has voted can still need their link: for a change, or for an election's other contests.
func (p *Poll) MayVoteAgain() bool { return p.IsElection || p.Job.Spec().GetChanges() > 0 }

// Contests returns an election's by place, with nil for one that has no poll. A poll that got no key gives way to a later one.
func (t Polls) Contests(election *Poll) ([]*Poll, error) {
	rows, err := t.where("WHERE roll = ? AND record ->> 'part_of' = ? ORDER BY record ->> 'number'", election.rollID, election.ID)
	contests := make([]*Poll, len(election.Election.Ballot().Contests))
	for _, p := range rows {
		if p.Place < len(contests) {
			contests[p.Place] = p
		}
	}
	return contests, err
}

// Join marks in an election whoever has voted in any of these polls.
func (t Turnout) Join(election string, contests []string) error {
	return exec(t.s, "INSERT OR IGNORE INTO turnout SELECT ?, serial FROM turnout WHERE poll IN (SELECT value FROM json_each(?))", election, asJSON(contests))
}

// ByGroup counts those who have voted, with those who have since left the roll.
func (t Turnout) ByGroup(p *Poll) ([]VoterCount, error) {
	return list(t.s, func(c *VoterCount) []any { return []any{&c.Group, &c.Size} },
		"SELECT grouping, count(*) FROM turnout t CROSS JOIN members m ON m.roll = ? AND m.serial = t.serial WHERE poll = ? GROUP BY 1", p.rollID, p.ID)
}
