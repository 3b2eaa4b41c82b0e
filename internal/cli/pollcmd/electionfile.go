package pollcmd

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// An electionFile has a poll's keys, which hold for each contest that does not have its own.
type electionFile struct {
	pollFlags `yaml:",inline"`
	Contests  []plan.WrittenContest `yaml:"contests"`
	LeavesOut bool                  `yaml:"leave-groups-out"`

	path string
}

// addFlags gives those of a poll, but for its questions and what an election cannot have.
func (f *electionFile) addFlags(flags *pflag.FlagSet) {
	var all, ofQuestions pflag.FlagSet
	f.pollFlags.addFlags(&all)
	addQuestionFlags(&ofQuestions, new(questionFlags))
	all.VisitAll(func(flag *pflag.Flag) {
		if ofQuestions.Lookup(flag.Name) == nil && flag.Name != "voters" && flag.Name != "callback" {
			flags.AddFlag(flag)
		}
	})
	// Lets members vote on paper too. Off, because nobody then wins until the paper is added, and those totals are not proved.
	// Turn it on if some members have no way to vote online (journal/paper.md).
	flags.BoolVar(&f.Paper, "paper", false, `take paper ballots too, which "election paper" adds after the close`)
	// Settles a doubt; there is no gain to measure. Off, because members with a blank or misspelt group would lack their seat's vote.
	// Turn it on when a refusal names groups that rightly have no contest (journal/bugs/misspelt-region-lost-its-seat.md).
	flags.BoolVar(&f.LeavesOut, "leave-groups-out", false, "the groups that no contest names are meant to have none, even if they look blank or misspelt")
}

func (f *electionFile) load(path string, flags *pflag.FlagSet) (*plan.Election, error) {
	f.path = path
	if err := underFlags(flags, func() error { return loadInto(f, &f.pollFlags, path, "election") }); err != nil {
		return nil, err
	}
	if id, err := strconv.ParseUint(f.Roll, 10, 64); err == nil && f.RollID == 0 {
		f.Roll, f.RollID = "", id
	}
	switch {
	case len(f.Questions) > 0:
		return nil, command.Usagef("%s: an election's questions go in its contests", path)
	case f.Voters > 0 || f.Callback != "":
		return nil, command.Usagef("%s: an election takes neither voters: nor callback:", path)
	case (f.Roll == "") == (f.RollID == 0):
		return nil, command.Usagef("%s: an election needs one roll: the name of a file, or the number of a standing roll", path)
	case f.RollID != 0 && (f.RoundWeights > 0 || f.WeightDecimals.Given || (f.WeightColumn != "" && f.WeightColumn != roll.None)):
		return nil, command.Usagef("%s: a standing roll has its weights already; give only weight-column: none, to count each member once", path)
	}
	if err := readPictures(&f.Poll, path); err != nil {
		return nil, err
	}
	shared := plan.Contest{Poll: f.Poll, GroupColumns: f.GroupColumns}
	if f.GivenSpare.Given {
		shared.Spare = &f.GivenSpare.Number
	}
	if f.WeightColumn == roll.None {
		shared.WeightColumn = roll.None
	}
	e := &plan.Election{Title: f.Title, Description: f.Description, LeavesOut: f.LeavesOut}
	for _, written := range f.Contests {
		contest, err := written.In(shared)
		if err != nil {
			return nil, f.explain(err)
		}
		if err := readPictures(&contest.Poll, path); err != nil {
			return nil, err
		}
		e.Contests = append(e.Contests, contest)
	}
	return e, nil
}

// readRoll reads it with each column that a contest names as one of groups.
func (f *electionFile) readRoll(e *plan.Election) (*roll.List, rollView, error) {
	source := f.rollSource
	columns, namedBy := e.Columns()
	if len(columns) > 0 {
		source.GroupColumns = columns
	}
	members, sample, err := source.readList(readAtOnce)
	if problems, ok := errors.AsType[roll.Problems](err); ok {
		for i, column := range columns {
			if strings.Contains(problems[0].What, fmt.Sprintf("no column %q", column)) {
				err = f.explain(plan.ContestError{Contest: namedBy[i], Err: fmt.Errorf("%s has no column %q", f.Roll, column)})
			}
		}
	}
	if err != nil {
		return nil, sample, err
	}
	if err := plan.CheckGroups(members.Groups, sample.read.Groups); err != nil {
		return nil, sample, command.WithHint(command.Usagef("%s: %w", f.Roll, err), "write as one group those that no contest tells apart, or name fewer columns")
	}
	if len(members.Groups) == 1 && len(sample.read.Groups) == 1 { // which is otherwise called only Group
		members.Groups[0].Name = sample.read.Groups[0]
	}
	return members, sample, nil
}

// explain leaves nil as it is.
func (f *electionFile) explain(err error) error {
	if err == nil {
		return nil
	}
	usage := command.Usagef("%s: %w", f.path, err)
	if errors.Is(err, plan.ErrRankedWeights) {
		return command.WithHint(usage, "give that contest weight-column: none, and each of its voters has one vote")
	}
	return usage
}
