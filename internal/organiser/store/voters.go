package store

import (
	"cmp"
	"slices"

	"github.com/quorumglass/quorumglass/internal/organiser/problem"
)

// A Voter belongs to a launched poll.
type Voter struct {
	Member
	// Voted is true after any one contest. Unfinished says that they have voted, and yet have a contest or a proxy left to cast.
	Voted      bool `json:"voted"`
	Unfinished bool `json:"unfinished,omitempty"`
	// Revoked says that the desk lacks their present link, and so cannot tell if they have voted. The store does not set it.
	Revoked bool `json:"revoked,omitempty"`
	// Unread says that the poll has closed, and the desk lacks some who voted, of whom this may be one. Left says that
	// they are no longer a member of the standing roll. Nor does it set these.
	Unread bool `json:"unread,omitempty"`
	Left   bool `json:"left,omitempty"`
	// Gone says that they had left, or been moved out of the poll, by its close. Nor does it set that.
	Gone bool `json:"gone,omitempty"`
	// OnPaper says that they were struck off, having sent a paper ballot. Nor does it set that.
	OnPaper bool `json:"on_paper,omitempty"`
	// AwaitsLink says that they have a new link, which has been neither sent nor handed out, and is in no queue.
	AwaitsLink bool `json:"awaits_link,omitempty"`
	// Holds has the members whose proxies they hold.
	Holds []Member `json:"holds,omitempty"`
	// Message is the latest that was meant for their present link.
	Message Delivery `json:"message,omitzero"`
}

// HasVoted is "yes", "on paper", "no" or "unknown".
func (v Voter) HasVoted() string {
	switch {
	case v.Voted:
		return "yes"
	case v.OnPaper:
		return "on paper"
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

// Voters has each poll's present members, with what is true of them in that poll.
type Voters struct{ s source }

// ErrNoSuchVoter is also the error for one who has left.
const ErrNoSuchVoter = problem.Problem("This poll has no such voter.")

// Get finds one by id.
func (t Voters) Get(poll string, id uint32) (Voter, error) {
	voters, err := t.where(poll, "AND v.id = ?", id)
	if err != nil {
		return Voter{}, err
	}
	if len(voters) == 0 {
		return Voter{}, ErrNoSuchVoter
	}
	return voters[0], nil
}

// All is in the roll's order.
func (t Voters) All(poll string) ([]Voter, error) { return t.where(poll, "") }

const latestMessage = "SELECT max(id) FROM messages INDEXED BY messages_by_voter WHERE poll = v.poll AND voter = v.id AND serial = v.serial"

func (t Voters) where(poll, condition string, args ...any) ([]Voter, error) {
	is, err := conditionsIn(t.s, poll)
	if err != nil {
		return nil, err
	}
	voters, err := list(t.s, func(v *Voter) []any {
		m := &v.Message
		return append(fieldsOf(&v.Member), &v.Voted, &v.Unfinished, &v.AwaitsLink, &m.Kind, &m.State, &m.Detail, &m.TimeMs)
	}, `SELECT `+memberColumns+`, voted, voted AND `+is.unfinished+`, `+awaitsLink+`, ifnull(kind, ''), ifnull(state, ''), ifnull(detail, ''), ifnull(time_ms, 0)
		FROM voters v LEFT JOIN messages m ON m.id = (`+latestMessage+`)
		WHERE v.poll = ? `+condition+` ORDER BY v.id`, append([]any{poll}, args...)...)
	if err != nil || len(voters) == 0 {
		return voters, err
	}
	givers, err := list(t.s, fieldsOf, "SELECT "+memberColumns+` FROM members v INDEXED BY members_by_holder
		WHERE roll = (SELECT roll FROM polls WHERE id = ?) AND holder BETWEEN ? AND ? ORDER BY holder, id`, poll, voters[0].ID, voters[len(voters)-1].ID)
	for _, giver := range givers {
		if at, found := slices.BinarySearchFunc(voters, giver.Proxy.Holder, func(v Voter, id uint32) int { return cmp.Compare(v.ID, id) }); found {
			voters[at].Holds = append(voters[at].Holds, giver)
		}
	}
	return voters, err
}

// Turnout has the voter numbers that are known to have voted in each poll.
type Turnout struct{ s source }

// Add passes over those that it has.
func (t Turnout) Add(poll string, serials []uint32) error {
	if len(serials) == 0 {
		return nil
	}
	return exec(t.s, "INSERT OR IGNORE INTO turnout SELECT ?, value FROM json_each(?)", poll, asJSON(serials))
}

// All is in order.
func (t Turnout) All(poll string) ([]uint32, error) {
	return column[uint32](t.s, "SELECT serial FROM turnout WHERE poll = ? ORDER BY serial", poll)
}

// Count is how many there are.
func (t Turnout) Count(poll string) (uint32, error) {
	return one[uint32](t.s, "SELECT count(*) FROM turnout WHERE poll = ?", poll)
}

// Clear is for a poll whose votes a reset has lost.
func (t Turnout) Clear(poll string) error {
	return exec(t.s, "DELETE FROM turnout WHERE poll = ?", poll)
}

// ErrProxyGiven is for any attempt to give a member their link while another holds it.
const ErrProxyGiven = problem.Problem("This member has given a proxy, so only its holder has a link. Withdraw the proxy to give them one.")

// ErrRevoked is for a voter whom [rollchange.State.LacksLink] is true of.
const ErrRevoked = problem.Problem("This link has been revoked, and only the copy that replaced it has the new one.")
