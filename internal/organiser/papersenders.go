package organiser

import (
	"errors"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// A Sender is a member who sent a paper, as they were at the close.
type Sender struct {
	Member
	// Cell is that of their pass.
	Cell uint32 `json:"cell,omitempty"`
	// AtClose has, by poll, what they were at each close at which they were otherwise.
	AtClose map[uint64]election.Standing `json:"at_close,omitempty"`
	// SetAside says why their paper must not be counted. Without it, they are struck off.
	SetAside string `json:"set_aside,omitempty"`
	// Only names the contests in which their paper counts, and at what weight, unless it counts as a whole.
	Only string `json:"only,omitempty"`
}

func struckAmong(senders []Sender) (struck []election.Sender) {
	for _, v := range senders {
		if v.SetAside == "" {
			struck = append(struck, election.Sender{Serial: v.Serial, Standing: election.Standing{Cell: v.Cell, Weight: v.Weight}, AtClose: v.AtClose})
		}
	}
	return struck
}

// sendersIn finds the members whom a list names, and decides the fate of each one's paper.
func (s *PaperDesk) sendersIn(list *roll.Sheet, online election.Online) ([]Sender, error) {
	p := s.rows[s.contests[0].Place]
	if _, err := s.desk.electorate(p.Standing.Front); err != nil && !errors.Is(err, rollchange.Error{Obstacle: rollchange.ProxiesLapsed}) {
		return nil, err
	}
	first, err := s.desk.columnsOf(p.Standing.Front)
	if err != nil {
		return nil, err
	}
	var places []int
	listed := map[uint64][]Member{} // by revision
	for _, contest := range s.contests {
		revision := contest.RevisionAtClose()
		if _, isRead := listed[revision]; isRead {
			continue
		}
		members, err := s.membersAt(p.ID, revision)
		if err == nil && len(listed) == 0 { // every revision has everyone, in the same places
			voters := make(roll.Roll, len(members))
			for i, v := range members {
				voters[i] = v.Voter
			}
			places, err = list.Pick(voters, first)
		}
		if err != nil {
			return nil, err
		}
		listed[revision] = make([]Member, len(places))
		for i, place := range places {
			listed[revision][i] = members[place]
		}
	}
	senders, atCloses := make([]Sender, len(places)), make([]Member, len(s.contests))
	for i := range senders {
		for j, contest := range s.contests {
			atCloses[j] = listed[contest.RevisionAtClose()][i]
		}
		senders[i] = s.judge(atCloses, online, p.Standing.Decimals)
	}
	return senders, nil
}

// membersAt gives a weight of 0 to those who were none.
func (s *PaperDesk) membersAt(id string, revision uint64) (members []Member, err error) {
	err = s.desk.db.Transact(func(tx *store.Tables) error {
		p, err := tx.Polls.Get(id)
		if err == nil {
			members, err = tx.History.MembersAt(p, revision)
		}
		return err
	})
	return members, err
}

// judge is given a member as they were at the close of each contest that takes paper.
func (s *PaperDesk) judge(atCloses []Member, online election.Online, decimals count.Decimals) Sender {
	standings := make([]election.Standing, len(atCloses))
	for i, v := range atCloses {
		if i > 0 && v.Group == atCloses[i-1].Group && v.Weight == atCloses[i-1].Weight {
			standings[i] = standings[i-1]
		} else if _, cell, hasCell := v.In(s.contests[i].Job.Spec()); hasCell {
			standings[i] = election.Standing{Cell: cell, Weight: v.Weight}
		}
	}
	judged := election.NewSender(atCloses[0].Serial, s.contests, standings)
	sender := Sender{Member: atCloses[max(slices.Index(standings, judged.Standing), 0)], Cell: judged.Cell, AtClose: judged.AtClose}
	sender.Profile, sender.Row = roll.Profile{}, 0
	switch in, isWhole := judged.CountsIn(s.contests); {
	case online[sender.Serial]:
		sender.SetAside = "voted online"
	case judged.Weight == 0 || (len(in) == 0 && !isWhole):
		sender.SetAside = "was not a member at the close"
	case len(s.election.For(judged.Cell)) == 0:
		sender.SetAside = "may vote in no contest"
	case !isWhole:
		sender.Only = describeShare(judged, in, decimals)
	}
	return sender
}

// describeShare names some contests, with the sender's weight in each if that was not always the same.
func describeShare(sender election.Sender, contests []election.Contest, decimals count.Decimals) string {
	wasReweighed := slices.ContainsFunc(contests, func(c election.Contest) bool { return sender.In(c).Weight != sender.Weight })
	var parts []string
	for _, contest := range contests {
		part := "“" + contest.Title + "”"
		if wasReweighed && !contest.Job.Spec().GetUnweighted() {
			part += " at a weight of " + count.Format(sender.In(contest).Weight, decimals)
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, "; ")
}
