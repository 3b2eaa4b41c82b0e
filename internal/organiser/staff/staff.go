// Package staff says who may do what in a console.
package staff

import (
	"slices"

	"github.com/quorumglass/quorumglass/internal/organiser/problem"
)

// A Right is what a request needs. Nobody has the zero Right.
type Right string

const (
	// Look is to see the polls, their turnout, and who is on the roll.
	Look Right = "look"
	// Read is to see results, archives, the log of actions, and the roll as a file.
	Read Right = "read"
	// Help is to send a link again to the address on the roll, and to check members in.
	Help Right = "help"
	// Run is to write, launch and run polls. Whatever gives out a link, or decides where one goes, needs at least this.
	Run Right = "run"
	// Own is for keys, backups, the mail server and roles.
	Own Right = "own"
)

// A Role is a set of rights.
type Role string

// The roles.
const (
	Owner      Role = "owner"
	Deputy     Role = "deputy"
	HelpDesk   Role = "help desk"
	Scrutineer Role = "scrutineer"
)

var rights = map[Role][]Right{
	Owner:      {Look, Read, Help, Run, Own},
	Deputy:     {Look, Read, Help, Run},
	HelpDesk:   {Look, Help},
	Scrutineer: {Look, Read},
}

// Rights is empty for anything but a role.
func (r Role) Rights() []Right { return slices.Clone(rights[r]) }

// A Person is somebody at the console.
type Person struct {
	// Name is the verified address, or other claim, by which they signed in.
	Name string `json:"name"`
	Role Role   `json:"role"`
}

var (
	// Local is whoever has the console's file and its key, and so needs no sign-in.
	Local = Person{Name: "this computer's user", Role: Owner}
	// Nobody has no right. It is the console at its own work.
	Nobody = Person{Name: "the console"}
)

// May reports whether their role has a right.
func (p Person) May(right Right) bool { return slices.Contains(rights[p.Role], right) }

// ErrNotAllowed is what [Person.Need] returns.
const ErrNotAllowed = problem.Problem("Your role does not allow that. An owner of this console can do it, or give you another role.")

// Need is [Person.May] as an error.
func (p Person) Need(right Right) error {
	if !p.May(right) {
		return ErrNotAllowed
	}
	return nil
}
