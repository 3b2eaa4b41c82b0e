package store

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/organiser/problem"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// SendersFile has those who sent an election a paper ballot. Each of its rows has a struckFile too, so that a list of voters need not read that.
const SendersFile, struckFile = "senders", "struck"

// SignedFile is beside a register's SendersFile, and says which return was signed last.
const SignedFile = "signed"

// ReturnForm is the extension of an election's signed return, among its results.
const ReturnForm = "paper"

// PutSenders replaces the SendersFile. It needs a transaction.
func (t Files) PutSenders(p *Poll, file []byte) error {
	return cmp.Or(t.Put(p.ID, SendersFile, file), decisions(t).note(topic{p.ID, sendersTopic}, p.Number, digestOf(file)))
}

// PutReturn replaces the signed return. It needs a transaction.
func (t Files) PutReturn(p *Poll, file []byte) error {
	return cmp.Or(t.PutResult(p.ID, ReturnForm, file), decisions(t).note(topic{p.ID, returnTopic}, p.Number, digestOf(file)))
}

// HasLaterReturn reports whether another has been signed than the one that a restore has left the election with.
func (t Files) HasLaterReturn(p *Poll) (bool, error) {
	latest, err := decisions(t).latest(topic{p.ID, returnTopic})
	return latest != "" && latest != p.Election.Paper, err
}

// PutStruckOff keeps the voter numbers of those whom a poll admits.
func (t Files) PutStruckOff(p *Poll, struck []*api.Paper_Voter) error {
	var serials []uint32
	for _, v := range struck {
		if records.InElectorate(p.Job.Spec(), v.Cell) {
			serials = append(serials, v.Serial)
		}
	}
	file, err := json.Marshal(serials)
	return cmp.Or(err, t.Put(p.ID, struckFile, file))
}

// StruckOff returns them in the order in which they were put.
func (t Files) StruckOff(poll string) (serials []uint32, _ error) {
	file, err := t.Get(poll, struckFile)
	if file == nil {
		return nil, err
	}
	return serials, json.Unmarshal(file, &serials)
}

// MembersAt returns everyone, with the weights and groups that they had at a revision of the roll. Those who were no members then weigh 0.
func (t History) MembersAt(p *Poll, revision uint64) ([]Member, error) {
	if revision > p.Ledger.Revision {
		return nil, problem.Problem("The roll has not been read since the close yet. Try again in a moment.")
	}
	if !p.RemembersMembersAt(revision) {
		return nil, problem.Problem("The roll has been changed from another copy since the close, so this one cannot tell who were its members then. Use that copy.")
	}
	members, err := Members(t).List(p, Everyone)
	if err != nil {
		return nil, err
	}
	earlier, err := list(t.s, func(v *Member) []any { return []any{&v.ID, &v.Weight, &v.Group} },
		"SELECT id, weight, grouping FROM history WHERE registrar = ?1 AND since <= ?2 AND until > ?2", p.Job.Spec().GetRegistrar(), int64(revision))
	for _, then := range earlier {
		if at, found := slices.BinarySearchFunc(members, then.ID, func(v Member, id uint32) int { return cmp.Compare(v.ID, id) }); found {
			members[at].Weight, members[at].Group = then.Weight, then.Group
		}
	}
	return members, err
}
