package plan

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// An Election is several polls of one standing roll, which voters see as one ballot.
type Election struct {
	Title, Description string
	Contests           []Contest
	// LeavesOut says that the groups which no contest names are meant to have none, even if they look like slips. It changes no request.
	LeavesOut bool `json:"-"`
}

// A ContestError says which contest is at fault.
type ContestError struct {
	Contest *Contest
	Err     error
}

func (e ContestError) Error() string {
	text := fmt.Sprintf("%q: %v", e.Contest.Poll.Title, e.Err)
	if e.Contest.Poll.Title == "" {
		text = e.Err.Error()
	}
	if e.Contest.Line == 0 {
		return text
	}
	return fmt.Sprintf("line %d: %s", e.Contest.Line, text)
}

func (e ContestError) Unwrap() error { return e.Err }

// Columns returns those by which the roll must be divided, each with the first contest that names it.
func (e *Election) Columns() (columns []string, namedBy []*Contest) {
	for i, c := range e.Contests {
		for _, column := range slices.Concat(c.GroupColumns, slices.Sorted(maps.Keys(c.For))) {
			if column != roll.None && indexOfColumn(columns, column) < 0 {
				columns, namedBy = append(columns, column), append(namedBy, &e.Contests[i])
			}
		}
	}
	return columns, namedBy
}

func indexOfColumn(columns []string, name string) int {
	return slices.IndexFunc(columns, func(column string) bool { return strings.EqualFold(organising.AsSeen(column), organising.AsSeen(name)) })
}

// Draft returns the contests' requests, with their times counted from now. Columns has the heading of each of the roll's breakdowns, if that is known.
func (e *Election) Draft(whole Electorate, columns []string, now time.Time) (*election.Draft, error) {
	d := &election.Draft{Title: unfolded(e.Title), Description: strings.TrimSpace(e.Description)}
	switch {
	case d.Title == "":
		return nil, errors.New("the election needs a title")
	case len(e.Contests) == 0:
		return nil, errors.New("the election needs a list of contests")
	}
	if len(columns) != len(whole.Roll.Breakdowns) {
		columns = nil
		for _, breakdown := range whole.Roll.Breakdowns {
			columns = append(columns, breakdown.Name)
		}
	}
	titles := map[string]bool{}
	for i, c := range e.Contests {
		r, err := c.request(whole, columns, now, &api.Election{Title: d.Title, Description: d.Description})
		if title := organising.AsSeen(r.Spec.GetTitle()); err == nil && (title == "" || titles[title]) {
			err = errors.New("each contest needs a title of its own")
		}
		if err != nil {
			return nil, ContestError{&e.Contests[i], err}
		}
		r.Crowds = whole.Crowds
		d.Requests, titles[organising.AsSeen(r.Spec.Title)] = append(d.Requests, r), true
	}
	for _, group := range leftOut(d.Requests, whole, columns) {
		d.LeftOut = append(d.LeftOut, group.String())
		if doubt := group.doubt(); doubt != "" && !e.LeavesOut {
			d.Slips = append(d.Slips, doubt)
		}
	}
	return d, nil
}

func (c Contest) request(whole Electorate, columns []string, now time.Time, in *api.Election) (r election.Request, err error) {
	p, breakdowns := c.Poll, whole.Roll.Breakdowns
	p.Spare, p.Unweighted, p.now, p.Paper = c.Spare, c.WeightColumn == roll.None, now, false
	if c.WeightColumn != "" && !p.Unweighted {
		return r, errors.New("a contest takes its weights from the roll, so its weight-column can only be none")
	}
	limits, err := c.limits(breakdowns, columns)
	if err != nil {
		return r, err
	}
	used, err := c.shownBy(breakdowns, columns, limits)
	if err != nil {
		return r, err
	}
	own := whole
	if own.Crowds = roll.Admitted(whole.Crowds, &api.JobSpec{Breakdowns: breakdowns, Electorate: &api.Electorate{Limits: limits}}); len(own.Crowds) == 0 {
		return r, errors.New("nobody on the roll may vote in it")
	}
	if r.Spec, err = p.specOn(own, used); err != nil {
		return r, err
	}
	r.Spec.Paper = c.Poll.Paper
	if r.Voters, r.Details = own.Crowds.Size(), p.detailsIn(r.Spec, in); limits != nil {
		r.Spec.Electorate = &api.Electorate{Limits: limits, Size: r.Voters.Voters}
	}
	return r, p.CheckWeightsOn(own)
}

