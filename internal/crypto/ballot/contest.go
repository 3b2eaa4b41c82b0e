package ballot

import (
	"fmt"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

// maxContestSize keeps a hostile contest from costing memory before the job's
// admission, whose limits are tighter, can refuse it.
const maxContestSize = 256

// A Contest is a question as people see it. The proofs know one form only,
// "pick Min to Max of these options", and every contest is put in that form.
type Contest struct {
	Options int
	// Min and Max bound the number of picks. They are zero in a scored contest.
	Min, Max int
	// TopScore, if not zero, makes the voter score every option from 0 to TopScore.
	// That takes a counter for each option and value, which lets the result give medians.
	TopScore int
}

// An Answer is a voter's reply to one contest: the picked options, numbered
// from 0, or in a scored contest one score for each option.
type Answer []int

// Scored reports whether the contest asks for scores rather than picks.
func (c Contest) Scored() bool { return c.TopScore != 0 }

// Counters is how many of the job's counters the contest takes.
func (c Contest) Counters() int { return c.Options * (c.TopScore + 1) }

func (c Contest) check() error {
	switch {
	case c.Options < 1 || c.Options > maxContestSize:
		return fmt.Errorf("has %d options, and may have 1 to %d", c.Options, maxContestSize)
	case c.TopScore < 0 || c.TopScore >= maxContestSize:
		return fmt.Errorf("has a top score of %d, and may have 1 to %d", c.TopScore, maxContestSize-1)
	case c.Scored() && (c.Min != 0 || c.Max != 0):
		return fmt.Errorf("asks for both scores and %d to %d picks", c.Min, c.Max)
	case !c.Scored() && (c.Min < 0 || c.Min > c.Max || c.Max < 1 || c.Max > c.Options):
		return fmt.Errorf("cannot take %d to %d picks of %d options", c.Min, c.Max, c.Options)
	}
	return nil
}

// countersOf checks the contests and adds up their counters.
func countersOf(contests []Contest) (int, error) {
	if len(contests) < 1 || len(contests) > maxContestSize {
		return 0, fmt.Errorf("%w: a poll has 1 to %d questions, not %d", ErrInvalidContest, maxContestSize, len(contests))
	}
	counters := 0
	for i, c := range contests {
		if err := c.check(); err != nil {
			return 0, fmt.Errorf("%w: question %d %v", ErrInvalidContest, i+1, err)
		}
		counters += c.Counters()
	}
	return counters, nil
}

// Questions puts contests in the form that [bfv.NewParams] takes. Each option
// of a scored contest becomes a single choice among the scores.
func Questions(contests []Contest) ([]bfv.Question, error) {
	if _, err := countersOf(contests); err != nil {
		return nil, err
	}
	var questions []bfv.Question
	for _, c := range contests {
		if !c.Scored() {
			questions = append(questions, bfv.Question{Options: c.Options, Min: c.Min, Max: c.Max})
			continue
		}
		for range c.Options {
			questions = append(questions, bfv.Question{Options: c.TopScore + 1, Min: 1, Max: 1})
		}
	}
	return questions, nil
}

// Encode turns one answer for each contest into a vote.
func Encode(contests []Contest, answers []Answer) (bfv.Vote, error) {
	counters, err := countersOf(contests)
	if err != nil {
		return nil, err
	}
	if len(answers) != len(contests) {
		return nil, fmt.Errorf("%w: %d answers to %d questions", ErrInvalidAnswer, len(answers), len(contests))
	}
	vote := make(bfv.Vote, counters)
	rest := vote
	for i, c := range contests {
		mark := c.markPicks
		if c.Scored() {
			mark = c.markScores
		}
		if err := mark(rest, answers[i]); err != nil {
			return nil, fmt.Errorf("%w: question %d %v", ErrInvalidAnswer, i+1, err)
		}
		rest = rest[c.Counters():]
	}
	return vote, nil
}

func (c Contest) markPicks(vote bfv.Vote, picks Answer) error {
	if len(picks) < c.Min || len(picks) > c.Max {
		return fmt.Errorf("takes %d to %d picks, not %d", c.Min, c.Max, len(picks))
	}
	for _, option := range picks {
		if option < 0 || option >= c.Options {
			return fmt.Errorf("has only %d options", c.Options)
		}
		if vote[option] == 1 {
			return fmt.Errorf("takes each of its %d options at most once", c.Options)
		}
		vote[option] = 1
	}
	return nil
}

func (c Contest) markScores(vote bfv.Vote, scores Answer) error {
	if len(scores) != c.Options {
		return fmt.Errorf("takes %d scores, not %d", c.Options, len(scores))
	}
	for option, score := range scores {
		if score < 0 || score > c.TopScore {
			return fmt.Errorf("takes scores from 0 to %d", c.TopScore)
		}
		vote[option*(c.TopScore+1)+score] = 1
	}
	return nil
}

// Decode is the inverse of [Encode] for a legal vote. Picks come in increasing order.
func Decode(contests []Contest, vote bfv.Vote) ([]Answer, error) {
	parts, err := splitCounters(contests, vote)
	if err != nil {
		return nil, err
	}
	answers := make([]Answer, len(contests))
	for i, c := range contests {
		answers[i] = Answer{}
		for counter, picked := range parts[i] {
			switch {
			case picked == 0:
			case c.Scored():
				answers[i] = append(answers[i], counter%(c.TopScore+1))
			default:
				answers[i] = append(answers[i], counter)
			}
		}
	}
	return answers, nil
}

// splitCounters gives each contest its part of a vote or a tally.
func splitCounters(contests []Contest, values []uint64) ([][]uint64, error) {
	counters, err := countersOf(contests)
	if err != nil {
		return nil, err
	}
	if len(values) != counters {
		return nil, fmt.Errorf("%w: %d values for %d counters", ErrMalformed, len(values), counters)
	}
	parts := make([][]uint64, len(contests))
	for i, c := range contests {
		parts[i], values = values[:c.Counters()], values[c.Counters():]
	}
	return parts, nil
}
