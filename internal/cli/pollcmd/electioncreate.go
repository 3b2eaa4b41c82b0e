package pollcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/paying"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
)

const electionFileHelp = `The YAML file has a title, a roll, and contests:

  title: Elections 2027
  roll: members.csv
  closes: 48h
  contests:
    - {title: President, options: [Ada, Bram]}
    - {title: Seat for the North, for: {region: North}, options: [Chen, Dara]}

The roll is a file, or the number of a standing roll. A contest has a poll's keys, as in
"poll create --help", with one question's keys or a list of questions. Its "for" names
columns of the roll, each with the group or list of groups that may vote. The file's
other keys, and the flags, hold for each contest that does not have its own.
Results are given by group only for the columns that group-column names.`

// An electionCreation makes its roll as "roll create" does, unless that exists.
type electionCreation struct {
	rollCreation
	file         electionFile
	plan         *plan.Election
	registerPath string
	// isRollNew says that this very run has made the roll, which so has no contests.
	isRollNew bool
	noWait    bool

	launch   election.Launch
	register standingRegister
	// isChecked says that this run has quoted the contests.
	isChecked bool
}

// ElectionCommands returns those that read an election's file.
func ElectionCommands() []*cobra.Command {
	var quoting, creating electionCreation
	quote := quoting.command(quoting.onlyQuote, &cobra.Command{
		Use:   "quote FILE",
		Short: "Say what each contest would ask and cost, and pay nothing",
		Long:  "Say what each contest of an election would ask and cost, and pay nothing.\n\n" + electionFileHelp,
	})
	create := creating.command(creating.create, &cobra.Command{
		Use:   "create FILE",
		Short: "Launch an election, and write one link for each member",
		Long: `Pay for an election from the account of --key, write one link for each member to a
CSV file, and wait until every contest is open.

` + electionFileHelp + `

If it fails or is cut short once it has begun to pay, run the same command again: it
launches the contests that are missing, and pays for none twice. In a script, give --reference.`,
		Example: "  quorumglass election create election.yaml --credentials links.csv",
	})
	// As for a poll. Off, because a contest may yet fail to get its key, and the same command then no longer replaces it.
	// Turn it on in a script that gives --reference, and runs it again later. Not measured (journal/election-of-contests.md).
	create.Flags().BoolVar(&creating.noWait, "no-wait", false, "do not wait for the contests' keys")
	creating.paying.Add(create.Flags())
	return []*cobra.Command{quote, create}
}

func (ec *electionCreation) command(run func(context.Context, *command.Session) error, cmd *cobra.Command) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	flags := cmd.Flags()
	flags.SortFlags = false
	ec.issuer.addFlags(flags)
	flags.StringVar(&ec.registerPath, "register", "", "if the roll is a number: "+standingRegisterHelp)
	ec.file.addFlags(flags)
	return command.User(cmd, func(ctx context.Context, s *command.Session, args []string) (err error) {
		if ec.plan, err = ec.file.load(args[0], flags); err != nil {
			return err
		}
		if ec.file.RollID == 0 {
			if ec.members, ec.sample, err = ec.file.readRoll(ec.plan); err != nil {
				return err
			}
		}
		if err := ec.issuer.readKey(s); err != nil {
			return err
		}
		if ec.client, err = s.Connect(); err != nil {
			return err
		}
		ec.launch = election.Launch{Client: organising.New(ec.client), Limit: s.Limit}
		defer func() {
			if ec.register.Register != nil {
				ec.register.Close()
			}
		}()
		return run(ctx, s)
	})
}

func (ec *electionCreation) openRegister(ctx context.Context, s *command.Session) (err error) {
	ec.register, err = ec.issuer.openStanding(ctx, s, ec.file.RollID, organiser.RegisterConfig{Client: ec.client, File: ec.registerPath})
	return err
}

