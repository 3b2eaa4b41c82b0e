// Package disclosure decides which sums of a poll's ballots may be decrypted.
//
// A [Plan] lists them. It follows from a [Policy] and from counts of ballots, which is all
// that the ledger has. Whoever has the sealed rows also gets an [Assignment], which says
// what goes into each sum. docs/disclosure.md is the specification.
package disclosure

import (
	"fmt"
	"iter"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

const planLabel = "quorumglass/v3/plan"

// A Kind says whose ballots a sum has. The plan's digest binds these numbers.
type Kind uint8

const (
	OfEveryone Kind = 0 // decrypts the counters, if the poll has any
	OfGroup    Kind = 1 // decrypts the counters
	OfPrecinct Kind = 2 // decrypts as many of the ranking's powers as it has ballots
)

// A Group is one group of one of the roll's breakdowns. Both count from 0.
type Group struct {
	Breakdown, Index uint32
}

// A Sum is a set of ballots that are added up and decrypted together.
type Sum struct {
	Kind     Kind
	Group    Group  // zero unless OfGroup
	Precinct uint32 // zero unless OfPrecinct
	Ballots  uint32
}

// A Plan is all that may be decrypted of one sealed poll. It never changes.
type Plan struct {
	roll     Breakdowns
	ranked   bool
	sums     []Sum
	withheld []Group
}

// NewPlan returns the plan of a poll in which the given number of voters were counted.
// A changed vote counts once.
//
// cells yields cells of the roll, reduced or not, each with a number of ballots, as maps.All
// does. They may come in any order and may repeat, and must add up to voters. If the poll
// uses no breakdown they are not read. Nil yields none.
func NewPlan(policy Policy, voters uint32, cells iter.Seq2[uint32, uint32]) (*Plan, error) {
	if err := policy.Check(); err != nil {
		return nil, err
	}
	plan := &Plan{roll: slices.Clone(policy.Roll), ranked: policy.Ranked, sums: []Sum{{Kind: OfEveryone, Ballots: voters}}}
	if policy.Ranked {
		plan.sums = append(plan.sums, precincts(voters)...)
	}
	if len(policy.Uses) == 0 {
		return plan, nil
	}
	counts, err := tabulate(policy, voters, cells)
	if err != nil {
		return nil, err
	}
	for i, released := range counts.release(policy.GroupMinimum, policy.CellMinimum) {
		for index, ballots := range released {
			group := Group{Breakdown: policy.Uses[i], Index: uint32(index)}
			if ballots == 0 {
				plan.withheld = append(plan.withheld, group)
			} else {
				plan.sums = append(plan.sums, Sum{Kind: OfGroup, Group: group, Ballots: ballots})
			}
		}
	}
	return plan, nil
}

// tabulate counts ballots by the breakdowns that the poll uses.
func tabulate(policy Policy, voters uint32, cells iter.Seq2[uint32, uint32]) (table, error) {
	if cells == nil {
		cells = func(func(uint32, uint32) bool) {}
	}
	counts := newTable(policy.used())
	var all uint64
	for cell, ballots := range cells {
		if err := policy.Roll.CheckCell(cell); err != nil {
			return table{}, err
		}
		var at uint32
		for _, breakdown := range slices.Backward(policy.Uses) {
			at = at*policy.Roll[breakdown] + policy.Roll.group(cell, breakdown)
		}
		counts.ballots[at] += ballots
		all += uint64(ballots)
	}
	if all != uint64(voters) {
		return table{}, fmt.Errorf("the cells have %d ballots, and %d voters were counted", all, voters)
	}
	return counts, nil
}

// Sums returns the sums in the order of the total: everyone's, and then the precincts or
// the released groups. Groups go by the poll's order of breakdowns, and then by index.
func (p *Plan) Sums() []Sum { return slices.Clone(p.sums) }

// Withheld returns the other groups of the breakdowns that the poll uses, in the same order.
func (p *Plan) Withheld() []Group { return slices.Clone(p.withheld) }

// Digest binds the list of sums. It names neither the poll nor its rows, so whatever
// is signed must bind those beside it.
func (p *Plan) Digest() [32]byte {
	chain := transcript.New(planLabel)
	chain.AbsorbUint(uint64(len(p.sums)))
	for _, sum := range p.sums {
		chain.AbsorbUint(uint64(sum.Kind))
		if sum.Kind == OfGroup {
			chain.AbsorbUint(uint64(sum.Group.Breakdown))
			chain.AbsorbUint(uint64(sum.Group.Index))
		}
		chain.AbsorbUint(uint64(sum.Ballots))
	}
	return chain.Digest()
}
