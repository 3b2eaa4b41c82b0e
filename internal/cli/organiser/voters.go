package organiser

import (
	"context"
	"database/sql"
	"fmt"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/cli/plan"
	"github.com/quorumglass/quorumglass/internal/cli/roll"
)

// A Voter belongs to a launched poll.
type Voter struct {
	// ID never changes, and is in the order of the roll. Serial is the voter number of their present link.
	ID     uint32 `json:"id"`
	Serial uint32 `json:"number"`
	roll.Voter
	Voted bool `json:"voted"`
	// Message is the latest that was meant for their present link.
	Message Delivery `json:"message,omitzero"`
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

func getVoter(s source, poll string, id uint32) (Voter, error) {
	voters, err := queryVoters(s, poll, "AND v.id = ?", id)
	if err != nil {
		return Voter{}, err
	}
	if len(voters) == 0 {
		return Voter{}, Problem("This poll has no such voter.")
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
	"not-voted":  func(v Voter) bool { return !v.Voted },
	"no-address": func(v Voter) bool { return v.Email == "" },
	"failed":     func(v Voter) bool { return v.Message.State == "failed" },
}

// Voters lists those of a selection whose name, address or group holds a text.
func (d *Desk) Voters(id, selection, search string) ([]Voter, error) {
	selected, ok := Selections[selection]
	if !ok {
		return nil, problemf("There is no selection of voters called %q.", selection)
	}
	voters, err := queryVoters(d.db, id, "")
	search = strings.ToLower(strings.TrimSpace(search))
	return slices.DeleteFunc(voters, func(v Voter) bool {
		return !selected(v) || !strings.Contains(strings.ToLower(v.Name+"\n"+v.Email+"\n"+v.Group), search)
	}), err
}

// checkNewcomer holds a voter to the rules of an imported row, and refuses one whom others has.
func checkNewcomer(v roll.Voter, others []Voter) (roll.Voter, error) {
	sheet := roll.NewSheet([][]string{{v.Email, v.Name, fmt.Sprint(v.Weight), v.Group}})
	read, err := sheet.Read(roll.Layout{Email: 1, Name: 2, Weight: 3, Group: 4})
	if err != nil {
		return v, Problem(sentence(err.(roll.Problems)[0].What))
	}
	if slices.ContainsFunc(others, func(other Voter) bool { return other.Key() == read[0].Key() }) {
		return v, problemf("%s is a voter already. If their link is lost, send it again or replace it.", read[0].Label())
	}
	return read[0], nil
}

// freeSerial returns a voter number that nobody has had. The network's own count
// covers those that were given out after the backup from which this desk was restored.
func freeSerial(p *Poll, voters []Voter) (uint32, error) {
	next := p.job.RollSize() + p.job.GetRoll().GetRevoked()
	for _, v := range voters {
		next = max(next, v.Serial+1)
	}
	switch {
	case p.Replacing != nil:
		return 0, Problem("A link is still being replaced. Try again when the network has answered.")
	case next >= p.job.Spec().GetMaxVoters():
		return 0, Problem("This poll has used up its spare links, so no voter can be added and no link replaced.")
	}
	return next, nil
}

// AddVoter gives a late arrival one of the spare links, and an invitation if the others had one.
func (d *Desk) AddVoter(ctx context.Context, id string, v roll.Voter) error {
	d.acting.Lock()
	defer d.acting.Unlock()
	if err := d.Refresh(ctx, id); err != nil {
		return err
	}
	return d.changeIn(Voting, id, func(tx *sql.Tx, p *Poll) error {
		voters, err := queryVoters(tx, id, "")
		if err != nil {
			return err
		}
		v, err = checkNewcomer(v, voters)
		if err != nil {
			return err
		}
		room := p.job.Spec().GetMaxWeight()
		for _, other := range voters {
			room -= min(room, other.Weight)
		}
		serial, err := freeSerial(p, voters)
		_, inGroup := v.GroupIn(p.job.Spec().GetGroups())
		switch {
		case err != nil:
			return err
		case !inGroup:
			return Problem("Choose one of the poll's groups.")
		case v.Weight > room:
			return problemf("The poll has room for only %d more in weight.", room)
		}
		if err := insertVoters(tx, id, serial, roll.Roll{v}, nil); err != nil {
			return err
		}
		return inviteNewLink(tx, p, serial)
	})
}

// Adopt makes the desk follow a poll that the command line launched, and returns its id.
// Voters is indexed by voter number, and has weight 0 for a number that is not in use.
func (d *Desk) Adopt(ctx context.Context, number uint64, voters roll.Roll) (string, error) {
	fresh := newPoll(plan.Poll{})
	id := fmt.Sprint(number)
	fresh.ID, fresh.Number = id, number
	err := d.transact(func(tx *sql.Tx) error {
		if err := putJSON(tx, "INSERT OR IGNORE INTO polls VALUES (?, ?)", id, fresh); err != nil {
			return err
		}
		if err := insertVoters(tx, id, 0, voters, nil); err != nil {
			return err
		}
		for serial, v := range voters {
			if v.Weight > 0 {
				continue
			}
			if _, err := tx.Exec("DELETE FROM voters WHERE poll = ? AND id = ?", id, serial); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return "", err
	}
	return id, d.Refresh(ctx, id)
}
