package records

import (
	"context"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/outcome"
)

// An Outcome is a complete job's counts, as people read them.
type Outcome struct {
	// Questions are everyone's results.
	Questions []outcome.Question
	// Decisions has what each question decides.
	Decisions []Decision
	// Groups has one entry for each of the job's groups, if it has any.
	Groups []GroupOutcome
}

// A GroupName has a Breakdown only if the roll has several.
type GroupName struct{ Breakdown, Name string }

// GroupNames is [api.JobSpec.GroupNames], with the breakdown of each.
func GroupNames(spec *api.JobSpec) (names []GroupName) {
	if len(spec.GetBreakdowns()) < 2 {
		for _, name := range spec.GroupNames() {
			names = append(names, GroupName{Name: name})
		}
		return names
	}
	for _, used := range spec.UsedBreakdowns {
		for _, name := range spec.Breakdowns[used].GetGroups() {
			names = append(names, GroupName{spec.Breakdowns[used].Name, name})
		}
	}
	return names
}

// A GroupOutcome is the results of one group of voters.
type GroupOutcome struct {
	GroupName
	Ballots uint32
	Weight  uint64
	// Withheld says that the group's counts were never decrypted. Questions is then nil.
	Withheld  bool
	Questions []outcome.Question
}

// ReadOutcome reads what a complete job opened, and says who wins. It checks no proof.
func ReadOutcome(ctx context.Context, job *api.Job, opened Opened) (o Outcome, err error) {
	counts := opened.Counts
	names, questions, turnout := GroupNames(job.Spec()), Questions(job.Spec()), job.GetFinal().GetTurnout()
	size := len(counts) / (1 + len(names))
	if len(counts) != size*(1+len(names)) || len(turnout.GetGroups()) != len(names) || len(turnout.GetGroupWeights()) != len(names) {
		return o, malformed("the result of job %d does not fit its %d groups", job.GetId(), len(names))
	}
	if o.Questions, o.Decisions, err = Decide(ctx, job, opened); err != nil {
		return o, err
	}
	for i := 0; i < len(names) && err == nil; i++ {
		group := GroupOutcome{GroupName: names[i], Ballots: turnout.Groups[i], Weight: turnout.GroupWeights[i]}
		group.Withheld = slices.Contains(job.GetClosed().GetWithheld(), uint32(i))
		if !group.Withheld {
			group.Questions, err = outcome.Read(questions, counts[(1+i)*size:][:size], group.Weight)
		}
		o.Groups = append(o.Groups, group)
	}
	return o, Refusal(err)
}
