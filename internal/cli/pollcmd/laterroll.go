package pollcmd

import (
	"errors"
	"slices"

	"github.com/spf13/pflag"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// follow has the file read as the first of a register's roll was, but for what the flags say.
func (r *rollSource) follow(register *organiser.Register, spec *api.JobSpec) (err error) {
	r.first, err = register.Columns()
	r.earlier = register.Earlier(r.first)
	r.GroupsAsWritten = r.GroupsAsWritten || roll.KeepsSpellings(spec)
	if !r.roundsAnew {
		r.RoundWeights = r.first.RoundWeights
	}
	return err
}

// isOtherFirstRoll is also true of the right file, if version 4.0 read it otherwise. Only the network's digest tells which did.
func isOtherFirstRoll(err error) bool {
	refusal, _ := errors.AsType[rollchange.Error](err)
	return refusal.Obstacle == rollchange.OtherFirstRoll
}

// readLater reads a file of members for a standing roll that exists. It refuses to weigh or group them otherwise
// than the others only because of what its columns are called.
func (r *rollSource) readLater(register standingRegister, flags *pflag.FlagSet) (rollView, error) {
	r.roundsAnew = flags.Changed("round-weights")
	if err := r.follow(register.Register, register.spec); err != nil {
		return rollView{}, err
	}
	list, err := r.readWhole(longFile)
	if err != nil {
		return list, err
	}
	isWeighted, err := register.IsWeighted()
	switch {
	case err != nil:
		return list, err
	case !isWeighted && list.isWeighted() && r.WeightColumn == "" && r.first.Weight == "":
		return list, command.WithHint(command.Usagef("each of roll %s's members has weight 1, and %s gives others", register.ID, list.File),
			"give --weight-column none for a weight of 1, or --weight-column %d for those in the file", list.Columns.Weight)
	}
	if err := r.checkGrouped(list, register.spec); err != nil {
		return list, err
	}
	err = list.conform(roll.Form{Breakdowns: roll.FormOf(register.spec).Breakdowns, Decimals: register.Decimals()})
	return list, err
}

// checkGrouped refuses a file with no column of groups, all of whose voters would be counted under no group.
func (r *rollSource) checkGrouped(list rollView, spec *api.JobSpec) error {
	isDivided := len(spec.GetGroups()) > 0 || plan.Dividing(spec.GetBreakdowns()) != nil
	if _, _, takesBlanks := (roll.Voter{}).In(spec); !isDivided || !takesBlanks || list.Columns.Group != 0 || len(r.GroupColumns) > 0 {
		return nil
	}
	return command.WithHint(command.Usagef("the roll has groups, and %s gives none", list.File),
		"name its column with --group-column, or give --group-column none if these voters are in no group")
}

func (v rollView) isWeighted() bool {
	return slices.ContainsFunc(v.Roll, func(voter roll.Voter) bool { return voter.Weight != v.Decimals.One() })
}
