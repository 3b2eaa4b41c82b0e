package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Paper is the hand count of an [Election] that takes it.
type Paper struct {
	// Voters is the roll's whole list, with the weights and groups of the close.
	Voters []Voter
	// VotersAt has, by poll, the list as it was at that contest's close, if a weight or a group was changed between the closes.
	VotersAt map[uint64][]Voter
	// StruckOff has the places in it that [StandingRoll.SortPaper] gave.
	StruckOff []uint32
	// Counts is by the number of each poll that has a result. One that has failed can have no paper.
	Counts map[uint64]PaperCount
}

// A PaperCount is one contest's.
type PaperCount struct {
	// Papers leaves out those that were spoilt. Weight is theirs, and may be left out if each weighs 1.
	Papers    uint32
	Weight    uint64
	Questions []PaperTotals
}

// PaperTotals has the weight that picked each option of a question, and that which picked none.
type PaperTotals struct {
	Options []uint64
	Blank   uint64
}

// paperSorter tells which members of a roll may be struck off in an election that has ended.
type paperSorter struct {
	*StandingRoll
	*election.Election
	contests []election.Contest
	online   election.Online
	// rolls has the roll at each of their closes.
	rolls []*organising.VoterRoll
}

func (r *StandingRoll) paperSorter(ctx context.Context, number uint64) (s paperSorter, err error) {
	s.StandingRoll = r
	if s.Election, err = election.Find(ctx, r.network.client(), number); err != nil {
		return s, err
	}
	if s.Roll != r.book.known().Id {
		return s, fmt.Errorf("election %d is of roll %d", number, s.Roll)
	}
	if s.contests, err = s.OnPaper(); err != nil {
		return s, err
	}
	if s.online, err = s.ReadOnline(ctx, r.network.client()); err != nil {
		return s, err
	}
	byRevision := map[uint64]*organising.VoterRoll{}
	for _, contest := range s.contests {
		revision := contest.RevisionAtClose()
		if byRevision[revision] == nil {
			if byRevision[revision], err = r.network.organiser.RollAt(ctx, s.Roll, revision); err != nil {
				return s, err
			}
		}
		s.rolls = append(s.rolls, byRevision[revision])
	}
	return s, nil
}

func (s paperSorter) wasMember(place uint32, at *organising.VoterRoll) bool {
	return place < at.Size && !records.IsVacant(at.Generations[s.PublicNumber(place)])
}

// refusal is nil for one who did not vote online, and was a member at some close.
func (s paperSorter) refusal(place uint32) error {
	switch {
	case s.online[s.PublicNumber(place)]:
		return api.Refuse(api.Reason_REASON_ALREADY_VOTED, "the member at place %d voted online, so their paper must be set aside", place)
	case !slices.ContainsFunc(s.rolls, func(at *organising.VoterRoll) bool { return s.wasMember(place, at) }):
		return notAMember(place)
	}
	return nil
}

func notAMember(place uint32) error {
	return api.Refuse(api.Reason_REASON_INELIGIBLE, "place %d had no member at the close, so its paper must be set aside", place)
}

// sender returns what a member was at each close, by the lists of a paper.
func (s paperSorter) sender(place uint32, lists Paper) (election.Sender, error) {
	standings, grouped := make([]election.Standing, len(s.contests)), groupedAs(s.rolls[0], new(api.JobSpec))
	for i, contest := range s.contests {
		list, differs := lists.VotersAt[contest.Job.Id]
		if !differs {
			list = lists.Voters
		}
		if !s.wasMember(place, s.rolls[i]) {
			continue
		} else if int(place) >= len(list) {
			return election.Sender{}, fmt.Errorf("the list has no place %d", place)
		}
		cell, ok := list[place].cell(grouped)
		if !ok {
			return election.Sender{}, fmt.Errorf("%q is none of the groups %q", list[place].Group, grouped.GroupNames())
		}
		standings[i] = election.Standing{Cell: cell, Weight: list[place].weight(grouped)}
	}
	return election.NewSender(s.PublicNumber(place), s.contests, standings), nil
}

func checkOnceEach(senders []uint32) error {
	isSeen := map[uint32]bool{}
	for _, place := range senders {
		if isSeen[place] {
			return fmt.Errorf("place %d is there twice, and only one of its papers may count", place)
		}
		isSeen[place] = true
	}
	return nil
}

