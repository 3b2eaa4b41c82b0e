package election

import (
	"cmp"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A paper counts in a contest just as an online ballot would have at that contest's close. The closes can differ, and
// members can join, leave, move or be given another weight between them.

// A Standing is what a member was at one close. One with no weight was no member.
type Standing struct {
	Cell   uint32 `json:"cell,omitempty"`
	Weight uint64 `json:"weight,omitempty"`
}

// A Sender is a member who sent a paper.
type Sender struct {
	Serial uint32
	// Standing is theirs at every close but those in AtClose, which is by poll.
	Standing
	AtClose map[uint64]Standing
}

// NewSender is given what a member was at the close of each of some contests.
// Their Standing is that in the first which admits them, or else the last that they had as a member.
func NewSender(serial uint32, contests []Contest, standings []Standing) Sender {
	s := Sender{Serial: serial}
	for i, standing := range standings {
		if standing.Weight > 0 {
			s.Standing = standing
		}
		if contests[i].admits(standing) {
			break
		}
	}
	for i, standing := range standings {
		if standing.Weight == 0 {
			standing.Cell = 0
		}
		if standing != s.Standing {
			if s.AtClose == nil {
				s.AtClose = map[uint64]Standing{}
			}
			s.AtClose[contests[i].Job.Id] = standing
		}
	}
	return s
}

func (c Contest) admits(s Standing) bool {
	return s.Weight > 0 && records.InElectorate(c.Job.Spec(), s.Cell)
}

// In returns what they were at a contest's close.
func (s Sender) In(c Contest) Standing {
	if standing, differs := s.AtClose[c.Job.Id]; differs {
		return standing
	}
	return s.Standing
}

// CountsIn returns the contests in which their paper counts. It is whole if those are all that were ever on their ballot, and all
// go by one weight. Only then can it be opened with the others, and counted as it is.
func (s Sender) CountsIn(contests []Contest) (in []Contest, isWhole bool) {
	isWhole = true
	for _, contest := range contests {
		if standing := s.In(contest); contest.admits(standing) {
			in, isWhole = append(in, contest), isWhole && (standing.Weight == s.Weight || contest.Job.Spec().GetUnweighted())
			continue
		}
		isWhole = isWhole && !contest.admits(s.Standing)
		for _, standing := range s.AtClose {
			isWhole = isWhole && !contest.admits(standing)
		}
	}
	return in, isWhole
}

// Strike makes these the members whom a return strikes off, in each of the parts that it has.
func Strike(paper *api.Paper, senders []Sender) {
	paper.StruckOff = nil
	for _, part := range paper.Contests {
		part.AtClose = nil
	}
	for _, s := range slices.SortedFunc(slices.Values(senders), func(a, b Sender) int { return cmp.Compare(a.Serial, b.Serial) }) {
		paper.StruckOff = append(paper.StruckOff, &api.Paper_Voter{Serial: s.Serial, Cell: s.Cell, Weight: s.Weight})
		for poll, standing := range s.AtClose {
			if part := records.PaperOf(paper, poll); part != nil {
				part.AtClose = append(part.AtClose, &api.Paper_Voter{Serial: s.Serial, Cell: standing.Cell, Weight: standing.Weight})
			}
		}
	}
}

// NewPaper returns a return that strikes some members off, and has an empty part for each contest, in their order.
func NewPaper(contests []Contest, senders []Sender) *api.Paper {
	paper := new(api.Paper)
	for _, contest := range contests {
		paper.Contests = append(paper.Contests, &api.Paper_Contest{Job: contest.Job.Id, Digest: contest.Job.Requested.Digest})
	}
	Strike(paper, senders)
	return paper
}
