package organiser

import (
	"database/sql"
	"fmt"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A Voter belongs to a launched poll.
type Voter struct {
	// ID never changes, and is in the order of the roll. Serial is the voter number of their present link.
	ID     uint32 `json:"id"`
	Serial uint32 `json:"number"`
	roll.Voter
	Voted bool `json:"voted"`
	// Revoked says that the desk lacks their present link, and so cannot tell if they have voted. Only [Desk.Voters] sets it.
	Revoked bool `json:"revoked,omitempty"`
	// Message is the latest that was meant for their present link.
	Message Delivery `json:"message,omitzero"`
}

// HasVoted is "yes", "no" or "unknown".
func (v Voter) HasVoted() string {
	switch {
	case v.Voted:
		return "yes"
	case v.Revoked:
		return "unknown"
	}
	return "no"
}

// A Delivery is what became of a message.
type Delivery struct {
	Kind string `json:"kind"`
	// State is "waiting", "sent" (the mail server took it), "failed", or "dropped" (it was no longer needed).
	State  string `json:"state"`
	Detail string `json:"detail,omitempty"`
	TimeMs int64  `json:"time_ms,omitempty"`
}

func queryVoters(s source, poll, condition string, args ...any) ([]Voter, error) {
	return list(s, func(v *Voter) []any {
		m := &v.Message
		return []any{&v.ID, &v.Serial, &v.Name, &v.Email, &v.Weight, &v.Group, &v.Voted, &m.Kind, &m.State, &m.Detail, &m.TimeMs}
	}, `SELECT v.id, v.serial, name, email, weight, grouping, voted, ifnull(kind, ''), ifnull(state, ''), ifnull(detail, ''), ifnull(time_ms, 0)
		FROM voters v LEFT JOIN messages m ON m.id = (`+latestMessage+`)
		WHERE v.poll = ? `+condition+` ORDER BY v.id`, append([]any{poll}, args...)...)
}

const latestMessage = "SELECT max(id) FROM messages INDEXED BY messages_by_voter WHERE poll = v.poll AND voter = v.id AND serial = v.serial"

const errNoSuchVoter = Problem("This poll has no such voter.")

func getVoter(s source, poll string, id uint32) (Voter, error) {
	voters, err := queryVoters(s, poll, "AND v.id = ?", id)
	if err != nil {
		return Voter{}, err
	}
	if len(voters) == 0 {
		return Voter{}, errNoSuchVoter
	}
	return voters[0], nil
}

// insertVoters gives ids from first on. Serials has each one's voter number, or is nil if that is the id.
func insertVoters(tx *sql.Tx, poll string, first uint32, voters roll.Roll, serials []uint32) error {
	insert, err := tx.Prepare("INSERT OR IGNORE INTO voters (poll, id, serial, name, email, weight, grouping) VALUES (?, ?, ?, ?, ?, ?, ?)")
	if err != nil {
		return err
	}
	defer insert.Close()
	for i, v := range voters {
		id := first + uint32(i)
		serial := id
		if serials != nil {
			serial = serials[i]
		}
		if _, err := insert.Exec(poll, id, serial, v.Name, v.Email, int64(v.Weight), v.Group); err != nil {
			return err
		}
	}
	return nil
}

// Selections names the parts of a poll's voters that can be asked for.
var Selections = map[string]func(Voter) bool{
	"all":        func(Voter) bool { return true },
	"voted":      func(v Voter) bool { return v.Voted },
	"not-voted":  func(v Voter) bool { return !v.Voted && !v.Revoked },
	"no-address": func(v Voter) bool { return v.Email == "" },
	"failed":     func(v Voter) bool { return v.Message.State == "failed" },
}

// Voters lists those of a selection whose name, address or group holds a text.
func (d *Desk) Voters(id, selection, search string) ([]Voter, error) {
	selected, ok := Selections[selection]
	if !ok {
		return nil, problemf("There is no selection of voters called %q.", selection)
	}
	p, err := getPoll(d.db, id)
	if err != nil {
		return nil, err
	}
	voters, err := queryVoters(d.db, id, "")
	for i, v := range voters {
		voters[i].Revoked = p.isRevoked(v.Serial) && (p.Replacing == nil || p.Replacing.From != v.Serial)
	}
	search = strings.ToLower(strings.TrimSpace(search))
	return slices.DeleteFunc(voters, func(v Voter) bool {
		return !selected(v) || !strings.Contains(strings.ToLower(v.Name+"\n"+v.Email+"\n"+v.Group), search)
	}), err
}

// Adopt makes the desk follow a poll that the command line launched, and returns its id.
// Voters is indexed by voter number, and has weight 0 for a number that is not in use. Renewed are the numbers that replaced others.
func (d *Desk) Adopt(number uint64, voters roll.Roll, renewed ...uint32) (string, error) {
	fresh := newPoll(plan.Poll{})
	id := fmt.Sprint(number)
	fresh.ID, fresh.Number = id, number
	err := d.transact(func(tx *sql.Tx) error {
		if err := putJSON(tx, "INSERT OR IGNORE INTO polls VALUES (?, ?)", id, fresh); err != nil {
			return err
		}
		return takeRegister(tx, id, voters, renewed)
	})
	return id, err
}

// takeRegister makes a poll's voters those of the command line's register.
func takeRegister(tx *sql.Tx, id string, voters roll.Roll, renewed []uint32) error {
	p, err := getPoll(tx, id)
	if err != nil {
		return err
	}
	had, err := queryVoters(tx, id, "")
	if err != nil {
		return err
	}
	p.Renewed = renewed
	known := map[int]bool{}
	for _, v := range had {
		known[int(v.ID)] = int(v.ID) < len(voters) && isSame(v.Voter, voters[v.ID])
		if !known[int(v.ID)] { // the register has been made anew, or is an older copy
			_, err = tx.Exec("DELETE FROM voters WHERE poll = ? AND id = ?", id, v.ID)
		}
		if err != nil {
			return err
		}
	}
	if err := insertVoters(tx, id, 0, voters, nil); err != nil {
		return err
	}
	for serial, v := range voters {
		switch {
		case v.Weight == 0:
			_, err = tx.Exec("DELETE FROM voters WHERE poll = ? AND id = ?", id, serial)
		case !known[serial]:
			p.Batches = 0 // they may have voted in one that was read before they were here
		}
		if err != nil {
			return err
		}
	}
	return putPoll(tx, p)
}

func isSame(a, b roll.Voter) bool {
	return a.Key() == b.Key() && a.Weight == b.Weight && a.Group == b.Group
}
