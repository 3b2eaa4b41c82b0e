package pollcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/post"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// An outreach is a command that follows a poll by its register, which remembers what was sent to whom.
type outreach struct {
	// isForRoll says that the number is a standing roll's.
	isForRoll    bool
	issuer       issuer
	linkTo       []string
	registerPath string
	mail         outbox.Mail
	text         organiser.Text
	bodyPath     string
	// language is that of the text, or empty for all voters who have none of their own.
	language string
}

// A lentDesk is a register's desk, and the id of its one poll.
type lentDesk struct {
	*organiser.Desk
	id string
}

func (o *outreach) command(cmd *cobra.Command, run func(ctx context.Context, s *command.Session, desk *lentDesk) error) *cobra.Command {
	return o.bareCommand(cmd, func(ctx context.Context, s *command.Session, poll string) error {
		return o.withDesk(ctx, s, poll, func(desk *lentDesk) error { return run(ctx, s, desk) })
	})
}

// bareCommand is for one that opens the desk by itself.
func (o *outreach) bareCommand(cmd *cobra.Command, run func(ctx context.Context, s *command.Session, poll string) error) *cobra.Command {
	cmd.Args, cmd.ValidArgsFunction = cobra.ExactArgs(1), command.CompletePolls
	cmd.Flags().SortFlags = false
	cmd.Flags().StringVar(&o.registerPath, "register", "", "the poll's register `file` (default the one in this folder)")
	cmd.Flags().StringVar(&o.issuer.registrarPath, "registrar", "", registrarHelp)
	addLinkTo(cmd.Flags(), &o.linkTo)
	return command.User(cmd, func(ctx context.Context, s *command.Session, args []string) error { return run(ctx, s, args[0]) })
}

func (o *outreach) withDesk(ctx context.Context, s *command.Session, poll string, use func(*lentDesk) error) error {
	c, err := s.Connect()
	if err != nil {
		return err
	}
	o.mail.Tested = o.mail.Host != ""
	desk, err := o.openRegister(ctx, s, c, poll, &o.mail)
	if err != nil {
		return err
	}
	defer desk.Close()
	desk.LinkTo(o.linkTo)
	lent := &lentDesk{desk.Desk, desk.ID}
	// A reminder lasts only as long as its command, which may have been killed.
	if err := desk.Outbox.DropReminders(lent.id); err != nil {
		return err
	}
	refreshing, cancel := s.LimitStall(ctx)
	if err = desk.Refresh(refreshing, lent.id); err == nil {
		err = desk.ReadOpenPolls(refreshing)
	}
	cancel()
	if err != nil {
		return err
	}
	learning, cancel := s.Limit(ctx)
	if err := desk.LearnTranslations(learning); err != nil {
		s.Warn("mail and letters will have the poll's title untranslated, since its details could not be read: %v", err)
	}
	cancel()
	if err := lent.warnIfBehind(s, desk.File); err != nil {
		return err
	}
	return use(lent)
}

func (d *lentDesk) warnIfBehind(s *command.Session, file string) error {
	voters, err := d.Voters(d.id, "all", "")
	revoked := slices.DeleteFunc(voters, func(v organiser.Voter) bool { return !v.Revoked })
	if len(revoked) > 0 {
		s.Warn(`%s lists %s whose pass has been revoked since, so they get no link from it, and it cannot tell if they have voted; name the latest register with --register, or see "poll issue --recall"`,
			file, display.Count(len(revoked), "voter"))
	}
	return err
}

func (o *outreach) openRegister(ctx context.Context, s *command.Session, c *client.Client, number string, mail *outbox.Mail) (*organiser.Register, error) {
	if err := o.issuer.readKey(s); err != nil {
		return nil, err
	}
	config := organiser.RegisterConfig{Client: c, File: o.registerPath, Mail: mail}
	if o.isForRoll {
		id, err := parseRoll(number)
		if err != nil {
			return nil, err
		}
		standing, err := o.issuer.openStanding(ctx, s, id, config)
		return standing.Register, err
	}
	poll, err := command.ParsePoll(number)
	if err != nil {
		return nil, err
	}
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	job, err := c.AnyRecord(ctx, poll)
	if err != nil {
		return nil, err
	}
	return o.issuer.openRegister(ctx, s, job, config)
}

func (o *outreach) addMailFlags(cmd *cobra.Command, flags *pflag.FlagSet) {
	addPaceFlags(flags, &o.mail)
	flags.IntVar(&o.mail.Port, "smtp-port", post.DefaultPort, "the mail server's port")
	flags.BoolVar(&o.mail.ImplicitTLS, "smtp-implicit-tls", false, "speak TLS from the first byte, and not STARTTLS, as is always done on ports 465 and 2465")
	flags.StringVar(&o.mail.Hello, "smtp-hello", "", "the `name` to greet it with (default the sender's domain)")
	flags.StringVar(&o.mail.Password, "smtp-password", "", "your password; set QUORUMGLASS_SMTP_PASSWORD, which other users cannot see")
	flags.StringVar(&o.mail.From, "sender", "", `the `+"`address`"+` that messages come from, such as "Our Club <polls@example.org>"`)
	addOAuthFlags(flags, &o.mail.OAuth)
	flags.StringVar(&o.mail.RefreshToken, "smtp-refresh-token", "", `what "poll mail-token" printed; set QUORUMGLASS_SMTP_REFRESH_TOKEN`)
	flags.StringVar(&o.text.Subject, "subject", "", "a subject of your own")
	flags.StringVar(&o.bodyPath, "body", "", "a text `file` of your own, with {link}, and if you like {name}, {title}, {closes}, {second_link}, {member} and any kept column's {heading}")
	flags.StringVar(&o.language, "language", "", "--subject and --body are only for the voters of this `language`, and are kept; save each language's with --test, and then send")
	cmd.MarkFlagRequired("smtp-host")
	cmd.MarkFlagRequired("sender")
}

