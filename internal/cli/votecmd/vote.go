// Package votecmd has the voter's commands.
package votecmd

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/resultview"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A booth is one run of the vote command.
type booth struct {
	*command.Session
	dir       string
	challenge bool

	client *voting.Client
	pass   client.Pass
	args   []string // the answers
	// terminal is nil unless somebody is there to be asked for them. isAsked says that they have seen the questions.
	terminal *bufio.Reader
	isAsked  bool
	disk     *disk
	// loginDir is a folder that the end of this login empties. It is empty if there is none.
	loginDir string

	// id is the poll's number, once that is known. poll is set only if it had to be fetched.
	id   uint64
	poll *voting.Poll
	// carriesOn says that an earlier run chose the poll.
	carriesOn bool
	// isNamed says that the voter gave its number. Otherwise firstTried is when they first gave these answers.
	isNamed    bool
	firstTried time.Time
	// isTold says that the voter has been asked to keep the command running.
	isTold bool
	// These are set for a change of vote. There is no parent if a kept change is only sent again.
	code   voting.ChangeCode
	turn   uint8
	parent ballot.Stub
	// change takes the place of a parent that had to be fetched. notice has the tickets that it got meanwhile.
	change *voting.Ballot
	notice voting.Notice
	// began is when the voter asked for this change, perhaps in an earlier run.
	began time.Time
	// fallback is set if the parent is the folder's. isOvertaken says that the ledger has a later one.
	fallback    *voting.ChangeOfLast
	isOvertaken bool
	// mayBeRepeat says that nothing shows whether these answers are those of the folder's last change.
	mayBeRepeat bool
}

