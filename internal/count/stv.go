package count

import (
	"context"
	"fmt"
	"math/big"
	"slices"
)

// A Rule is a way to count a single transferable vote.
type Rule string

const (
	// Scottish is the weighted inclusive Gregory method of Scotland's council elections.
	Scottish Rule = "scottish"
	// Meek also passes votes through those who are already elected, and lowers the quota as ballots run out.
	Meek Rule = "meek"
)

// MaxOptions bounds an election's options, since its stages take the square of that.
// It is as many as a poll's question may have.
const MaxOptions = 2048

// An Election fills seats by single transferable vote. With one seat that is instant runoff.
type Election struct {
	Options, Seats int
	// Withdrawn options are passed over on every ballot.
	Withdrawn []int
	Ballots   []Ballot
}

// A Result is an election's count. Its winners are in increasing order.
type Result struct {
	Decision
	// Valid is the weight of the ballots that rank an option that stands, and Blank that of the rest.
	Valid, Blank uint64
	// Stages has at least the first preferences. If any option is tied, it ends before the tie.
	Stages []Stage
}

// A Step is what a stage does.
type Step int

const (
	FirstPreferences Step = iota
	// Surplus passes on what one option has above the quota, by the Scottish rule.
	Surplus
	// Surpluses passes on those of all who are elected, by Meek's.
	Surpluses
	Exclusion
)

// A Stage is one step of a count, and how things stand after it.
type Stage struct {
	Step Step
	// Option is the one whose votes a Surplus or an Exclusion moves.
	Option int
	Totals []Votes
	Quota  Votes
	// Elected are those whom this stage elects, in increasing order.
	Elected []int
}

// Check reports the first thing that keeps the election from being counted.
func (e Election) Check() error {
	if e.Options < 1 || e.Options > MaxOptions {
		return fmt.Errorf("an election has 1 to %d candidates, not %d", MaxOptions, e.Options)
	}
	if e.Seats < 1 || e.Seats > e.Options {
		return fmt.Errorf("%d candidates can fill 1 to %[1]d seats, not %d", e.Options, e.Seats)
	}
	if err := CheckRanking(e.Options, e.Withdrawn); err != nil {
		return fmt.Errorf("withdrawn: %w", err)
	}
	return checkBallots(e.Options, e.Ballots)
}

// Count counts the election. The order of its ballots changes nothing.
func (e Election) Count(rule Rule, lot Lot) (Result, error) {
	return e.CountContext(context.Background(), rule, lot)
}

// CountContext is [Election.Count], but stops with its context. To follow many ties can take seconds.
func (e Election) CountContext(ctx context.Context, rule Rule, lot Lot) (r Result, err error) {
	if err := e.Check(); err != nil {
		return r, err
	}
	start := round{fates: make(fates, e.Options), ballots: e.Ballots, seats: e.Seats}
	for _, option := range e.Withdrawn {
		start.fates[option] = lost
	}
	for _, ballot := range e.Ballots {
		if start.firstOpen(ballot.Ranking) >= 0 {
			r.Valid += ballot.Weight
		} else {
			r.Blank += ballot.Weight
		}
	}
	start.valid = r.Valid
	switch rule {
	case Scottish:
		r.Decision, r.Stages = inStages(ctx, startScottish(start), lot)
	case Meek:
		r.Decision, r.Stages = inStages(ctx, meek{round: start, known: map[string]balance{}}.counted(Stage{Step: FirstPreferences}), lot)
	default:
		return Result{}, fmt.Errorf("the rule is %s or %s, not %q", Scottish, Meek, rule)
	}
	if ctx.Err() != nil {
		return Result{}, fmt.Errorf("the count was not finished: %w", context.Cause(ctx))
	}
	return r, nil
}

type stagedPosition[P any] interface {
	position[P]
	lastStage() Stage
}

func inStages[P stagedPosition[P]](ctx context.Context, start P, lot Lot) (d Decision, stages []Stage) {
	d, path := decide(ctx, start, lot)
	for _, p := range path {
		stages = append(stages, p.lastStage())
	}
	return d, stages
}

// A round is what both rules know after a stage.
type round struct {
	fates
	ballots []Ballot
	valid   uint64
	seats   int
	totals  []*big.Int
	stage   Stage
}

func (r round) lastStage() Stage { return r.stage }

// firstOpen returns the index in a ranking of the first option that is neither elected nor excluded, or -1.
func (r round) firstOpen(ranking []int) int {
	return slices.IndexFunc(ranking, func(option int) bool { return r.fates[option] == open })
}

func (r round) vacancies() int { return r.seats - len(r.that(won)) }

func (r round) isOver() bool { return r.vacancies() == 0 || len(r.that(open)) == 0 }

// finish ends a stage. It elects those who have enough, or all who are left if there are seats for them.
func (r *round) finish(stage Stage, enough *big.Int) {
	stage.Totals, stage.Elected = asVotes(r.totals, stage.Quota.decimals), r.that(open)
	if len(stage.Elected) > r.vacancies() {
		stage.Elected = slices.DeleteFunc(stage.Elected, func(option int) bool { return r.totals[option].Cmp(enough) < 0 })
	}
	if len(stage.Elected) > r.vacancies() {
		stage.Elected = nil // only rounding could lift too many over the quota, and it must not choose among them
	}
	for _, option := range stage.Elected {
		r.fates = r.with(option, won)
	}
	r.stage = stage
}

// isAnyOrderAlike holds if these options have no votes to pass on, and the seats can be filled without them.
func (r round) isAnyOrderAlike(options []int) bool {
	hasVotes := func(option int) bool { return r.totals[option].Sign() > 0 }
	return !slices.ContainsFunc(options, hasVotes) && len(r.that(open))-len(options) >= r.vacancies()
}
