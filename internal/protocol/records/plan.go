package records

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/disclosure"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// Policy returns what a request fixes about the sums that may be decrypted. The
// groups of version 2 are one breakdown.
func Policy(spec *api.JobSpec) disclosure.Policy {
	if groups := uint32(len(spec.GetGroups())); groups > 0 {
		return disclosure.Policy{Roll: disclosure.Breakdowns{groups}, Uses: []uint32{0}}
	}
	return disclosure.Policy{
		Roll: Breakdowns(spec.GetBreakdowns()), Uses: spec.GetUsedBreakdowns(),
		GroupMinimum: spec.GetGroupMinimum(), CellMinimum: spec.GetCellMinimum(),
		Ranked: slices.ContainsFunc(spec.GetQuestions(), func(q *api.Question) bool { return q.GetKind() == api.Question_KIND_STV }),
	}
}

// A Census counts one poll's rows, in the order in which they were taken. The rules,
// the boxes and the audit each keep one, and so come to the same turnout and plan.
type Census struct {
	spec   *api.JobSpec
	policy disclosure.Policy
	cells  map[uint32]uint32 // voters, by reduced cell
}

// NewCensus takes a spec that [Params] accepts.
func NewCensus(spec *api.JobSpec) *Census {
	return &Census{spec: spec, policy: Policy(spec), cells: make(map[uint32]uint32)}
}

// HasCell reports whether a pass of the poll's roll can name a cell.
func (c *Census) HasCell(cell uint32) bool { return cell < c.policy.Roll.Cells() }

// Weight returns what a row counts for.
func (c *Census) Weight(row *api.Row) uint64 {
	if c.spec.Unweighted {
		return 1
	}
	return row.Weight
}

// Count adds the next row, whose cell must be one of the roll's, to the census and to a turnout.
func (c *Census) Count(turnout *api.Turnout, row *api.Row, afterClose bool) {
	turnout.Rows++
	turnout.RowsDigest = intake.Chain(turnout.RowsDigest, row)
	if row.Turn > 0 {
		return
	}
	c.AddVoter(row.Cell)
	turnout.Ballots++
	turnout.Weight += c.Weight(row)
	if afterClose {
		turnout.AfterClose++
	}
	if len(c.policy.Uses) == 0 {
		return
	}
	if turnout.Groups == nil {
		groups := len(c.spec.GroupNames())
		turnout.Groups, turnout.GroupWeights = make([]uint32, groups), make([]uint64, groups)
	}
	groups, _ := c.policy.Roll.Unpack(row.Cell)
	for _, breakdown := range c.policy.Uses {
		place := c.place(disclosure.Group{Breakdown: breakdown, Index: groups[breakdown]})
		turnout.Groups[place]++
		turnout.GroupWeights[place] += c.Weight(row)
	}
}

// AddVoter is the part of [Census.Count] that a turnout does not keep. It is for one who has that already.
func (c *Census) AddVoter(cell uint32) { c.cells[c.policy.Reduce(cell)]++ }

// place returns a group's index among those of [api.JobSpec.GroupNames].
func (c *Census) place(group disclosure.Group) uint32 {
	place := group.Index
	for _, breakdown := range c.policy.Uses[:slices.Index(c.policy.Uses, group.Breakdown)] {
		place += c.policy.Roll[breakdown]
	}
	return place
}

// Plan returns the sums that may be decrypted of a poll of version 3, and the groups that have none, by rising index.
func (c *Census) Plan() (plan *disclosure.Plan, withheld []uint32, err error) {
	var voters uint32
	for _, count := range c.cells {
		voters += count
	}
	if plan, err = disclosure.NewPlan(c.policy, voters, maps.All(c.cells)); err != nil {
		return nil, nil, Refusal(err)
	}
	for _, group := range plan.Withheld() {
		withheld = append(withheld, c.place(group))
	}
	return plan, withheld, nil
}

// SameBreakdowns reports whether two lists have the same names and groups.
func SameBreakdowns(a, b []*api.Breakdown) bool {
	return slices.EqualFunc(a, b, func(x, y *api.Breakdown) bool { return proto.Equal(x, y) })
}