func VoteCommand() *cobra.Command {
	var b booth
	var code string
	cmd := &cobra.Command{
		Use:   "vote PASS [ANSWER...]",
		Short: "Encrypt a ballot, cast it, and keep its receipt",
		Long: `Encrypt a ballot on this machine, cast it, and keep its receipt.

PASS is your pass or voting link, or "-" to read it from standard
input, where other users of this machine cannot see it. Give one ANSWER for each
question. With no answers, the questions are shown, and on a terminal you are asked
for the answers. Your shell's history then has none of them.

  to pick            an option's name or place, several with commas, or "none"
  a scale, numbers   a value or label for each option, as in 5,Good,none
  a budget           points for each option, as in 60,0,40
  quadratic votes    votes for each option, as in 3,-1,0; if the first is against,
                     put -- before the answers
  a ranking          options from best to worst, with = for a tie: Ada,Bram=Chen
  a transferable vote, or points for the first few
                     as many options as you rank, from the best: Chen,Ada
  a motion           for, against or abstain

The encrypted ballot is saved before it is sent. If the answer is lost, run the
command again: it sends that same ballot, and gets the same receipt. So it does with
no answers. Other answers are refused. Once you have the receipt and have logged out,
nothing that is saved shows your answers, so give none to see the receipt again.

A standing roll's link serves all its polls. If several are open, name one with --poll.

If the poll lets votes be changed, the first vote prints a change code. Keep it secret.
With --change and the same link, on any machine, new answers replace the last.`,
		Example: `  quorumglass vote -
  quorumglass vote qg3… Soup
  quorumglass vote 'https://vote.example.org/vote#qg3…' 1,3 5,0,3
  quorumglass vote qg3… --poll 12 against
  quorumglass vote qg3… --change ABCDE-FGHIJ-KLMNO-PQRST Salad`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	cmd.Flags().StringVar(&b.dir, "save-in", ".", "the `folder` for the ballot and its receipt")
	cmd.Flags().Uint64Var(&b.id, "poll", 0, "the poll's `number`, if the link is for a standing roll")
	cmd.Flags().StringVar(&code, "change", "", "replace your vote, with the `code` that the first one gave")
	// Lets another device check what was encrypted; the gain was not measured. Off, because nothing is cast. Turn
	// it on to look for a fault: being told in advance, it catches no cheat (journal/cryptography-review.md).
	cmd.Flags().BoolVar(&b.challenge, "challenge", false, `cast nothing, and save an opened ballot for "quorumglass ballot check"`)
	return command.User(cmd, func(ctx context.Context, s *command.Session, args []string) (err error) {
		b.Session, b.args, b.loginDir = s, args[1:], loginDir()
		if keys, ok := s.In.(*os.File); ok && command.IsTerminal(keys) && command.IsTerminal(s.Notes) {
			b.terminal = bufio.NewReader(keys)
		}
		if err := b.readPass(args[0]); err != nil {
			return err
		}
		if cmd.Flags().Changed("change") {
			if b.code, err = ballot.ParseChangeCode(code); err != nil {
				return command.WithHint(command.UsageError{Err: err}, "nothing was cast; the code was shown with your first receipt")
			}
		}
		reader, err := s.Connect()
		if err != nil {
			return err
		}
		b.client = voting.New(reader)
		s.WarnIfToy(b.client.Genesis())
		if err := durable.MkdirAll(b.dir); err != nil {
			return err
		}
		if b.challenge {
			return b.saveChallenge(ctx)
		}
		return b.cast(ctx)
	})
}

// readPass also takes a link's gateway, and the network's in case that is down, if none was named.
func (b *booth) readPass(text string) (err error) {
	if text == "-" {
		if b.terminal != nil {
			fmt.Fprint(b.Notes, "Your link: ")
		}
		text, _ = cmp.Or(b.terminal, bufio.NewReader(b.In)).ReadString('\n')
	}
	text = strings.TrimSpace(text)
	if gateway, credential, isLink := strings.Cut(text, organising.VotePath); isLink {
		gateway = gateway[strings.LastIndex(gateway, ",")+1:]          // of a whole line of the credentials file
		text = credential[:strings.IndexAny(credential+",", ",.?&)>")] // a sentence or a mail program may add to a link
		if len(b.Gateways) == 0 {
			b.Gateways = append(b.networkGateways(), gateway)
		}
	}
	if b.pass, err = client.ParsePass(text); err != nil {
		return command.WithHint(command.UsageError{Err: err}, "copy the whole pass or link, and put quotes around a link")
	}
	return nil
}

func (b *booth) networkGateways() (urls []string) {
	g, err := b.Genesis()
	if err != nil {
		return nil // connecting will say what is wrong
	}
	for _, gateway := range g.Gateways {
		urls = append(urls, gateway.URL)
	}
	return urls
}

// These files lie beside a ballot until it has its receipt.
const (
	ticketsExtension = ".tickets"
	// provisionalExtension marks a ballot whose poll's key may be false.
	provisionalExtension = ".provisional"
	// beganExtension has when the voter asked for a change.
	beganExtension = ".began"
	// guessedExtension marks a ballot that was never uploaded, since it may be meant for another poll. It has the time of the first try.
	guessedExtension = ".guessed"
)

// endWait is how long a refusal waits to hear that the poll was cancelled.
const endWait = 5 * time.Second

func (b *booth) path(extension string) string { return b.pathOf(b.turn, extension) }

func (b *booth) pathOf(turn uint8, extension string) string {
	name := ballotName(b.id, b.pass.Serial)
	if b.pass.Generation > 0 { // the ballot of the pass that it replaced may be in the same folder
		name += fmt.Sprint("-replacement-", b.pass.Generation)
	}
	if turn > 0 {
		name += fmt.Sprint("-change-", turn)
	}
	return filepath.Join(b.dir, name+extension)
}

func ballotName(id uint64, serial uint32) string { return fmt.Sprintf("poll-%d-serial-%d", id, serial) }

// A madeBallot is one of this run, so that what it holds is known.
type madeBallot struct {
	*voting.Ballot
	questions []resultview.Question
	answers   []voting.Answer
}

func (m *madeBallot) views() []answerView { return newAnswerViews(m.questions, m.answers) }

func (b *booth) make(ctx context.Context) (*madeBallot, error) {
	ctx, cancel := b.LimitStall(ctx)
	defer cancel()
	poll, err := b.open(ctx)
	if err != nil {
		return nil, err
	}
	if !b.isAsked {
		b.warnOfSecrecy(poll)
	}
	questions := resultview.Questions(poll.Job.Spec())
	if len(b.args) == 0 {
		b.Note("Poll %d: %s", b.id, display.Plain(poll.Job.Spec().GetTitle()))
		resultview.WriteQuestions(b.Notes, resultview.DescribeQuestions(poll.Job.Spec(), b.Details(ctx, b.client.Client, poll.Job)))
		b.Note("")
	}
	answers, err := parseAnswers(questions, b.args)
	if err != nil {
		return nil, command.WithHint(err, `nothing was cast; "quorumglass vote --help" says how to answer`)
	}
	if !b.challenge {
		if err := organising.New(b.client.Client).CheckOpened(ctx, poll.Job); err != nil {
			return nil, err
		}
	}
	made, err := b.encrypt(poll, answers)
	if err != nil {
		return nil, b.explainUnmade(err)
	}
	return &madeBallot{made, questions, answers}, nil
}

func (b *booth) warnOfSecrecy(poll *voting.Poll) {
	if spec := poll.Job.Spec(); spec.GetMaxWeight() > uint64(spec.GetMaxVoters()) || b.pass.Weight > 1 {
		b.Warn("votes in this poll are weighted, and weights are public: if few ballots have yours, the totals may show how you voted")
	}
	if question.IndexSTV(records.Questions(poll.Job.Spec())) >= 0 {
		b.Warn("this poll publishes every ranking, among those of up to 198 other voters: anyone who can guess yours from its order may find it")
	}
}

func (b *booth) explainUnmade(err error) error {
	switch {
	case errors.Is(err, voting.ErrInvalidAnswer):
		return command.WithHint(command.UsageError{Err: err}, `nothing was cast; "quorumglass poll show %d" shows the questions`, b.id)
	case errors.Is(err, ballot.ErrBadChange):
		return command.WithHint(err, "give the link and the code of your first vote")
	}
	return err
}

// A keptBallot is in the folder, or on its way there.
type keptBallot struct {
	data    []byte
	tickets []string
	// isProvisional is that of the poll which made it.
	isProvisional bool
	// isGuessed says that it has a file of [guessedExtension].
	isGuessed bool
	// answers is nil for the ballot of an earlier run.
	answers []answerView
}

// keptBallot returns the ballot from an earlier run, or else makes and keeps one.
func (b *booth) keptBallot(ctx context.Context) (kept keptBallot, err error) {
	path := b.path(".ballot")
	kept.data, err = os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return b.keepNewBallot(ctx)
	} else if err != nil {
		return kept, err
	}
	if credential, err := ballot.Peek(kept.data); err != nil || credential != b.pass.Credential {
		return kept, command.WithHint(fmt.Errorf("%s was made with another pass", path), "name another folder with --save-in")
	}
	_, err = os.Stat(b.path(provisionalExtension))
	kept.isProvisional = !errors.Is(err, fs.ErrNotExist)
	if kept.isGuessed, err = b.recallGuess(ctx); err != nil {
		return kept, err
	}
	kept.tickets, err = b.keptTickets()
	return kept, err
}