func inviteCommand(kind string) *cobra.Command {
	o := outreach{isForRoll: kind == ofRoll}
	var testTo string
	cmd := &cobra.Command{
		Use:   "invite " + strings.ToUpper(kind),
		Short: "Send each voter their link by email",
		Long: `Send each voter their link by email. Try it first with --test.

Run it again after a crash, or after adding voters or replacing a pass: it sends only
what has not been sent. "` + kind + ` voters" shows what became of each message.`,
		Example: `  quorumglass ` + kind + ` invite 7 --smtp-host smtp.example.org --smtp-user polls --sender polls@example.org --test me@example.org`,
	}
	o.addMailFlags(cmd, cmd.Flags())
	cmd.Flags().StringVar(&testTo, "test", "", "send only one message, with no real link, to this `address`")
	return o.command(cmd, func(ctx context.Context, s *command.Session, desk *lentDesk) error {
		id := desk.id
		if err := o.reword(s, desk.Desk, id, store.KindInvitation); err != nil {
			return err
		}
		if testTo != "" {
			if err := desk.Outbox.SendTest(ctx, id, testTo); err != nil {
				return err
			}
			return s.Print(testedView{testTo})
		}
		if err := desk.Outbox.Invite(id); err != nil {
			return err
		}
		return sendAll(ctx, s, desk)
	})
}

type testedView struct {
	To string `json:"test_sent_to"`
}

func (v testedView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "The test message was sent to %s. If it arrives, run this again without --test.\n", v.To)
}

func remindCommand() *cobra.Command {
	var o outreach
	var at string
	var anew bool
	cmd := &cobra.Command{
		Use:   "remind POLL",
		Short: "Send their link again to those who have not voted",
		Long: `Send their link again to those who have not voted.

If it is cut short, run it again: it finishes that reminder, and begins no other.`,
	}
	o.addMailFlags(cmd, cmd.Flags())
	cmd.Flags().StringVar(&at, "at", "0s", "wait until this `time`, such as 2d or \"2030-05-01 09:00\"")
	// Gets past a message that never goes; there is no gain to measure. Off, because a server that was only down
	// looks the same, and all would be reminded twice. Turn it on if one message fails at every run
	// (journal/bugs/reminder-repeated-after-three-tries.md).
	cmd.Flags().BoolVar(&anew, "anew", false, "begin a new reminder, even if an earlier one is unfinished")
	return o.bareCommand(cmd, func(ctx context.Context, s *command.Session, poll string) error {
		now := time.Now()
		due, err := plan.ParseTime(at, now)
		if err != nil {
			return command.UsageError{Err: err}
		}
		var isSet bool
		var set organiser.Status
		err = o.withDesk(ctx, s, poll, func(desk *lentDesk) (err error) {
			if set, err = desk.Status(desk.id); err == nil {
				isSet, err = o.remindOrSet(ctx, s, desk, due, now, anew)
			}
			return err
		})
		if err != nil || !isSet {
			return err
		}
		return o.remindWhenDue(ctx, s, poll, due, len(set.Moves))
	})
}

// remindWhenDue follows any moves of the close but the first few, which were known. The desk is shut
// while it waits, so other commands can use it, and the register is read anew.
func (o *outreach) remindWhenDue(ctx context.Context, s *command.Session, poll string, due time.Time, known int) (err error) {
	for putOff := true; putOff && err == nil; {
		if !s.JSON {
			s.Note("Waiting until %s. Leave this running; Ctrl-C calls the reminder off.", display.LocalTime(due))
		}
		remind := func(desk *lentDesk) error {
			status, err := desk.Status(desk.id)
			if err != nil {
				return err
			}
			due, known = store.FollowMoves(due, status.Moves[min(known, len(status.Moves)):]), len(status.Moves)
			if putOff = time.Until(due.Round(0)) > 0; putOff {
				return nil
			}
			return o.remind(ctx, s, desk, due)
		}
		err = whenDue(ctx, due, func() error { return o.withDesk(ctx, s, poll, remind) })
	}
	return err
}

func (o *outreach) setReminder(s *command.Session, desk *lentDesk, due time.Time) error {
	if err := o.reword(s, desk.Desk, desk.id, store.KindReminder); err != nil {
		return err
	}
	return desk.Outbox.Remind(desk.id, due)
}

