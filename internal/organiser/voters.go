package organiser

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Selections names the parts of a poll's voters that can be asked for.
var Selections = map[string]func(Voter) bool{
	"all":        func(Voter) bool { return true },
	"voted":      func(v Voter) bool { return v.Voted || v.OnPaper },
	"not-voted":  func(v Voter) bool { return (v.HasVoted() == "no" && !v.Gone) || v.Unfinished },
	"no-address": func(v Voter) bool { return v.Email == "" },
	"new-link":   func(v Voter) bool { return v.AwaitsLink },
	"failed":     func(v Voter) bool { return v.Message.State == "failed" },
}

// Voters lists those of a selection whose member number, name, address or group holds a text.
func (d *Desk) Voters(id, selection, search string) ([]Voter, error) {
	selected, ok := Selections[selection]
	if !ok {
		return nil, problemf("There is no selection of voters called %q.", selection)
	}
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return nil, err
	}
	if p.IsRoll && strings.HasSuffix(selection, "voted") {
		return nil, Problem("Members vote in a roll's polls, and not in the roll. List the voters of one of those.")
	}
	voters, err := d.db.Voters.All(id)
	if err != nil {
		return nil, err
	}
	shifts, err := d.db.History.ShiftsInTurnout(p)
	voters = votersAmong(p, voters, shifts)
	lacksSome := p.HasClosed() && p.LacksTurnout()
	if lacksSome && strings.HasSuffix(selection, "voted") && d.isOutlived(p) {
		return nil, Problem("The network no longer keeps who voted, and not all were read in time, so that list would be short. The list of everyone says what is known.")
	}
	struck, unread := d.db.Files.StruckOff(id)
	err = cmp.Or(err, unread)
	for i, v := range voters {
		_, voters[i].OnPaper = slices.BinarySearch(struck, v.Serial)
		voters[i].Unread, voters[i].Unfinished = lacksSome && !v.Voted, v.Unfinished && !p.HasClosed()
		voters[i].Revoked = !v.Left && p.LacksLink(v.Member) && !p.Issuing.IsReplacing(v.Serial)
	}
	search = records.Searchable(strings.TrimSpace(search))
	return slices.DeleteFunc(voters, func(v Voter) bool {
		return !selected(v) || (search != "" && !strings.Contains(records.Searchable(v.MemberNo+"\n"+v.Name+"\n"+v.Email+"\n"+v.Group), search))
	}), err
}

// FindMember returns the one present member whom a typed number, address or name stands for.
func (d *Desk) FindMember(id, who string) (Member, error) {
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return Member{}, err
	}
	v, unfound := rollchange.Find(d.db.Members.Each(p, &err), strings.TrimSpace(who))
	if e, _ := errors.AsType[rollchange.Error](unfound); e.Obstacle == rollchange.NotListed || (unfound == nil && v.Weight == 0) {
		unfound = problemf("No member has the name, address or number “%.80s”. Type a part of it, and choose from the list.", who)
	}
	return v, cmp.Or(err, unfound)
}

func (d *Desk) isOutlived(p *Poll) bool {
	c, err := d.connect()
	return err == nil && client.Outlived(c.Genesis(), p.Job)
}

// votersAmong turns the present members into the poll's voters. While it is open, links are made from these, so members stay as they are now.
func votersAmong(p *Poll, members []Voter, shifts map[uint32]rollchange.Shift) []Voter {
	for i, v := range members {
		if moved, ok := shifts[v.ID]; ok && p.HasClosed() {
			members[i].Weight, members[i].Group, members[i].Gone = moved.Then.Weight, moved.Then.Group, moved.Gone
		}
	}
	for _, moved := range shifts {
		if moved.Now.Weight == 0 {
			members = append(members, Voter{Member: moved.Then, Voted: moved.Voted, Left: true, Gone: moved.Gone})
		}
	}
	slices.SortFunc(members, func(a, b Voter) int { return cmp.Compare(a.ID, b.ID) })
	admits := p.Admission()
	return slices.DeleteFunc(members, func(v Voter) bool { return v.Weight == 0 || !admits(v.Group) })
}

// corrections turn counts of the present members into counts of the poll's voters.
func corrections(shifts map[uint32]rollchange.Shift) (all []store.VoterCount) {
	for _, moved := range shifts {
		if moved.Now.Weight > 0 {
			all = append(all, store.VoterCount{Group: moved.Now.Group, Size: -1})
		}
		if moved.Then.Weight > 0 {
			all = append(all, store.VoterCount{Group: moved.Then.Group, Size: 1})
		}
	}
	return all
}

// countGone is how many of a poll's voters lost their place in it without having voted.
func countGone(shifts map[uint32]rollchange.Shift) (gone int) {
	for _, moved := range shifts {
		if moved.Gone && !moved.Voted && moved.Then.Weight > 0 {
			gone++
		}
	}
	return gone
}

// admittedTo leaves out the groups that a contest does.
func admittedTo(p *Poll, counts []store.VoterCount) []store.VoterCount {
	admits := p.Admission()
	return slices.DeleteFunc(counts, func(c store.VoterCount) bool { return !admits(c.Group) })
}

// standingVoters is how many voters a standing roll or one of its polls has.
func standingVoters(p *Poll, shifts map[uint32]rollchange.Shift) int {
	if p.Job.Spec().GetElectorate() != nil {
		return int(p.Job.Voters())
	}
	if p.Admitted.Voters > 0 && p.LacksHistory() {
		return int(p.Admitted.Voters)
	}
	return max(p.ListedVoters(shifts)-p.Election.Outsiders, int(p.Job.GetTurnout().GetBallots()))
}
