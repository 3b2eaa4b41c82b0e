package observing

import (
	"context"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// TrustedPaper is in the Trusted of a result that has paper.
const TrustedPaper = "that the paper ballots gave these totals, which is the registrar's signed word"

// A Paper has the two parts of a result to which paper has been added.
type Paper struct {
	// StruckOff is how many of the poll's voters were, and Ballots how many of their papers counted.
	StruckOff, Ballots uint32
	Weight             uint64
	// Questions are the paper's, and Online those of the other ballots.
	Questions, Online []QuestionResult
	// Blanks has the weight of the papers that left each question blank. Online ballots do not show that for every question.
	Blanks []uint64
}

// WithPaper returns a result whose Questions and Decisions are of both kinds of ballot. Its Counts and Groups are still
// of the online ones. It is for the caller to hold the return against the poll's rows.
func (r *Result) WithPaper(ctx context.Context, paper *api.Paper) (*Result, error) {
	part, err := records.CheckPaper(r.Job, paper, func(uint32) bool { return false })
	if err != nil {
		return nil, err
	}
	whole := *r
	whole.Paper = &Paper{Ballots: part.Ballots, Weight: part.Weight, Online: r.Questions}
	whole.Paper.StruckOff, _ = records.StruckOffIn(r.Job, paper)
	for _, totals := range part.Questions {
		whole.Paper.Blanks = append(whole.Paper.Blanks, totals.GetBlank())
	}
	whole.Trusted = append(slices.Clip(r.Trusted), TrustedPaper)
	if whole.Paper.Questions, err = records.ReadPaper(r.Job.Spec(), part); err != nil {
		return nil, err
	}
	whole.Questions, whole.Decisions, err = records.DecideWithPaper(ctx, r.Job, records.Opened{Counts: r.Counts}, part)
	return &whole, err
}

// IsOnlineOnly reports whether its poll takes paper, and none has been added. It then decides nothing.
func (r *Result) IsOnlineOnly() bool { return r.Job.Spec().GetPaper() && r.Paper == nil }

// Turnout returns the number and the weight of the ballots that its Questions are of.
func (r *Result) Turnout() (ballots uint32, weight uint64) {
	online := r.Job.GetFinal().GetTurnout()
	if r.Paper == nil {
		return online.GetBallots(), online.GetWeight()
	}
	return online.GetBallots() + r.Paper.Ballots, online.GetWeight() + r.Paper.Weight
}

// QuorumMet goes by that weight.
func (r *Result) QuorumMet() bool {
	_, weight := r.Turnout()
	return weight >= r.Job.Spec().GetQuorum()
}