func (b *booth) keepNewBallot(ctx context.Context) (keptBallot, error) {
	made, err := b.make(ctx)
	if err != nil {
		return keptBallot{}, err
	}
	kept := keptBallot{data: made.Data, isProvisional: b.poll.IsProvisional, answers: made.views()}
	// Any are of a ballot that was moved away. Its tickets would keep this one from getting its own.
	b.remove(b.path(ticketsExtension), b.path(beganExtension), b.path(guessedExtension))
	if b.change != nil && b.notice.Tickets != nil {
		kept.tickets = b.notice.Tickets
		b.keepTickets(kept.tickets)
	}
	if kept.isProvisional {
		b.save(b.path(provisionalExtension), nil)
	}
	if kept.isGuessed = b.confirmation() != nil; kept.isGuessed {
		b.saveTime(b.path(guessedExtension), b.firstTried)
	}
	if b.turn > 0 && !b.mayBeRepeat {
		b.saveTime(b.path(beganExtension), b.began)
	}
	b.save(b.marksPath(made.Data), b.marksOf(made))
	path := b.path(".ballot")
	b.disk.do(func() error { return durable.CreateFile(path, made.Data, 0o600) })
	return kept, nil
}

// save must succeed before the ballot is uploaded.
func (b *booth) save(path string, data []byte) {
	b.disk.do(func() error { return durable.WriteFile(path, data, 0o600) })
}

func (b *booth) saveTime(path string, t time.Time) {
	b.save(path, t.AppendFormat(nil, time.RFC3339Nano))
}

// readTime returns zero if there is no such file.
func readTime(path string) (t time.Time, err error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return t, nil
	} else if err == nil {
		err = t.UnmarshalText(text)
	}
	return t, err
}

// saveTickets only says so if it fails.
func (b *booth) saveTickets(path string, data []byte) {
	b.disk.do(func() error {
		if err := durable.WriteFile(path, data, 0o600); err != nil {
			b.Note("The ticket could not be saved, so let this command run to its end: %v", err)
		}
		return nil
	})
}

