package organiser

import (
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Member is on a roll, whatever its polls.
type Member = rollchange.Member

// A Voter belongs to a launched poll.
type Voter struct {
	Member
	Voted bool `json:"voted"`
	// Revoked says that the desk lacks their present link, and so cannot tell if they have voted. Only [Desk.Voters] sets it.
	Revoked bool `json:"revoked,omitempty"`
	// Unread says that the poll has closed, and the desk lacks some who voted, of whom this may be one. Left says that
	// they are no longer a member of the standing roll. Only [Desk.Voters] sets these too.
	Unread bool `json:"unread,omitempty"`
	Left   bool `json:"left,omitempty"`
	// Message is the latest that was meant for their present link.
	Message Delivery `json:"message,omitzero"`
}

// HasVoted is "yes", "no" or "unknown".
func (v Voter) HasVoted() string {
	switch {
	case v.Voted:
		return "yes"
	case v.Revoked, v.Unread:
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
		return []any{&v.ID, &v.Serial, &v.Generation, &v.Name, &v.Email, &v.Weight, &v.Group, &v.Voted, &m.Kind, &m.State, &m.Detail, &m.TimeMs}
	}, `SELECT v.id, v.serial, generation, name, email, weight, grouping, voted, ifnull(kind, ''), ifnull(state, ''), ifnull(detail, ''), ifnull(time_ms, 0)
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

// Selections names the parts of a poll's voters that can be asked for.
var Selections = map[string]func(Voter) bool{
	"all":        func(Voter) bool { return true },
	"voted":      func(v Voter) bool { return v.Voted },
	"not-voted":  func(v Voter) bool { return v.HasVoted() == "no" },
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
	if err != nil {
		return nil, err
	}
	shifts, err := p.shifts(d.db)
	voters = p.votersAmong(voters, shifts)
	lacksSome := p.hasClosed() && p.lacksTurnout()
	if lacksSome && strings.HasSuffix(selection, "voted") && d.isOutlived(p) {
		return nil, Problem("The network no longer keeps who voted, and not all were read in time, so that list would be short. The list of everyone says what is known.")
	}
	for i, v := range voters {
		voters[i].Unread = lacksSome && !v.Voted
		voters[i].Revoked = !v.Left && p.LacksLink(v.Member) && !p.Issuing.IsReplacing(v.Serial)
	}
	search = records.Searchable(strings.TrimSpace(search))
	return slices.DeleteFunc(voters, func(v Voter) bool {
		return !selected(v) || (search != "" && !strings.Contains(records.Searchable(v.Name+"\n"+v.Email+"\n"+v.Group), search))
	}), err
}

func (d *Desk) isOutlived(p *Poll) bool {
	c, err := d.connect()
	return err == nil && client.Outlived(c.Genesis(), p.job)
}