// draft goes by the register. Until the roll is made it goes by the file, which will do for a quote.
func (ec *electionCreation) draft(ctx context.Context, s *command.Session, now time.Time) (*election.Draft, error) {
	var whole plan.Electorate
	columns := ec.sample.read
	if ec.register.Register == nil {
		write, crowds, err := organiser.RollToMake(ec.issuer.key, ec.members)
		if err != nil {
			return nil, err
		}
		whole.Roll = &api.VoterRoll{Id: election.UnmadeRoll, Registrar: write.Registrar, Size: write.Size, Breakdowns: write.Breakdowns}
		whole.Crowds, whole.Decimals = crowds, ec.members.Decimals
	} else {
		ctx, cancel := s.Limit(ctx)
		defer cancel()
		var err, unread error
		whole, err = ec.register.Electorate(ctx)
		if columns, unread = ec.register.Columns(); cmp.Or(err, unread) != nil {
			return nil, ec.register.explain(cmp.Or(err, unread))
		}
	}
	d, err := ec.plan.Draft(whole, columns.Groups, now)
	if err != nil {
		return nil, ec.file.explain(err)
	}
	return d, checkElectionPhrases(ec.plan, d)
}

func (ec *electionCreation) quote(ctx context.Context, s *command.Session, d *election.Draft) (v electionQuoteView, quotes election.Quotes, err error) {
	if len(d.Slips) > 0 {
		return v, nil, command.WithHint(command.Usagef("%s: %s", ec.file.path, strings.Join(d.Slips, "; ")),
			"mend the roll, or name such a group in a contest's for:; if its members are meant to have no such contest, give --leave-groups-out")
	}
	s.WarnIfToy(ec.client.Genesis())
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	quotes, err = d.Quote(ctx, ec.launch.Client)
	for i := range ec.plan.Contests {
		if refusal := election.At(err, i); api.ReasonOf(refusal) == api.Reason_REASON_INVALID_JOB && command.Is[*election.PartialError](err) {
			return v, nil, fmt.Errorf("%s: %w", ec.file.path, plan.ContestError{Contest: &ec.plan.Contests[i], Err: refusal})
		}
	}
	if err != nil {
		return v, nil, err
	}
	var forRoll uint64
	if ec.register.Register == nil {
		var settings client.Settings
		settings, err = ec.client.Settings(ctx)
		forRoll = price.NewRoll(settings.Settings, 0)
	} else {
		forRoll, err = ec.register.PriceOfMarks(ctx, ec.register.ID)
	}
	if err == nil {
		v, err = newElectionQuoteView(d, quotes, forRoll, ec.sample)
	}
	return v, quotes, err
}

func (ec *electionCreation) onlyQuote(ctx context.Context, s *command.Session) error {
	if ec.file.RollID != 0 {
		if err := ec.openRegister(ctx, s); err != nil {
			return err
		}
	}
	d, err := ec.draft(ctx, s, time.Now())
	if err != nil {
		return err
	}
	v, _, err := ec.quote(ctx, s, d)
	if err != nil {
		return err
	}
	return s.Print(v)
}

// check finds all that would stop the launch halfway, as far as that can be known before it begins.
func (ec *electionCreation) check(ctx context.Context, s *command.Session, saved *paying.Launch) error {
	if ec.isChecked || saved.HasContests() {
		return nil
	}
	if err := saved.CheckNoOther(); err != nil {
		return err
	}
	d, err := ec.draft(ctx, s, saved.Now())
	if err != nil {
		return err
	}
	v, quotes, err := ec.quote(ctx, s, d)
	if err != nil {
		return err
	}
	if ec.isChecked = true; !s.JSON {
		v.WriteText(s.Notes)
	}
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	return ec.launch.CheckFunds(ctx, quotes, v.ForRoll)
}

