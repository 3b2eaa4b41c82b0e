package rollchange

import (
	"iter"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// An Issuing is the plan of a change to a poll's own roll: the giving out of a run of voter numbers.
type Issuing struct {
	// Voters get the numbers from First on. If they begin with the poll's first roll, Serials has the order of its numbers.
	First   uint32    `json:"first"`
	Voters  roll.Roll `json:"voters"`
	Serials []uint32  `json:"serials,omitempty"`
	// Either a number's link is replaced, or the roll grows, or the network has nothing to count.
	Replaces *uint32                 `json:"replaces,omitempty"`
	Grows    *organising.Enlargement `json:"grows,omitempty"`
	// Change takes the place of Grows, unless version 2 made the poll.
	Change *Change `json:"change,omitempty"`

	// File is where a command is to write the passes, and Asked a digest by which it knows itself when it is run again.
	// The console has neither, and is done once the voters are Entered in the table of members.
	File    string `json:"file,omitempty"`
	Asked   string `json:"asked,omitempty"`
	Entered bool   `json:"entered,omitempty"`
	// Unwritten says that every try at writing File has failed. Otherwise entered passes may have been written, and moved away since.
	Unwritten bool `json:"unwritten,omitempty"`
}

// MayBeOut reports whether somebody may have been given its passes. It is false of nil.
func (u *Issuing) MayBeOut() bool { return u != nil && u.Entered && !u.Unwritten }

// IsReplacing reports whether it replaces this number's link. It is false of nil.
func (u *Issuing) IsReplacing(serial uint32) bool {
	return u != nil && u.Replaces != nil && *u.Replaces == serial
}

// End is the voter number after its last.
func (u *Issuing) End() uint32 { return u.First + uint32(len(u.Voters)) }

// Members returns its voters with their numbers.
func (u *Issuing) Members() iter.Seq[Member] { return Numbered(u.Voters, u.First, u.Serials) }

// Generation is that of its new passes.
func (u *Issuing) Generation() uint32 {
	if u.Change == nil {
		return 0
	}
	return u.Change.Generation
}

// Raised returns the generation that its Change raises, if any.
func (u *Issuing) Raised() []*api.Generation {
	if u.Replaces == nil {
		return nil
	}
	return []*api.Generation{{Serial: *u.Replaces, Generation: u.Generation()}}
}
