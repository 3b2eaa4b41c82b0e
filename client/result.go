package client

import (
	"context"

	inner "github.com/quorumglass/quorumglass/internal/net/client"
)

// A Result is in the network's signed log, and is proved to be the decryption of the total there.
type Result struct {
	Tally
	// Groups leaves out those that were withheld for having too few ballots.
	Groups map[string]Tally
	// Trusted says what only an audit would check, and ShutOut gives any signs
	// that voters who came in time were not counted. Show both with the figures.
	Trusted, ShutOut []string
}

// A Tally is everyone's, or a group's.
type Tally struct {
	Ballots   uint32
	Questions []Outcome
}

// An Outcome has an entry for each option in each list that its kind of question gives.
type Outcome struct {
	// Totals are weighted votes, points, sums or Borda scores.
	Totals []int64
	Means  []float64
	// Places count from 1.
	Places []int
}

// Result waits for a poll to end. If it ends with no result, the error says why.
func (n *Network) Result(ctx context.Context, number uint64) (*Result, error) {
	observer := n.client().NewObserver()
	defer observer.Close()
	proved, err := observer.Await(ctx, number)
	if err != nil {
		return nil, err
	}
	result := &Result{
		Tally:  tally(proved.Job.GetFinal().GetTurnout().GetBallots(), proved.Questions),
		Groups: map[string]Tally{}, Trusted: proved.Trusted, ShutOut: proved.ShutOut.Sentences(),
	}
	for _, group := range proved.Groups {
		if !group.Withheld {
			result.Groups[group.Name] = tally(group.Ballots, group.Questions)
		}
	}
	return result, nil
}

func tally(ballots uint32, questions []inner.QuestionResult) Tally {
	t := Tally{Ballots: ballots}
	for _, q := range questions {
		outcome := Outcome{Totals: q.Totals, Places: q.Places}
		for _, values := range q.Values {
			outcome.Means = append(outcome.Means, values.Mean)
		}
		t.Questions = append(t.Questions, outcome)
	}
	return t
}
