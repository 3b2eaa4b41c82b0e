package votecmd

// While the ledger is out, a member must still get their tickets. So their stubs go to the election that
// seems to be meant, and their ballots follow once the ledger has shown that it is.

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// castWithoutDetails guesses the contests too. It is not done if the answers do not fit the guess,
// or the guess turns out wrong. Then no ballot was uploaded.
func (b *booth) castWithoutDetails(ctx context.Context, choice *voting.ChoiceError) (isDone bool, _ error) {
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
	wrong, err := b.castGuessed(ctx, guessed, booths, func(ctx context.Context) (*voting.Sheet, error) {
		sheet, err := b.trueSheet(ctx, nil, true)
		if err != nil {
			return nil, err
		}
		if !sheet.Like(guessed) {
			return nil, &voting.ChoiceError{Roll: guessed.Election.Roll}
		}
		if confirm := b.client.SheetConfirmation(sheet); confirm != nil {
			err = confirm(ctx)
		}
		return sheet, err
	})
	return wrong == nil, err
}

// recallSheetGuess is [booth.recallGuess] for a run that gives no answers. The sheet is
// confirmed as a whole, since each contest by itself would take the others for its rivals.
func (b *booth) recallSheetGuess(ctx context.Context, sheet *voting.Sheet, booths []*booth) (isGuessed bool, _ error) {
	if b.isCasting() {
		return false, nil
	}
	var tries []time.Time
	for _, one := range booths {
		path := one.pathOf(one.lastKeptTurn(), guessedExtension)
		if tried, err := readTime(path); err != nil {
			return false, command.WithHint(err, "%s cannot be read; name another folder with --save-in", path)
		} else if !tried.IsZero() {
			tries = append(tries, tried)
		}
	}
	if tries == nil {
		return false, nil
	}
	if tried, _ := readTime(b.triedPath()); !tried.IsZero() { // a run before that may have learnt of no poll
		tries = append(tries, tried)
	}
	ctx, cancel := b.LimitStall(ctx)
	defer cancel()
	return true, b.client.CheckSheetMeant(ctx, sheet, slices.MinFunc(tries, time.Time.Compare))
}

// castGuessed uploads no ballot until verify has given the true sheet. If that shows the guess to be wrong, it returns only why.
func (b *booth) castGuessed(ctx context.Context, guessed *voting.Sheet, booths []*booth, verify func(context.Context) (*voting.Sheet, error)) (wrong, _ error) {
	check := &guessCheck{run: b, verify: verify, turn: semaphore.NewWeighted(1)}
	for _, one := range booths {
		one.contest.confirm = check.confirm
	}
	failure := castAll(ctx, guessed, booths, b.disk.mark())
	if wrong := check.wrong.Load(); wrong != nil {
		return *wrong, nil
	}
	return nil, b.conclude(ctx, cmp.Or(check.found.Load(), guessed), booths, failure)
}

// A guessCheck looks for the true sheet once for all the contests.
type guessCheck struct {
	run    *booth
	verify func(context.Context) (*voting.Sheet, error)

	turn  *semaphore.Weighted
	found atomic.Pointer[voting.Sheet]
	wrong atomic.Pointer[error]
}

func (g *guessCheck) confirm(ctx context.Context) error {
	if err := g.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer g.turn.Release(1)
	if g.found.Load() == nil && g.wrong.Load() == nil {
		switch sheet, err := g.verify(rpc.WithNotice(ctx)); {
		case ctx.Err() != nil || api.ReasonOf(err).Retryable():
			return cmp.Or(err, ctx.Err())
		case err == nil:
			g.found.Store(sheet)
		default:
			g.wrong.Store(&err)
		}
	}
	sheet := g.found.Load()
	if sheet == nil {
		return &voting.ChoiceError{Roll: g.run.pass.RollID()} // at which a booth throws its ballot away
	}
	return g.run.disk.do(func() error { return g.run.noteElection(sheet) }).wait()
}