func (o *outreach) remind(ctx context.Context, s *command.Session, desk *lentDesk, due time.Time) error {
	if err := o.setReminder(s, desk, due); err != nil {
		return err
	}
	return sendOn(ctx, s, desk, true)
}

// remindOrSet sets a reminder that is not due yet. It begins none while one is unfinished, since this is then most likely the same command again.
func (o *outreach) remindOrSet(ctx context.Context, s *command.Session, desk *lentDesk, due, asked time.Time, anew bool) (isSet bool, err error) {
	unfinished, err := desk.Outbox.IsReminding(desk.id)
	unfinished = unfinished && !anew
	switch past := outbox.CheckReminderTime(due, asked); {
	case err != nil:
		return false, err
	case !unfinished && past != nil:
		return false, command.UsageError{Err: past}
	case !unfinished && time.Until(due) > 0:
		return true, o.setReminder(s, desk, due)
	case !unfinished:
		return false, o.remind(ctx, s, desk, due)
	}
	s.Warn("an earlier reminder was cut short, so this only finishes it, and at once; for a new reminder, run this again afterwards, or with --anew")
	if err := o.reword(s, desk.Desk, desk.id, store.KindReminder); err != nil {
		return false, err
	}
	return false, sendOn(ctx, s, desk, false)
}

// sendOn is sendAll after any pause, for a reminder that this run may have begun.
func sendOn(ctx context.Context, s *command.Session, desk *lentDesk, begun bool) error {
	if err := desk.Outbox.Pause(desk.id, false); err != nil {
		return err
	}
	start := time.Now()
	err := sendAll(ctx, s, desk)
	return cmp.Or(err, desk.Outbox.KeepLastRefusals(desk.id, start, begun))
}

// whenDue calls do at a time by the wall clock, and again for as long as the desk is in use or the network is out of reach.
func whenDue(ctx context.Context, due time.Time, do func() error) error {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
		if time.Now().Before(due.Round(0)) {
			continue
		}
		err := do()
		if !command.Is[store.InUseError](err) && !api.ReasonOf(err).Retryable() && !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
}

// sendAll runs the desk until it has nothing more to send, or the mail server gives trouble. One that asks for patience gets it.
func sendAll(ctx context.Context, s *command.Session, desk *lentDesk) error {
	before, err := desk.Status(desk.id)
	if err != nil {
		return err
	}
	if before.MailWarning != "" && before.Progress.Inviting > 0 {
		s.Warn("%s", before.MailWarning)
	}
	var toldOfDelay time.Time
	var unheard error
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	running.Go(func() { desk.RunMailing(ctx, desk.id) })
	report, clear := s.Progress("Sending")
	for ctx.Err() == nil {
		status, err := desk.Sending(desk.id)
		switch {
		case err != nil:
			return err
		case status.MailTrouble != "":
			clear()
			return command.WithHint(organiser.Problem(status.MailTrouble), goesOn)
		case !status.HasMailToSend():
			clear()
			if status, err = desk.Status(desk.id); err != nil {
				return err
			}
			return cmp.Or(s.Print(turnoutView{status: status}), checkAllSent(before, status))
		case unheard != nil:
			clear()
			return command.WithHint(unheard, goesOn)
		case status.MailDelay != "" && time.Since(toldOfDelay) > time.Hour:
			toldOfDelay = time.Now()
			s.Warn("mail is waiting, and will go on by itself; leave this running, or run it again later. %s", display.Plain(status.MailDelay))
		}
		report(max(before.Voters-status.Messages["waiting"], 0), before.Voters)
		time.Sleep(time.Second / 2)
		unheard = desk.awaitTurnoutIfReminding(ctx, s, status)
	}
	return ctx.Err()
}

const goesOn = "nobody is lost: the same command goes on from here"

// awaitTurnoutIfReminding waits no longer than the timeout. Invitations need no network.
func (d *lentDesk) awaitTurnoutIfReminding(ctx context.Context, s *command.Session, status organiser.Status) error {
	reminding, err := d.Outbox.IsReminding(d.id)
	if err != nil || (!reminding && status.Messages["waiting"] > 0) {
		return err
	}
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	return d.AwaitTurnout(ctx, d.id)
}

// checkAllSent is for when no message is waiting any more.
func checkAllSent(before, after organiser.Status) error {
	isMissed := func(r organiser.Reminder) bool { return r.Missed }
	if after.Unsent > before.Unsent || slices.ContainsFunc(after.Reminders, isMissed) {
		return api.Refuse(api.Reason_REASON_TOO_LATE, "the poll closed before all the messages were sent")
	}
	if refused := after.Messages["failed"] - before.Messages["failed"]; refused > 0 && after.IsRoll {
		return command.WithHint(fmt.Errorf("the mail server refused %s", display.Count(refused, "message")), `"quorumglass roll voters %d --only failed" says why`, after.Number)
	} else if refused > 0 {
		return command.WithHint(fmt.Errorf("the mail server refused %s", display.Count(refused, "message")),
			`"quorumglass poll voters %d --only failed" says why; "poll invite" tries them again, and "poll issue --replace" with --address corrects an address`, after.Number)
	}
	return nil
}
