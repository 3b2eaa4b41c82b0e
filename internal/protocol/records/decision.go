package records

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/crypto/outcome"
)

// A Decision is what one question decides, by the rules of docs/counting.md.
type Decision struct {
	// Elects says that the question has winners to name: it has seats or funds, or is a ranking.
	Elects bool
	count.Decision
	// Spent is what the winners cost, if the question has funds.
	Spent uint64
	// Carried is nil unless the question is a motion.
	Carried *bool
	// Stages and blank are those of a transferable vote.
	Stages []count.Stage
	blank  uint64
}

// A Declaration is a [Decision] as it is published, with the options' texts.
type Declaration struct {
	// Winners is nil if the question names none, and empty if nobody wins.
	Winners []string `json:"winners,omitzero"`
	// Tied are the options whose fate hangs on a tie. With TooManyTies, they are all that were still undecided.
	Tied        []string `json:"tied,omitempty"`
	TooManyTies bool     `json:"too_many_ties,omitempty"`
	// ByLot says that a tie was broken by lot.
	ByLot bool `json:"by_lot,omitempty"`
	// Carried is nil unless the question is a motion.
	Carried *bool `json:"carried,omitempty"`
	// Spent is what the winners cost, if the question has funds.
	Spent uint64 `json:"spent,omitempty"`
	// A transferable vote has its last Quota, and each option's exact total after each of its Stages.
	Quota  json.Number `json:"quota,omitempty"`
	Stages [][]string  `json:"stages,omitempty"`
}

// Declare names the options.
func (d Decision) Declare(options []string) Declaration {
	declared := Declaration{TooManyTies: d.TooManyTies, ByLot: d.ByLot, Carried: d.Carried, Spent: d.Spent}
	if d.Elects {
		declared.Winners = []string{}
	}
	for _, option := range d.Winners {
		declared.Winners = append(declared.Winners, options[option])
	}
	for _, option := range d.Tied {
		declared.Tied = append(declared.Tied, options[option])
	}
	for _, stage := range d.Stages {
		totals := make([]string, len(stage.Totals))
		for i, total := range stage.Totals {
			totals[i] = total.String()
		}
		declared.Stages, declared.Quota = append(declared.Stages, totals), json.Number(stage.Quota.Short())
	}
	return declared
}

// QuorumMet reports whether a complete job has the weight that it needs to decide anything.
func QuorumMet(job *api.Job) bool {
	return job.GetFinal().GetTurnout().GetWeight() >= job.Spec().GetQuorum()
}

// Decide returns everyone's results from what a complete job opened, and what each question decides by them.
// If the job takes paper, they decide nothing: see [DecideWithPaper].
func Decide(ctx context.Context, job *api.Job, opened Opened) ([]outcome.Question, []Decision, error) {
	everyones := opened.Counts[:len(opened.Counts)/(1+len(job.Spec().GroupNames()))]
	results, decisions, err := decideAll(ctx, job, everyones, opened.Precincts, job.GetFinal().GetTurnout().GetWeight())
	if job.Spec().GetPaper() {
		clear(decisions)
	}
	return results, decisions, err
}

func decideAll(ctx context.Context, job *api.Job, counts []uint64, precincts [][]Preferences, weight uint64) ([]outcome.Question, []Decision, error) {
	results, err := outcome.Read(Questions(job.Spec()), counts, weight)
	if err != nil {
		return nil, nil, Refusal(err)
	}
	var lot count.Lot
	if job.Spec().GetTiesByLot() {
		lot = job.GetDrawn().GetBeacon().GetSignature()
	}
	decisions := make([]Decision, len(results))
	for i, q := range job.Spec().GetQuestions() {
		d, err := decide(ctx, q, results[i], precincts, lot, job.GetSealed().GetCountEdition())
		if err != nil && ctx.Err() != nil {
			return nil, nil, err
		}
		if err != nil {
			return nil, nil, malformed("question %d of job %d cannot be counted: %v", i+1, job.GetId(), err)
		}
		if d.Stages != nil { // it has no counters, so its totals are the first preferences
			for _, votes := range d.Stages[0].Totals {
				results[i].Totals = append(results[i].Totals, votes.Whole())
			}
			results[i].Blank = d.blank
		}
		if weight < job.Spec().GetQuorum() {
			d.annul()
		}
		decisions[i] = d
	}
	return results, decisions, nil
}

// annul leaves the figures, and nobody who wins.
func (d *Decision) annul() {
	d.Decision, d.Spent = count.Decision{}, 0
	if d.Carried != nil {
		*d.Carried = false
	}
	for i := range d.Stages {
		d.Stages[i].Elected = nil
	}
}

func decide(ctx context.Context, q *api.Question, result outcome.Question, precincts [][]Preferences, lot count.Lot, edition uint32) (Decision, error) {
	seats := int(max(q.Seats, 1))
	switch {
	case q.Kind == api.Question_KIND_MOTION:
		return decideMotion(q, result.Totals)
	case q.Kind == api.Question_KIND_STV:
		r, err := Election(q, precincts).CountContext(ctx, CountingRule(q), lot)
		return Decision{Elects: true, Decision: r.Decision, Stages: r.Stages, blank: r.Blank}, err
	case q.Funds > 0:
		return fund(q, result.Totals, lot), nil
	case result.Beats != nil && edition >= 4:
		return Decision{Elects: true, Decision: count.SchulzeSeats(result.Beats, seats, lot)}, nil
	case result.Places != nil:
		return Decision{Elects: true, Decision: count.First(result.Places, seats, lot)}, nil
	case q.Seats > 0:
		return Decision{Elects: true, Decision: count.Most(result.Totals, seats, lot)}, nil
	}
	return Decision{}, nil
}

// Majority returns the share that a motion needs.
func Majority(q *api.Question) (count.Share, error) {
	if q.Majority == nil {
		return count.Share{}, nil
	}
	return count.NewShare(q.Majority.Numerator, q.Majority.Denominator)
}

func decideMotion(q *api.Question, totals []int64) (Decision, error) {
	majority, err := Majority(q)
	// The quorum is the whole poll's, and is applied to every kind alike.
	carried := count.Motion{For: uint64(totals[0]), Against: uint64(totals[1]), Abstain: uint64(totals[2]), Base: q.GetBase().GetWeight()}.Carried(majority, 0)
	return Decision{Carried: &carried}, err
}

func fund(q *api.Question, totals []int64, lot count.Lot) Decision {
	projects := make([]count.Project, len(totals))
	for i, total := range totals {
		projects[i] = count.Project{Total: total, Cost: q.Costs[i]}
	}
	d := Decision{Elects: true, Decision: count.Fund(projects, q.Funds, lot)}
	for _, winner := range d.Winners {
		d.Spent += q.Costs[winner]
	}
	return d
}

// CountingRule returns that of a question by transferable vote.
func CountingRule(q *api.Question) count.Rule {
	if q.GetRule() == api.Question_RULE_MEEK {
		return count.Meek
	}
	return count.Scottish
}

// Election returns the ballots of a question by transferable vote, in order, with like ones as one.
func Election(q *api.Question, precincts [][]Preferences) count.Election {
	e := count.Election{Options: len(q.GetOptions()), Seats: int(max(q.GetSeats(), 1))}
	rankings := slices.Concat(precincts...)
	slices.SortFunc(rankings, slices.Compare)
	for i, ranking := range rankings {
		if i == 0 || !slices.Equal(ranking, rankings[i-1]) {
			e.Ballots = append(e.Ballots, count.Ballot{Ranking: ranking})
		}
		e.Ballots[len(e.Ballots)-1].Weight++
	}
	return e
}
