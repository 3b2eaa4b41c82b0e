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
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/resultview"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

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
	if errors.Is(err, fs.ErrNotExist) || b.challenge || b.isChanging() {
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
	if unchosen != errElectionKnown && (!isChoice || b.isChanging() || !slices.ContainsFunc(choice.Open, election.MayBePart)) {
		return unchosen
	}
	sheet, err := b.findSheet(ctx, choice)
	if movedOn, ok := errors.AsType[*voting.MovedOnError](err); ok {
		return command.WithHint(command.UsageError{Err: err}, "if these answers are for its election, give --election %d", movedOn.Open.GetId())
	} else if command.Is[election.NoElectionError](err) {
		return command.WithHint(command.UsageError{Err: err}, "name it with --poll")
	} else if err != nil {
		return explainChoice(err)
	}
	booths, err := b.fillIn(ctx, sheet)
	if err != nil {
		return err
	}
	return b.castSheet(ctx, sheet, booths)
}

func (b *booth) findSheet(ctx context.Context, choice *voting.ChoiceError) (*voting.Sheet, error) {
	ctx, cancel := b.LimitStall(ctx)
	defer cancel()
	if b.electionID != 0 {
		return b.client.SheetIn(ctx, b.pass, b.electionID)
	}
	sheet, err := b.client.SheetFor(ctx, b.pass, choice)
	if err == nil && b.firstTried.Before(b.began) {
		err = b.client.CheckSheetMeant(ctx, sheet, b.firstTried)
	}
	return sheet, err
}

// fillIn gives each booth its answers. It casts nothing unless all of them will do.
func (b *booth) fillIn(ctx context.Context, sheet *voting.Sheet) (booths []*booth, _ error) {
	for i, contest := range sheet.Contests {
		booths = append(booths, &booth{Session: b.Session, dir: b.dir, client: b.client, pass: b.pass, loginDir: b.loginDir, id: contest.Job.Id, isTold: i > 0})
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
	if err != nil && !b.JSON {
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

func (b *booth) castSheet(ctx context.Context, sheet *voting.Sheet, booths []*booth) error {
	named := fmt.Append(nil, booths[0].id)
	noted := b.disk.do(func() error {
		if _, err := os.Stat(b.electionPath()); err == nil { // as for a poll, an earlier one's is kept
			return nil
		}
		return durable.WriteFile(b.electionPath(), named, 0o600)
	})
	v := sheetView{Title: display.Plain(sheet.Election.Title), Contests: make([]castView, len(booths))}
	failure := election.Each(ctx, sheet.Contests, len(booths), func(ctx context.Context, i int, contest election.Contest) error {
		one := booths[i]
		one.disk, one.confirm = &disk{last: noted}, func(receipt receiptView) { v.Contests[i].Receipt = &receipt }
		if len(one.args) == 0 && !one.hasBallot() {
			return api.Refuse(api.Reason_REASON_TOO_LATE, "poll %d has closed", one.id)
		}
		return one.cast(ctx)
	})
	isSettled := v.describe(sheet, failure)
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
		if movedOn = b.client.CheckNoOtherSince(asking, sheet); movedOn != nil && !command.Is[*voting.MovedOnError](movedOn) {
			return command.WithHint(movedOn, "a later poll may be open; run the same command again")
		}
	}
	if text, _ := os.ReadFile(b.electionPath()); noted.wait() == nil && slices.Equal(text, named) {
		os.Remove(b.electionPath()) // if it stays, the next run only repeats this one
	}
	if later, ok := errors.AsType[*voting.MovedOnError](movedOn); ok {
		return explainMovedOn(later)
	}
	return failure
}

// A sheetView is the one confirmation.
type sheetView struct {
	Title    string     `json:"title"`
	Counted  int        `json:"counted"`
	Contests []castView `json:"contests"`
}

type castView struct {
	Poll  uint64 `json:"poll"`
	Title string `json:"title"`
	// Outcome is "counted", "refused" or "unknown".
	Outcome string       `json:"outcome"`
	Receipt *receiptView `json:"receipt,omitempty"`
	Reason  string       `json:"reason,omitempty"`
	Error   string       `json:"error,omitempty"`
	Hint    string       `json:"hint,omitempty"`
}

// describe reports whether every contest has its verdict.
func (v *sheetView) describe(sheet *voting.Sheet, failure error) (isSettled bool) {
	isSettled = true
	for i, contest := range sheet.Contests {
		cast, err := &v.Contests[i], election.At(failure, i)
		if cast.Poll, cast.Title, cast.Outcome = contest.Job.Id, display.Plain(contest.Title), "counted"; err == nil {
			v.Counted++
			continue
		}
		verdict := command.Judge(err)
		cast.Outcome, cast.Reason, cast.Error, cast.Hint = "refused", verdict.Reason, verdict.Error, verdict.Hint
		if !slices.Contains([]int{command.ExitRefused, command.ExitPollFailed, command.ExitUsage}, verdict.Code) {
			cast.Outcome, isSettled = "unknown", false
		}
	}
	return isSettled
}

func (v sheetView) WriteText(w io.Writer) {
	if v.Counted == len(v.Contests) {
		fmt.Fprintf(w, "%s: your whole ballot was counted, in %s.\n", v.Title, display.Count(v.Counted, "contest"))
	} else {
		fmt.Fprintf(w, "%s: these answers are confirmed in only %d of your %s.\n", v.Title, v.Counted, display.Count(len(v.Contests), "contest"))
	}
	for _, cast := range v.Contests {
		switch cast.Outcome {
		case "counted":
			fmt.Fprintf(w, "\n%s: counted.\n", cast.Title)
			cast.Receipt.WriteText(w)
		case "refused":
			fmt.Fprintf(w, "\n%s: REFUSED. %s.\n", cast.Title, cast.Error)
		default:
			fmt.Fprintf(w, "\n%s: NOT KNOWN YET. %s.\n", cast.Title, cast.Error)
		}
		if cast.Hint != "" {
			fmt.Fprintf(w, "Hint: %s.\n", cast.Hint)
		}
	}
}
