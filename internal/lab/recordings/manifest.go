package recordings

// The recorder is built with this file inside old commits, so it imports nothing of ours.

import (
	"slices"
	"time"
)

// ManifestFile is at the top of a recording. The paths in it start from there.
const ManifestFile = "manifest.json"

// Options is how many each poll's one question has. A voter picks one.
const Options = 3

// A Manifest says what a network held when it stopped.
type Manifest struct {
	// Stopped is when the last process had ended.
	Stopped time.Time
	// Edition is that of the rules in force.
	Edition  uint32
	Accounts []Account
	// The treasury requested every poll that has no Owner, and its key is their registrar.
	Polls []*Poll
	// Home is what a user's computer held, in a recording that has one.
	Home *Home `json:",omitempty"`
}

// A Home describes the folder of package home.
type Home struct {
	// Each of the Payments is the arguments of a command that has left a note, and must not pay again.
	Payments [][]string
	// Once they have all been run again, the Payee has its balance, and LastPoll is the latest poll.
	Payee    Account
	LastPoll uint64
	// Roll is the number of the command line's standing roll.
	Roll string
	// Console has what each row of the console showed, by its title.
	Console map[string]ConsoleRow
	// Elections are the command line's, by title. Their contests are not among [Manifest.Polls].
	Elections map[string]Election `json:",omitempty"`
}

// An Election has the numbers of its roll, and of its first contest.
type Election struct{ Roll, First string }

// A ConsoleRow is a draft, a poll or a standing roll.
type ConsoleRow struct {
	ID, Stage string
	// Links are the voters' present ones, by address.
	Links map[string]string `json:",omitempty"`
	// Voted has the addresses of those whom it showed to have voted.
	Voted []string `json:",omitempty"`
}

// The owners of polls.
const (
	CommandLine = "command line"
	Console     = "console"
)

// An Account is a key file and its balance.
type Account struct {
	KeyFile string
	Balance uint64
}

// A Poll is one poll, and all who voted in it.
type Poll struct {
	// Name is also its title.
	Name   string
	ID     uint64
	Groups int
	Owner  string `json:",omitempty"`

	// Stage and Failure are the names of the API's values.
	Stage, Failure                     string
	Dealings, Batches, Anchors, Shares int

	// Counted votes have receipts. Those in doubt were on their way, and may have been counted or not.
	Counted, InDoubt []Vote `json:",omitempty"`
	// Changed is how many more ballots were counted, and then replaced by their voters.
	Changed int `json:",omitempty"`
	// Unused passes may still vote, and have a choice for the purpose. Revoked ones may not.
	Unused, Revoked []Vote `json:",omitempty"`
	// Archive is the export of a poll that had ended.
	Archive string `json:",omitempty"`
}

// A Vote is a pass, and what its voter picks.
type Vote struct {
	Pass          string
	Serial, Group uint32
	Weight        uint64
	Choice        int
	// Receipt is the file of a vote that was counted, and Ballot of one in doubt.
	Receipt, Ballot string `json:",omitempty"`
	// Code lets the voter change their vote.
	Code string `json:",omitempty"`
	// Ranking answers a wide poll's second question, with a place for each option.
	Ranking []int `json:",omitempty"`
}

// Sum returns the counts that some votes make: everyone's, and then each group's.
func (p *Poll) Sum(votes ...[]Vote) []uint64 {
	counts := make([]uint64, Options*(1+p.Groups))
	for _, vote := range slices.Concat(votes...) {
		counts[vote.Choice] += vote.Weight
		if p.Groups > 0 {
			counts[Options*(1+int(vote.Group))+vote.Choice] += vote.Weight
		}
	}
	return counts
}
