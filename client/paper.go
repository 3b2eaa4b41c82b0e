package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// Paper is the hand count of an [Election] that takes it.
type Paper struct {
	// Voters is the roll's whole list, with the weights and groups of the close.
	Voters []Voter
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
	roll     *organising.VoterRoll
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
	revision := election.RevisionAtClose(s.contests)
	s.roll, err = r.network.organiser.RollAt(ctx, s.Roll, revision)
	return s, err
}

// refusal is nil for a member who may be struck off.
func (s paperSorter) refusal(place uint32) error {
	switch serial := s.PublicNumber(place); {
	case s.online[serial]:
		return api.Refuse(api.Reason_REASON_ALREADY_VOTED, "the member at place %d voted online, so their paper must be set aside", place)
	case place >= s.roll.Size || s.roll.HadLeftBy(s.roll.Revision, serial):
		return api.Refuse(api.Reason_REASON_INELIGIBLE, "place %d had no member at the close, so its paper must be set aside", place)
	}
	return nil
}

// SortPaper is given the places of the members who sent a paper, once every contest has ended and before any paper is opened.
// Those who voted online in any contest, or were no members at the close, are to be set aside. It changes nothing.
func (r *StandingRoll) SortPaper(ctx context.Context, number uint64, senders []uint32) (struckOff, setAside []uint32, err error) {
	s, err := r.paperSorter(ctx, number)
	if err != nil {
		return nil, nil, err
	}
	isSeen := map[uint32]bool{}
	for _, place := range senders {
		if isSeen[place] {
			return nil, nil, fmt.Errorf("place %d is there twice, and only one of its papers may count", place)
		}
		if isSeen[place] = true; s.refusal(place) == nil {
			struckOff = append(struckOff, place)
		} else {
			setAside = append(setAside, place)
		}
	}
	return struckOff, setAside, nil
}

// SignPaper returns the file for [Network.ResultsWithPaper] and for audits. The network is not told, so publish it with the result.
// It refuses a member who is to be set aside, and totals that those who are struck off could not have given.
func (r *StandingRoll) SignPaper(ctx context.Context, number uint64, counted Paper) ([]byte, error) {
	s, err := r.paperSorter(ctx, number)
	if err != nil {
		return nil, err
	}
	paper, grouped := new(api.Paper), groupedAs(s.roll, new(api.JobSpec))
	for _, place := range counted.StruckOff {
		if err := s.refusal(place); err != nil {
			return nil, err
		}
		if int(place) >= len(counted.Voters) {
			return nil, fmt.Errorf("the list has no place %d", place)
		}
		voter := counted.Voters[place]
		cell, ok := voter.cell(grouped)
		if !ok {
			return nil, fmt.Errorf("%q is none of the groups %q", voter.Group, grouped.GroupNames())
		}
		paper.StruckOff = append(paper.StruckOff, &api.Paper_Voter{Serial: r.PublicNumber(place), Cell: cell, Weight: voter.weight(grouped)})
	}
	for _, contest := range s.contests {
		count, ok := counted.Counts[contest.Job.Id]
		if !ok {
			return nil, fmt.Errorf("there is no count of %q, which is poll %d", contest.Title, contest.Job.Id)
		}
		part := &api.Paper_Contest{Job: contest.Job.Id, Digest: contest.Job.Requested.Digest, Ballots: count.Papers, Weight: cmp.Or(count.Weight, uint64(count.Papers))}
		for _, totals := range count.Questions {
			part.Questions = append(part.Questions, &api.Paper_Totals{Options: totals.Options, Blank: totals.Blank})
		}
		paper.Contests = append(paper.Contests, part)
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