// SortPaper is given the places of the members who sent a paper, once every contest has ended and before any paper is opened.
// Those who voted online in any contest, or were no members at the close, are to be set aside. It changes nothing.
// If one of them joined or left between two contests' closes, the [Reason] is NotAllowed: use [StandingRoll.SortPaperByContest].
func (r *StandingRoll) SortPaper(ctx context.Context, number uint64, senders []uint32) (struckOff, setAside []uint32, err error) {
	s, err := r.paperSorter(ctx, number)
	if err = cmp.Or(err, checkOnceEach(senders)); err != nil {
		return nil, nil, err
	}
	for _, place := range senders {
		switch {
		case s.refusal(place) != nil:
			setAside = append(setAside, place)
		case slices.ContainsFunc(s.rolls, func(at *organising.VoterRoll) bool { return !s.wasMember(place, at) }):
			return nil, nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "place %d had a member at only some contests' closes, so its paper may count in only those: use SortPaperByContest", place)
		default:
			struckOff = append(struckOff, place)
		}
	}
	return struckOff, setAside, nil
}

// SortPaperByContest is [StandingRoll.SortPaper] for an election whose roll changed between its closes. The lists are as in a [Paper].
// It returns, by place, the polls in which each paper counts. Those places are to be struck off, and the other senders set aside.
func (r *StandingRoll) SortPaperByContest(ctx context.Context, number uint64, senders []uint32, voters []Voter, votersAt map[uint64][]Voter) (map[uint32][]uint64, error) {
	s, err := r.paperSorter(ctx, number)
	if err = cmp.Or(err, checkOnceEach(senders)); err != nil {
		return nil, err
	}
	countsIn := map[uint32][]uint64{}
	for _, place := range senders {
		if s.refusal(place) != nil {
			continue
		}
		sender, err := s.sender(place, Paper{Voters: voters, VotersAt: votersAt})
		if err != nil {
			return nil, err
		}
		in, _ := sender.CountsIn(s.contests)
		for _, contest := range in {
			countsIn[place] = append(countsIn[place], contest.Job.Id)
		}
	}
	return countsIn, nil
}

// SignPaper returns the file for [Network.ResultsWithPaper] and for audits. The network is not told, so publish it with the result.
// It refuses a member who is to be set aside, and totals that those who are struck off could not have given.
func (r *StandingRoll) SignPaper(ctx context.Context, number uint64, counted Paper) ([]byte, error) {
	s, err := r.paperSorter(ctx, number)
	if err != nil {
		return nil, err
	}
	var senders []election.Sender
	for _, place := range counted.StruckOff {
		sender, err := s.sender(place, counted)
		if err = cmp.Or(s.refusal(place), err); err != nil {
			return nil, err
		}
		if in, isWhole := sender.CountsIn(s.contests); len(in) == 0 && !isWhole {
			return nil, notAMember(place)
		}
		senders = append(senders, sender)
	}
	paper := election.NewPaper(s.contests, senders)
	for i, contest := range s.contests {
		count, ok := counted.Counts[contest.Job.Id]
		if !ok {
			return nil, fmt.Errorf("there is no count of %q, which is poll %d", contest.Title, contest.Job.Id)
		}
		part := paper.Contests[i]
		part.Ballots, part.Weight = count.Papers, cmp.Or(count.Weight, uint64(count.Papers))
		for _, totals := range count.Questions {
			part.Questions = append(part.Questions, &api.Paper_Totals{Options: totals.Options, Blank: totals.Blank})
		}
	}
	if len(counted.Counts) > len(s.contests) {
		return nil, fmt.Errorf("a count is of a poll that has no result, or is not of election %d", number)
	}
	return s.Election.SignPaper(r.registrar, paper, s.online)
}

// ResultsWithPaper is [Network.ElectionResults] for the online and the paper ballots together. It checks the
// file's signature and bounds, and that nobody who is struck off voted online. Nothing proves its totals.
func (n *Network) ResultsWithPaper(ctx context.Context, key ed25519.PrivateKey, number uint64, file []byte) (results []*Result, err error) {
	paper, err := election.ParsePaper(file)
	if err != nil {
		return nil, err
	}
	err = n.onElection(ctx, number, func(e *election.Election) error {
		online, err := e.ReadOnline(ctx, n.client())
		if err != nil {
			return err
		}
		if err := e.CheckPaper(paper, online); err != nil {
			return err
		}
		results = make([]*Result, len(e.Contests))
		return election.EachPoll(ctx, e.Contests, election.AtOnce, func(ctx context.Context, i int, job *api.Job) error {
			proved, err := n.provedResult(ctx, key, job.Id)
			if err == nil {
				proved, err = proved.WithPaper(ctx, paper)
			}
			if err == nil {
				results[i] = resultOf(proved)
			}
			return err
		})
	})
	return results, err
}

// partsOf returns nils unless paper has been added.
func partsOf(proved *observing.Result) (online, paper *Tally) {
	if proved.Paper == nil {
		return nil, nil
	}
	return new(tally(proved.Job.GetFinal().GetTurnout().GetBallots(), proved.Paper.Online)), new(tally(proved.Paper.Ballots, proved.Paper.Questions))
}
