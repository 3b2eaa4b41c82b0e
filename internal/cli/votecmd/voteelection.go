package votecmd

// In an election, each of the member's contests has a booth of its own, as if it had been named with --poll.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/resultview"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// A contestPart is what a booth shares with the run whose contest it has.
type contestPart struct {
	// confirm is set if the contest is a guess.
	confirm func(context.Context) error
	// code is that of a first ballot that can be changed. It is the same in all the run's contests.
	code    voting.ChangeCode
	details *api.Details
	receipt *receiptView
}

// errElectionKnown ends the choice of a poll.
var errElectionKnown = errors.New("the election is known")

// electionPath is to an election what pendingPath is to a poll.
func (b *booth) electionPath() string {
	return strings.TrimSuffix(b.pendingPath(), ".pending") + ".election"
}

// recallElection gives errElectionKnown if one was named, or if an earlier run has no verdict in some of its contests.
func (b *booth) recallElection() error {
	if b.electionID != 0 {
		return errElectionKnown
	}
	text, err := os.ReadFile(b.electionPath())
	if errors.Is(err, fs.ErrNotExist) || b.challenge {
		return nil
	} else if err != nil {
		return err
	}
	if b.electionID, err = command.ParsePoll(string(text)); err != nil {
		return fmt.Errorf("%s: %w", b.electionPath(), err)
	}
	if b.carriesOn = true; !b.JSON {
		b.Note("Carrying on with election %d, where a ballot has no receipt yet. For anything else, give --poll or --election.", b.electionID)
	}
	return errElectionKnown
}

// castIfElection is given why no one poll could be chosen.
func (b *booth) castIfElection(ctx context.Context, unchosen error) error {
	choice, isChoice := errors.AsType[*voting.ChoiceError](unchosen)
	if unchosen != errElectionKnown && (!isChoice || !slices.ContainsFunc(choice.Open, election.MayBePart)) {
		return unchosen
	}
	sheet, err := b.findSheet(ctx, choice)
	if sheet == nil && err == nil {
		if isDone, err := b.castWithoutDetails(ctx, choice); isDone {
			return err
		}
		asking, cancel := b.LimitStall(ctx)
		sheet, err = b.trueSheet(asking, nil, true)
		cancel()
	}
	if err != nil {
		return explainUnfound(err)
	}
	booths, err := b.fillIn(ctx, sheet)
	if err != nil {
		return err
	}
	b.heldBack.hold()
	isGuessed, err := b.recallSheetGuess(ctx, sheet, booths)
	if err != nil {
		return explainUnfound(err)
	}
	// A sheet whose questions the voter has answered at the terminal is no guess.
	if confirm := b.client.SheetConfirmation(sheet); confirm != nil && (isGuessed || b.isCasting() || b.terminal == nil) {
		wrong, err := b.castGuessed(ctx, sheet, booths, func(ctx context.Context) (*voting.Sheet, error) { return sheet, confirm(ctx) })
		return cmp.Or(explainUnfound(wrong), err)
	}
	noted := b.disk.do(func() error { return b.noteElection(sheet) })
	return b.conclude(ctx, sheet, booths, castAll(ctx, sheet, booths, noted))
}

func explainUnfound(err error) error {
	if movedOn, ok := errors.AsType[*voting.MovedOnError](err); ok {
		return command.WithHint(command.UsageError{Err: err}, "if these answers are for its election, give --election %d", movedOn.Open.GetId())
	} else if command.Is[election.NoElectionError](err) {
		return command.WithHint(command.UsageError{Err: err}, "name it with --poll")
	}
	return explainChoice(err)
}

// findSheet returns neither if answers have been given, and it takes so long that the ledger may be out.
func (b *booth) findSheet(ctx context.Context, choice *voting.ChoiceError) (*voting.Sheet, error) {
	limit := b.LimitStall
	if b.isCasting() {
		limit = func(ctx context.Context) (context.Context, context.CancelFunc) {
			return context.WithTimeout(ctx, choice.DetailsPatience())
		}
	}
	asking, cancel := limit(ctx)
	defer cancel()
	sheet, err := b.trueSheet(asking, choice, b.firstTried.Before(b.began))
	if err != nil && b.isCasting() && asking.Err() != nil && ctx.Err() == nil {
		return nil, nil
	}
	return sheet, err
}

// trueSheet must know if it isLate: then other polls may have opened or ended since the answers were first given.
func (b *booth) trueSheet(ctx context.Context, choice *voting.ChoiceError, isLate bool) (*voting.Sheet, error) {
	if b.electionID != 0 {
		return b.client.SheetIn(ctx, b.pass, b.electionID)
	}
	sheet, err := b.client.SheetFor(ctx, b.pass, choice)
	if err == nil && isLate {
		err = b.client.CheckSheetMeant(ctx, sheet, b.firstTried)
	}
	if err != nil {
		return nil, err
	}
	return sheet, nil
}