func (ec *electionCreation) create(ctx context.Context, s *command.Session) (err error) {
	if ec.launch.Payer, err = s.Key(); err != nil {
		return err
	}
	asked := []any{ec.plan, ec.file.RollID, ec.issuer.key.Public()}
	if ec.members != nil {
		asked = append(asked, ec.members.Checksum)
	}
	saved, err := paying.BeginLaunch(ctx, s, ec.client, ec.launch.Payer, ec.paying, asked...)
	if err != nil {
		return err
	}
	defer saved.Unlock()
	if err := saved.CheckNotOver(); err != nil {
		return err
	}
	ec.launch.Journal = saved.Journal
	v := createdElectionView{Resumed: !saved.IsEmpty(), Skipped: ec.sample.Skipped}
	if err = ec.provideRoll(ctx, s, saved, &v); err == nil {
		err = ec.launchContests(ctx, s, &v)
	}
	if err != nil && !saved.IsEmpty() && !errors.Is(err, errRollClosed) {
		if !api.ReasonOf(err).Retryable() && command.Judge(err).Hint != "" {
			return command.WithHint(err, "%s; then %s", command.Judge(err).Hint, finishLaunch)
		}
		return command.WithHint(err, finishLaunch)
	}
	if err != nil {
		return err
	}
	return saved.Conclude(ctx)
}

const finishLaunch = "the launch is not finished: run the same command again, which launches what is missing and pays for nothing twice"

// provideRoll leaves the register open, and the links written.
func (ec *electionCreation) provideRoll(ctx context.Context, s *command.Session, saved *paying.Launch, v *createdElectionView) (err error) {
	if v.Roll, v.File = ec.file.RollID, ec.issuer.path; v.Roll == 0 {
		v.Roll, err = ec.payForRoll(ctx, s, saved)
	}
	if err == nil {
		err = ec.checkOpen(ctx, s, v.Roll)
	}
	if err == nil && ec.file.RollID != 0 {
		err = ec.openRegister(ctx, s)
	} else if err == nil {
		v.File = cmp.Or(v.File, fmt.Sprintf("roll-%d-credentials.csv", v.Roll))
		var register standingRegister
		if register, err = ec.enrol(ctx, s, v.Roll); err == nil {
			ec.register = register
		}
	}
	if err != nil {
		return err
	}
	if err := ec.check(ctx, s, saved); err != nil {
		return err
	}
	// The links come before any contest, and the roll may have changed since an earlier run wrote them.
	if v.Register = ec.register.File; v.File == "" || (saved.HasContests() && command.CheckAbsent(v.File) != nil) {
		return nil
	}
	return ec.issuer.writePasses(ctx, s, v.File, ec.register.Register, ec.register.Members)
}

func (ec *electionCreation) payForRoll(ctx context.Context, s *command.Session, saved *paying.Launch) (roll uint64, err error) {
	shared := ec.file.Poll
	ec.written = plan.Poll{Title: shared.Title, Organiser: shared.Organiser, Contact: shared.Contact, Language: shared.Language, Translations: shared.Translations, VotesMayShow: shared.VotesMayShow}
	roll, ec.isRollNew, err = saved.PayForRoll(ctx, s, ec.client, func(nonce client.Nonce) ([]byte, error) {
		if err := ec.check(ctx, s, saved); err != nil {
			return nil, err
		}
		return ec.sign(ctx, s, ec.launch.Payer, nonce)
	})
	return roll, err
}

// launchContests prints what exists even if it fails.
func (ec *electionCreation) launchContests(ctx context.Context, s *command.Session, v *createdElectionView) error {
	d, err := ec.draft(ctx, s, ec.launch.Journal.Now())
	if err != nil {
		return err
	}
	marking, cancel := s.Limit(ctx)
	revision, err := ec.register.MarkLeavers(marking, ec.register.ID, d.Requests[0].Spec.RollRevision)
	if cancel(); err != nil {
		return ec.register.explain(err)
	}
	for _, r := range d.Requests {
		r.Spec.RollRevision = revision
	}
	ec.launch.Registrar = ec.register.Registrar()
	if err := ec.seekByReference(ctx, s, d); err != nil {
		return err
	}
	e, failure := ec.launch.Request(ctx, d)
	if e == nil {
		return failure
	}
	for _, poll := range e.Polls() {
		if poll != 0 {
			failure = errors.Join(failure, ec.register.ListPoll(poll))
		}
	}
	if failure == nil && !ec.noWait {
		failure = ec.launch.AwaitKeys(ctx, e)
	}
	v.describe(d, e, ec.launch.Journal)
	return cmp.Or(failure, s.Print(v))
}