func breakdownOf(column string, columns []string) (int, error) {
	at := indexOfColumn(columns, column)
	if at < 0 {
		return 0, fmt.Errorf("the roll is not divided by %q, but by: %s", column, cmp.Or(strings.Join(columns, ", "), "nothing"))
	}
	return at, nil
}

func (c Contest) limits(breakdowns []*api.Breakdown, columns []string) ([]*api.Electorate_Limit, error) {
	admitted := map[string][]string{}
	for _, column := range slices.Sorted(maps.Keys(c.For)) {
		at, err := breakdownOf(column, columns)
		if err != nil {
			return nil, err
		}
		breakdown := breakdowns[at]
		if len(c.For[column]) == 0 || admitted[breakdown.Name] != nil {
			return nil, fmt.Errorf("for: needs one list of the groups of %q", column)
		}
		for _, group := range c.For[column] {
			index, ok := roll.Voter{Group: group}.GroupIn(breakdown.Groups)
			if !ok {
				return nil, fmt.Errorf("no member's %s is %q; the roll has: %s", column, group, strings.Join(breakdown.Groups, ", "))
			}
			admitted[breakdown.Name] = append(admitted[breakdown.Name], breakdown.Groups[index])
		}
	}
	return organising.Limits(breakdowns, admitted)
}

// shownBy returns the breakdowns by which it gives results: those that were asked for, and that divide its own voters. A transferable vote has none.
func (c Contest) shownBy(breakdowns []*api.Breakdown, columns []string, limits []*api.Electorate_Limit) (used []uint32, _ error) {
	if slices.ContainsFunc(c.Poll.Questions, func(q Question) bool { return q.kind() == "stv" }) {
		return nil, nil
	}
	for _, column := range c.GroupColumns {
		if column == roll.None {
			continue
		}
		at, err := breakdownOf(column, columns)
		if err != nil {
			return nil, err
		}
		isOneGroup := func(limit *api.Electorate_Limit) bool { return int(limit.Breakdown) == at && len(limit.Groups) == 1 }
		if len(breakdowns[at].Groups) > 1 && !slices.ContainsFunc(limits, isOneGroup) && !slices.Contains(used, uint32(at)) {
			used = append(used, uint32(at))
		}
	}
	return used, nil
}

// CheckGroups refuses a roll that has more groups than the ledger takes, in words that name its columns.
func CheckGroups(breakdowns []*api.Breakdown, columns []string) error {
	err := records.Breakdowns(breakdowns).Check()
	if err == nil || len(columns) != len(breakdowns) {
		return err
	}
	var sizes []string
	for i, breakdown := range breakdowns {
		sizes = append(sizes, fmt.Sprintf("%s has %d", columns[i], len(breakdown.Groups)))
	}
	return fmt.Errorf("%w: %s", err, strings.Join(sizes, ", "))
}

// DescribeElectorate says who may vote in a poll of a standing roll.
func DescribeElectorate(spec *api.JobSpec) string {
	var limits []string
	for _, limit := range spec.GetElectorate().GetLimits() {
		breakdown := spec.Breakdowns[limit.Breakdown]
		var groups []string
		for _, group := range limit.Groups {
			groups = append(groups, breakdown.Groups[group])
		}
		limits = append(limits, breakdown.Name+": "+strings.Join(groups, " or "))
	}
	return display.Plain(cmp.Or(strings.Join(limits, ", and "), "all members"))
}
