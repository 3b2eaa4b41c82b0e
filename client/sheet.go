package client

import (
	"context"
	"fmt"
	"sync"

	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Sheet is one member's ballot in an election. It names its polls, so however often it is cast, no answer lands in another.
type Sheet struct {
	Title, Description string
	// Contests are those that the member may vote in, in the ballot's order. One that was cancelled is left out.
	Contests []Status
	// Code is as in a [Ballot], and serves all the contests.
	Code string

	network *Network
	link    string
	sheet   *voting.Sheet
	// counted has the receipts so far, by their contest and answers.
	counted sync.Map
}

// Sheet returns a link's ballot in the election that has a poll of this number. Zero means the one election that is open
// on its roll, and is refused if any other poll is that admits the link. It needs no ledger, so while that is out, the
// refusal may come only from [Sheet.Cast], and then no answer has been sent.
// To vote in one contest alone, name it to [Network.Cast].
func (n *Network) Sheet(ctx context.Context, link string, number uint64) (*Sheet, error) {
	pass, err := passOf(link)
	if err != nil {
		return nil, err
	}
	s := &Sheet{network: n, link: link}
	if number == 0 {
		s.sheet, err = n.voter.SheetFor(ctx, pass, nil)
	} else {
		s.sheet, err = n.voter.SheetIn(ctx, pass, number)
	}
	if err != nil {
		return nil, err
	}
	s.Title, s.Description, s.Contests = s.sheet.Election.Title, s.sheet.Election.Description, statusesOfContests(s.sheet.Contests)
	return s, nil
}

// Cast takes an answer for each question of each contest, as [Network.Vote] does, and casts the contests side by side.
// If any answer is not valid, it casts none. Answers for the cancelled contests may all be given too, in their places, and are passed over.
//
// With a [*PartialError], the contests that have a receipt are counted. Call again with the same answers: it sends only the others.
func (s *Sheet) Cast(ctx context.Context, answers ...[]int) (receipts [][]byte, err error) {
	byContest, err := voting.Split(s.sheet, answers)
	if err != nil {
		return nil, err
	}
	for i, contest := range s.sheet.Contests {
		for j, q := range records.Questions(contest.Job.Spec()) {
			if err := q.CheckAnswer(byContest[i][j]); err != nil {
				return nil, fmt.Errorf("%q, question %d: %w", contest.Title, j+1, err)
			}
		}
	}
	receipts = make([][]byte, len(byContest))
	return receipts, election.Each(ctx, s.sheet.Contests, len(receipts), func(ctx context.Context, i int, contest election.Contest) (err error) {
		key := fmt.Sprint(i, byContest[i])
		if earlier, isCounted := s.counted.Load(key); isCounted {
			receipts[i] = earlier.([]byte)
			return nil
		}
		ballot := Ballot{Link: s.link, Poll: contest.Job.Id, Answers: byContest[i], Code: s.Code}
		if receipts[i], err = s.network.send(ctx, order{Ballot: ballot, confirm: s.network.voter.SheetConfirmation(s.sheet)}); err == nil {
			s.counted.Store(key, receipts[i])
		}
		return err
	})
}
