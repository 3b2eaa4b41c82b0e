package votecmd

// Only the ledger has the details that say which polls are an election's. While it is out, a member must still get their tickets.

import (
	"cmp"
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// castGuessed is not done if the answers do not fit the guess, or the guess turns out wrong. Then no ballot was uploaded.
func (b *booth) castGuessed(ctx context.Context, choice *voting.ChoiceError) (isDone bool, _ error) {
	asking, cancel := b.LimitStall(ctx)
	guessed, err := b.client.GuessSheet(asking, b.pass, choice)
	if cancel(); err != nil {
		return true, err
	}
	if len(guessed.Contests) == 0 {
		return false, nil
	}
	booths, err := b.fillIn(ctx, guessed)
	if err != nil {
		return false, nil
	}
	check := &guessCheck{run: b, guessed: guessed, turn: semaphore.NewWeighted(1)}
	for _, one := range booths {
		one.contest.confirm = check.confirm
	}
	failure := castAll(ctx, guessed, booths, b.disk.mark())
	if check.isWrong.Load() {
		return false, nil
	}
	if found := check.found.Load(); found != nil {
		guessed = found
	}
	return true, b.conclude(ctx, guessed, booths, failure)
}

// A guessCheck looks for the true sheet once for all the contests.
type guessCheck struct {
	run     *booth
	guessed *voting.Sheet

	turn    *semaphore.Weighted
	found   atomic.Pointer[voting.Sheet]
	isWrong atomic.Bool
}

func (g *guessCheck) confirm(ctx context.Context) error {
	if err := g.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer g.turn.Release(1)
	if g.found.Load() == nil && !g.isWrong.Load() {
		switch sheet, err := g.run.trueSheet(ctx, nil, true); {
		case ctx.Err() != nil || api.ReasonOf(err).Retryable():
			return cmp.Or(err, ctx.Err())
		case err == nil && sheet.Like(g.guessed):
			g.found.Store(sheet)
		default:
			g.isWrong.Store(true)
		}
	}
	sheet := g.found.Load()
	if sheet == nil {
		return &voting.ChoiceError{Roll: g.guessed.Election.Roll} // at which a booth throws its ballot away
	}
	return g.run.disk.do(func() error { return g.run.noteElection(sheet) }).wait()
}