// fillIn gives each booth its answers. It casts nothing unless all of them will do.
func (b *booth) fillIn(ctx context.Context, sheet *voting.Sheet) (booths []*booth, _ error) {
	for i, contest := range sheet.Contests {
		booths = append(booths, &booth{
			Session: b.Session, dir: b.dir, client: b.client, pass: b.pass, loginDir: b.loginDir, isTold: b.isTold || i > 0,
			id: contest.Job.Id, poll: sheet.Opened(contest.Job.Id), contest: &contestPart{details: contest.Details},
		})
		if one := booths[i]; b.isChanging() { // which is held to the run's first try
			one.code, one.isNamed, one.began, one.firstTried = b.code, true, b.began, time.Now()
		}
	}
	if err := shareCode(booths); err != nil {
		return nil, err
	}
	if len(b.args) == 0 && b.terminal != nil {
		b.Note("%s", sheetHeading(sheet))
		for i, one := range booths {
			if one.terminal = b.terminal; sheet.Contests[i].Job.Stage <= api.Stage_STAGE_VOTING {
				if err := one.askForAnswers(ctx); err != nil && api.ReasonOf(err) != api.Reason_REASON_TOO_LATE {
					return nil, err
				}
			}
			one.terminal, one.began = nil, time.Time{}
		}
		return booths, nil
	}
	if len(b.args) == 0 && !slices.ContainsFunc(booths, func(one *booth) bool { return !one.hasBallot() }) {
		return booths, nil
	}
	texts, err := voting.Split(sheet, b.args)
	if err != nil && !b.JSON && sheet.Contests[0].Details != nil { // which a guess lacks
		writeSheet(b.Notes, sheet)
	}
	for i, own := range texts {
		booths[i].args = own
		err = cmp.Or(err, checkAnswers(sheet.Contests[i], own))
	}
	if err != nil {
		return nil, command.WithHint(command.UsageError{Err: err}, `nothing was cast; "quorumglass vote --help" says how to answer, and --poll casts one contest alone`)
	}
	return booths, nil
}

// shareCode gives all the booths one change code. If an earlier run has saved a ballot in any of them, it is that ballot's.
func shareCode(booths []*booth) error {
	code := ballot.NewChangeCode()
	for _, one := range slices.Backward(booths) {
		kept, err := one.keptCode()
		if err != nil {
			return command.WithHint(err, "nothing was cast; run the same command again")
		}
		code = cmp.Or(kept, code)
	}
	for _, one := range booths {
		one.contest.code = code
	}
	return nil
}

func checkAnswers(contest election.Contest, texts []string) error {
	questions := resultview.Questions(contest.Job.Spec())
	answers, err := parseAnswers(questions, texts)
	for i, answer := range answers {
		err = cmp.Or(err, questions[i].Shape.CheckAnswer(answer))
	}
	if err != nil {
		return fmt.Errorf("%q: %w", contest.Title, err)
	}
	return nil
}

func sheetHeading(sheet *voting.Sheet) string {
	heading := fmt.Sprintf("%s: your ballot has %s.", display.Plain(sheet.Election.Title), display.Count(len(sheet.Contests), "contest"))
	if text := sheet.Election.Description; text != "" {
		heading += "\n" + display.Plain(text)
	}
	return heading
}

func writeSheet(w io.Writer, sheet *voting.Sheet) {
	fmt.Fprintln(w, sheetHeading(sheet))
	for _, contest := range sheet.Contests {
		fmt.Fprintf(w, "\nPoll %d: %s\n", contest.Job.Id, display.Plain(contest.Title))
		resultview.WriteQuestions(w, resultview.DescribeQuestions(contest.Job.Spec(), contest.Details))
	}
	fmt.Fprintln(w)
}

// noteElection must succeed before a ballot is uploaded. As for a poll, an earlier one's note is kept.
func (b *booth) noteElection(sheet *voting.Sheet) error {
	if _, err := os.Stat(b.electionPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A later run finds the election by this poll's details, which go with its retention.
	last := slices.MaxFunc(sheet.Contests, func(a, b election.Contest) int { return cmp.Compare(a.Job.ClosesMs(), b.Job.ClosesMs()) })
	return durable.WriteFile(b.electionPath(), fmt.Append(nil, last.Job.Id), 0o600)
}

// castAll has each booth's own writes follow one of the run's.
func castAll(ctx context.Context, sheet *voting.Sheet, booths []*booth, after *write) error {
	return election.Each(ctx, sheet.Contests, len(booths), func(ctx context.Context, i int, contest election.Contest) error {
		one := booths[i]
		if one.disk = (&disk{last: after}); (len(one.args) == 0 || contest.Outlived) && !one.hasBallot() {
			return api.Refuse(api.Reason_REASON_TOO_LATE, "poll %d has closed", one.id)
		}
		return one.cast(ctx)
	})
}

func (b *booth) conclude(ctx context.Context, sheet *voting.Sheet, booths []*booth, failure error) error {
	v, isSettled := newSheetView(sheet, booths, failure)
	if err := b.Print(v); err != nil {
		return err
	}
	if !isSettled {
		return command.WithHint(failure, "run the same command again, now, until every contest has a receipt or a refusal; nothing is cast twice")
	}
	var movedOn error
	if b.carriesOn && b.isCasting() {
		asking, cancel := b.Limit(ctx)
		defer cancel()
		if movedOn = b.client.CheckNoneSince(asking, b.pass, booths[0].id, sheet.Has); movedOn != nil && !command.Is[*voting.MovedOnError](movedOn) {
			return command.WithHint(movedOn, "a later poll may be open; run the same command again")
		}
	}
	b.disk.mark().wait()
	text, _ := os.ReadFile(b.electionPath())
	if noted, err := command.ParsePoll(string(text)); err == nil && sheet.Has(noted) {
		os.Remove(b.electionPath()) // if it stays, the next run only repeats this one
	}
	if later, ok := errors.AsType[*voting.MovedOnError](movedOn); ok {
		return explainMovedOn(later)
	}
	return failure
}