// remove is for files that do no harm if they stay.
func (b *booth) remove(paths ...string) {
	b.disk.do(func() error {
		for _, path := range paths {
			os.Remove(path)
		}
		return nil
	})
}

// send uploads a ballot only once it is saved. It returns when the disk has caught up.
func (b *booth) send(ctx context.Context, kept keptBallot) (*api.Receipt, error) {
	defer func() { b.disk.mark().wait() }() // what fails after the upload only costs a later run its tickets
	trace := voting.CastTrace{Tickets: kept.tickets, Ticketed: b.keepTickets, IsProvisional: kept.isProvisional}
	// A later run sends the pending poll's ballot unasked, so a guess is noted only once it is confirmed.
	if confirm := b.confirmation(); confirm != nil {
		trace.Confirm = func(ctx context.Context) error {
			if err := confirm(ctx); err != nil {
				return err
			}
			return b.disk.do(b.noteChosen).wait()
		}
	} else if saved := b.disk.do(b.noteChosen); !saved.isDoneSoon() {
		trace.Confirm = func(context.Context) error { return saved.wait() }
	} else if saved.err != nil {
		return nil, saved.err
	}
	ctx, stop := b.awaitingGateways(ctx, trace)
	defer stop()
	if b.fallback != nil {
		return b.client.CastOrGiveNotice(ctx, b.poll, kept.data, *b.fallback, b.keepNotice)
	}
	return b.client.Cast(ctx, kept.data)
}

// awaitingGateways returns a context with a trace. Its timeout is for reaching a gateway: once
// one awaits the voter, it lasts for as long as the poll can stay unsealed.
func (b *booth) awaitingGateways(ctx context.Context, trace voting.CastTrace) (_ context.Context, stop func()) {
	sending, giveUp := context.WithCancelCause(ctx)
	reaching, reached := b.Limit(ctx)
	spare := context.AfterFunc(reaching, func() { giveUp(reaching.Err()) })
	trace.InLine = func(string) {
		if !spare() {
			return
		}
		reached()
		wait := b.Timeout + max(records.MaxGrace, time.Until(b.client.LatestEnd(b.id)))
		go func() {
			if sleep.For(sending, wait) == nil {
				giveUp(context.DeadlineExceeded)
			}
		}()
		if !b.JSON && !b.isTold {
			b.isTold = true
			b.Note("Sent, but not yet counted. Keep this running until the receipt, which may come after the close.")
		}
	}
	return voting.WithCastTrace(sending, trace), func() {
		reached()
		giveUp(nil)
	}
}

// discard removes a ballot that can never be counted. If it stays, a later run only says to move it away.
func (b *booth) discard(data []byte) {
	b.remove(b.path(".ballot"), b.marksPath(data), b.codePath(data))
	b.forgetSending()
}

// forgetSending removes what a ballot needs only until it has its verdict.
func (b *booth) forgetSending() {
	b.remove(b.path(ticketsExtension), b.path(provisionalExtension), b.path(beganExtension), b.path(guessedExtension))
	b.disk.mark().wait()
}

// keptTickets returns those of an earlier run, which show that the ballot came in time.
func (b *booth) keptTickets() ([]string, error) {
	text, err := os.ReadFile(b.path(ticketsExtension))
	if command.IsMisread(err) {
		return nil, command.WithHint(err, "run the same command again; if that file stays unreadable, move it away")
	}
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' }), nil // a liar's may have spaces
}

func (b *booth) keepTickets(tickets []string) {
	b.saveTickets(b.path(ticketsExtension), []byte(strings.Join(tickets, "\n")+"\n"))
}

// failureBehind looks behind a refusal. Gateways take a failed poll's ballots for some seconds more, and refuse them as they would after a seal.
func (b *booth) failureBehind(ctx context.Context, refusal error) api.Failure {
	if reason := api.ReasonOf(refusal); reason != api.Reason_REASON_NOT_COUNTED && reason != api.Reason_REASON_TOO_LATE {
		return api.Failure_FAILURE_UNSPECIFIED
	}
	ctx, cancel := context.WithTimeout(ctx, endWait)
	defer cancel()
	job, _ := b.client.Job(ctx, b.id) // without it the refusal stands as it is
	return job.GetFinal().GetFailure()
}

// choose settles which poll, and which of the voter's ballots in it, this run is about.
func (b *booth) choose(ctx context.Context) error {
	if err := b.noteBeginning(); err != nil {
		return err
	}
	if err := b.choosePoll(ctx); err != nil {
		return err
	}
	if err := b.askForAnswers(ctx); err != nil {
		return err
	}
	return b.chooseTurn(ctx)
}

