package records

import (
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/outcome"
)

// An Outcome is a complete job's counts, as people read them.
type Outcome struct {
	// Questions are everyone's results.
	Questions []outcome.Question
	// Groups has one entry for each of the job's groups, if it has any.
	Groups []GroupOutcome
}

// A GroupOutcome is the results of one group of voters.
type GroupOutcome struct {
	Name    string
	Ballots uint32
	Weight  uint64
	// Withheld says that the group's counts were never decrypted. Questions is then nil.
	Withheld  bool
	Questions []outcome.Question
}

// ReadOutcome reads the counts of a complete job. It does not check them.
func ReadOutcome(job *api.Job, counts []uint64) (o Outcome, err error) {
	names, questions, turnout := job.Spec().GroupNames(), Questions(job.Spec()), job.GetFinal().GetTurnout()
	size := len(counts) / (1 + len(names))
	if len(counts) != size*(1+len(names)) || len(turnout.GetGroups()) != len(names) || len(turnout.GetGroupWeights()) != len(names) {
		return o, malformed("the result of job %d does not fit its %d groups", job.GetId(), len(names))
	}
	o.Questions, err = outcome.Read(questions, counts[:size], turnout.GetWeight())
	for i := 0; i < len(names) && err == nil; i++ {
		group := GroupOutcome{Name: names[i], Ballots: turnout.Groups[i], Weight: turnout.GroupWeights[i]}
		group.Withheld = slices.Contains(job.GetClosed().GetWithheld(), uint32(i))
		if !group.Withheld {
			group.Questions, err = outcome.Read(questions, counts[(1+i)*size:][:size], group.Weight)
		}
		o.Groups = append(o.Groups, group)
	}
	return o, Refusal(err)
}
