package ballot

import (
	"math"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

func single(options int, allowBlank bool) Contest {
	if allowBlank {
		return approval(options, 0, 1)
	}
	return approval(options, 1, 1)
}

func approval(options, least, most int) Contest {
	return Contest{Options: options, Min: least, Max: most}
}

func score(options, top int) Contest { return Contest{Options: options, TopScore: top} }

func TestContestsTakeTheOneForm(t *testing.T) {
	want := []bfv.Question{
		{Options: 3, Min: 0, Max: 1},
		{Options: 4, Min: 1, Max: 2},
		{Options: 4, Min: 1, Max: 1},
		{Options: 4, Min: 1, Max: 1},
	}
	if diff := cmp.Diff(want, must(Questions(testContests))); diff != "" {
		t.Errorf("questions (-want +got):\n%s", diff)
	}
	if diff := cmp.Diff(testVote, must(Encode(testContests, testAnswers))); diff != "" {
		t.Errorf("vote (-want +got):\n%s", diff)
	}
	if diff := cmp.Diff(testAnswers, must(Decode(testContests, testVote))); diff != "" {
		t.Errorf("answers (-want +got):\n%s", diff)
	}
}

func TestInvalidContests(t *testing.T) {
	for name, contests := range map[string][]Contest{
		"none":              nil,
		"no options":        {single(0, false)},
		"endless options":   {score(math.MaxInt, 1)},
		"no picks":          {approval(3, 0, 0)},
		"negative min":      {approval(3, -1, 2)},
		"min above max":     {approval(3, 2, 1)},
		"max above options": {single(2, false), approval(3, 0, 4)},
		"negative score":    {score(3, -1)},
		"endless score":     {score(3, math.MaxInt)},
		"scores and picks":  {{Options: 3, Max: 1, TopScore: 5}},
	} {
		_, err := Questions(contests)
		wantError(t, name, err, ErrInvalidContest)
	}
}

func TestInvalidAnswers(t *testing.T) {
	for name, answers := range map[string][]Answer{
		"a question left out": {{2}, {0}},
		"two of one":          {{0, 1}, {0}, {0, 0}},
		"too few picks":       {{2}, {}, {0, 0}},
		"one option twice":    {{2}, {1, 1}, {0, 0}},
		"no such option":      {{3}, {1}, {0, 0}},
		"a negative option":   {{2}, {-1}, {0, 0}},
		"a score left out":    {{2}, {0}, {0}},
		"a score too high":    {{2}, {0}, {4, 0}},
		"a negative score":    {{2}, {0}, {0, -1}},
	} {
		_, err := Encode(testContests, answers)
		wantError(t, name, err, ErrInvalidAnswer)
	}
	_, err := Encode([]Contest{single(2, false)}, []Answer{{}})
	wantError(t, "a blank where none is allowed", err, ErrInvalidAnswer)
}

func TestScoreStatistics(t *testing.T) {
	for _, want := range []Scores{
		{Counts: []uint64{0, 0, 0, 0}},
		{Counts: []uint64{0, 0, 0, 1}, Mean: 3, Median: 3},
		{Counts: []uint64{1, 0, 0, 1}, Mean: 1.5, Median: 1.5},
		{Counts: []uint64{3, 0, 0, 2}, Mean: 1.2, Median: 0},
		{Counts: []uint64{1, 0, 2, 1}, Mean: 1.75, Median: 2},
	} {
		results := must(Results([]Contest{score(1, 3)}, want.Counts, sum(want.Counts)))
		if diff := cmp.Diff([]Scores{want}, results[0].Scores); diff != "" {
			t.Errorf("(-want +got):\n%s", diff)
		}
	}
	_, err := Results(testContests, make([]uint64, 3), 0)
	wantError(t, "another job's tally", err, ErrMalformed)
}

func TestPollFromAnswersToResults(t *testing.T) {
	e := toyElection()
	batch, total, err := e.NewBatch([]*Ballot{
		e.verified(0, 1, []Answer{{2}, {0, 3}, {3, 1}}),
		e.verified(5, 2, []Answer{{}, {3}, {0, 1}}),
		e.verified(99, 5, []Answer{{0}, {1, 0}, {2, 0}}),
	})
	if err != nil {
		t.Fatal(err)
	}
	var shares []bfv.MemberValue
	for _, member := range []int{5, 1, 4} {
		shares = append(shares, bfv.MemberValue{Member: member, Value: e.share(member, total).Value})
	}
	got := must(Results(testContests, must(e.Job.Params().Tally(total.C0(), shares)), batch.Weight()))
	want := []Result{
		{Totals: []uint64{5, 0, 1}, Blank: 2},
		{Totals: []uint64{6, 5, 0, 3}},
		{Totals: []uint64{13, 3}, Scores: []Scores{
			{Counts: []uint64{2, 0, 5, 1}, Mean: 13.0 / 8, Median: 2},
			{Counts: []uint64{5, 3, 0, 0}, Mean: 3.0 / 8, Median: 0},
		}},
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Errorf("(-want +got):\n%s", diff)
	}
}