func (b *booth) cast(ctx context.Context) (err error) {
	if b.began.IsZero() { // and so this is no second round of the same run
		b.disk, b.isNamed, b.began = cmp.Or(b.disk, new(disk)), b.id != 0, time.Now()
		b.firstTried = b.began
	}
	defer func() { b.settleTry(ctx, err) }()
	if err := b.choose(ctx); err != nil {
		return err
	}
	kept, err := b.keptBallot(ctx)
	if err != nil {
		return err
	}
	data, answers := kept.data, kept.answers
	if b.change != nil {
		b.remove(b.noticePath()) // the ballot has its tickets now
	}
	var unchecked bool
	if answers == nil {
		if unchecked, err = b.checkKeptAnswers(ctx, data); b.fallback != nil && b.wasOvertaken(err) {
			return b.cast(ctx)
		} else if err != nil {
			return err
		}
		if !b.JSON {
			b.Note("Sending %s again, with the answers that it was made with.", b.path(".ballot"))
		}
	}
	if b.turn > 0 {
		b.remove(b.beginningPath()) // the ballot has its own
	}
	receipt, err := b.send(ctx, kept)
	if !unchecked && b.recallBeginning() && b.wasOvertaken(err) {
		b.discard(data)
		b.settlePending(err)
		return b.cast(ctx)
	}
	if reason := api.ReasonOf(err); err == nil || (!reason.Retryable() && reason != api.Reason_REASON_UNSPECIFIED) {
		defer b.lockMarks() // last, so that a run which is killed before it has said so can be repeated
	}
	var movedOn *voting.MovedOnError
	if err == nil {
		if movedOn, err = b.movedOn(ctx); err != nil {
			return err
		}
	}
	defer b.settlePending(err)
	if _, ok := errors.AsType[*voting.ChoiceError](err); ok {
		if kept.isGuessed { // so only its stub was ever sent
			b.discard(data)
		}
		return command.WithHint(command.UsageError{Err: err}, "nothing was cast; name a poll with --poll")
	}
	if b.turn > 0 && api.ReasonOf(err) == api.Reason_REASON_ALREADY_VOTED {
		return command.WithHint(err, "another change came first, and stands; to replace it, give another folder with --save-in")
	}
	if reason := api.ReasonOf(err); answers == nil && (reason == api.Reason_REASON_BAD_PROOF || reason == api.Reason_REASON_BAD_SIGNATURE) {
		return command.WithHint(err, "%s is damaged, or for a key that a reset of the network has lost; move it away, and vote again", b.path(".ballot"))
	}
	switch failure := b.failureBehind(ctx, err); failure {
	case api.Failure_FAILURE_CANCELLED:
		return command.WithHint(err, "its organiser has cancelled the poll")
	case api.Failure_FAILURE_LEDGER_RESET:
		return command.WithHint(err, "%s", command.FailureHints[failure])
	}
	if err != nil {
		return command.HintIfUnanswered(err, "the ballot may have been counted, or may yet be lost; run the same command again, now, until there is a receipt")
	}
	v, err := newReceiptView(b.client.Genesis(), receipt)
	if err != nil {
		return err
	}
	v.Answers = answers
	v.File, err = saveReceipt(b.dir, receipt)
	if err != nil {
		return command.WithHint(err, `the ballot was counted; "quorumglass receipt get %d %d" fetches its receipt`, v.Poll, v.Serial)
	}
	b.forgetSending() // the receipt shows more
	if movedOn != nil {
		return explainMovedOn(movedOn)
	}
	if unchecked {
		return command.WithHint(api.Refuse(api.Reason_REASON_ALREADY_VOTED, "the first answer stands, which is in %s, and nothing shows whether it is the one given now", b.path(".ballot")),
			"the receipt for that ballot is in %s", v.File)
	}
	if err := b.describeChanges(ctx, &v, data, answers == nil); api.ReasonOf(err).Retryable() && len(b.args) > 0 {
		return command.WithHint(err, "these answers were counted, but a later ballot may have replaced them; run the same command again")
	}
	if v.Standing == voting.Replaced && len(b.args) > 0 {
		return command.WithHint(api.Refuse(api.Reason_REASON_ALREADY_VOTED, "these answers were cast before, and a later ballot has replaced them; that one stands"),
			"to go back to them, give --change and another folder with --save-in")
	}
	return b.Print(v)
}
