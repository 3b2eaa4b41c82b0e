package pollcmd

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/paying"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/outside"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

type creation struct {
	plan      pollFlags
	issuer    issuer
	noWait    bool
	onlyQuote bool
	paying    paying.Flags
	// mail is only for a warning.
	mail outbox.Mail

	// These are for a poll of a standing roll.
	registerPath string
	standing     standingRegister
	electorate   *plan.Electorate
}

func createCommand() *cobra.Command {
	var cr creation
	cmd := &cobra.Command{
		Use:   "create [FILE]",
		Short: "Request a poll, and write its voters' passes",
		Long: `Request a poll, paid from the account of --key, write its voters' passes and
links to a CSV file, and wait until it is open.

Flags describe a poll of one question. A YAML file can hold several, under
"questions", each with text, and as its kind needs: description, kind, options, min,
max, score, labels, optional, variance, ties, seats, rule, majority, majority-of,
points, max-cost, categories and funds. An option is its text, or a map of text and any of description,
link, picture, cost and category. The file's other keys are named like the flags, which
outrank them.

If the roll has group columns, results are given for each of their groups too.

If it exits with 4, or is cut short before it prints its result, run the same command
again: it finishes the work, and does not pay twice. In a script, give --reference.`,
		Example: `  quorumglass poll create --title "Lunch?" --option Soup --option Salad --voters 30 --closes 20m
  quorumglass poll create --title Board --kind stv --seats 2 --option Ada --option Bo --option Cy --voters 30
  quorumglass poll create budget.yaml --roll members.csv
  quorumglass poll create --title "Adopt the accounts" --kind motion --roll-id 7 --earliest-close 0s`,
		Args: cobra.MaximumNArgs(1),
	}
	cmd.Flags().SortFlags = false
	cr.plan.addFlags(cmd.Flags())
	cr.issuer.addFlags(cmd.Flags())
	cmd.Flags().StringVar(&cr.registerPath, "register", "", "with --roll-id: "+standingRegisterHelp)
	// Returns sooner. Off, because the poll may yet fail to get its key, and nobody can vote until it has. Turn it
	// on in a script that checks later. Not measured, and no journal entry.
	cmd.Flags().BoolVar(&cr.noWait, "no-wait", false, "do not wait for the poll's key")
	// Shows the price and pays nothing. Off, because no poll is made. Turn it on before a large poll. There is no
	// gain to measure (journal/prices.md).
	cmd.Flags().BoolVar(&cr.onlyQuote, "quote", false, "only say what the poll would cost, and the odds that its votes could be read")
	cr.paying.Add(cmd.Flags())
	addPaceFlags(cmd.Flags(), &cr.mail)
	return command.User(cmd, func(ctx context.Context, s *command.Session, args []string) error {
		if len(args) == 1 {
			err := underFlags(cmd.Flags(), func() error { return cr.plan.load(args[0]) })
			if err != nil {
				return err
			}
		}
		return cr.run(ctx, s, cmd.Flags())
	})
}

func (cr *creation) run(ctx context.Context, s *command.Session, flags *pflag.FlagSet) error {
	spec, list, err := cr.prepare(s, flags)
	if err != nil {
		return err
	}
	key, err := s.Key()
	if err != nil {
		return err
	}
	c, err := s.Connect()
	if err != nil {
		return err
	}
	if cr.plan.RollID != 0 {
		spec, err = cr.prepareOnRoll(ctx, s, c)
		if cr.standing.Register != nil {
			defer cr.standing.Close()
		}
		if err != nil {
			return err
		}
	}
	if cr.onlyQuote {
		_, err := cr.quote(ctx, s, c, spec, list)
		return err
	}
	payment, err := cr.beginPayment(ctx, s, c, key, spec, list)
	if err != nil {
		return err
	}
	defer payment.Unlock()
	id, err := payment.Pay(ctx, s, c, func() ([]byte, error) {
		if err := payment.CheckNoOtherPoll(ctx, s, c); err != nil {
			return nil, err
		}
		if err := payment.CheckNoUnclaimedPoll(ctx, s, c, spec); err != nil {
			return nil, err
		}
		return cr.sign(ctx, s, c, key, spec, list, payment.Nonce())
	})
	if err != nil {
		return err
	}
	return cr.deliver(ctx, s, c, payment, id, list)
}

// beginPayment knows a poll by its times as they were written, since "3h" is another moment at each run.
func (cr *creation) beginPayment(ctx context.Context, s *command.Session, c *client.Client, key ed25519.PrivateKey, spec *api.JobSpec, list rollView) (*paying.Payment, error) {
	if cr.electorate != nil { // whose request differs if the roll has changed since the last run
		return paying.Begin(ctx, s, c, key, cr.paying, "poll", cr.plan.RollID, cr.plan.Poll)
	}
	timeless := proto.CloneOf(spec)
	timeless.OpensMs, timeless.EarliestCloseMs, timeless.ClosesMs, timeless.LatestCloseMs = 0, 0, 0, 0
	timeless.VotesMayShow = false // giving that flag makes no other poll
	if timeless.Committee == 0 {  // as version 2 had it, whose payments may still be saved
		timeless.Committee, timeless.Threshold = organising.SmallCommittee, cmp.Or(timeless.Threshold, organising.Majority(organising.SmallCommittee))
	}
	asked := []any{"poll", timeless, cr.plan.Closes, list.Roll}
	if cr.plan.Schedule != (plan.Schedule{}) {
		asked = append(asked, cr.plan.Schedule)
	}
	return paying.Begin(ctx, s, c, key, cr.paying, asked...)
}

// sign makes the request, after the checks that are worth making only before it is paid for.
func (cr *creation) sign(ctx context.Context, s *command.Session, c *client.Client, key ed25519.PrivateKey, spec *api.JobSpec, list rollView, nonce client.Nonce) ([]byte, error) {
	if err := cr.issuer.checkFile(); err != nil {
		return nil, err
	}
	spec, err := cr.quote(ctx, s, c, spec, list)
	if err != nil {
		return nil, err
	}
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	if cr.electorate != nil {
		if spec.RollRevision, err = cr.standing.MarkLeavers(ctx, cr.standing.ID, spec.RollRevision); err != nil {
			return nil, command.WithHint(cr.standing.explain(err), "no poll was paid for; run this command again")
		}
		return organising.New(c).SignOnRoll(ctx, key, cr.standing.Registrar(), spec, cr.plan.Details(spec), nonce)
	}
	registrar := cr.issuer.newRegistrar(nonce)
	spec.Registrar = keyfile.Public(registrar)
	spec.ListDigest = rollchange.FirstListDigest(cr.issuer.key, registrar, nonce, list.Roll)
	return organising.New(c).SignDescribed(ctx, key, spec, cr.plan.Details(spec), nonce)
}

// deliver writes a paid poll's files, and waits until it is open. The payment
// stays saved for as long as there is a reason to run the command again.
func (cr *creation) deliver(ctx context.Context, s *command.Session, c *client.Client, payment *paying.Payment, id uint64, list rollView) error {
	write, _, err := c.ReadWrite(payment.Write)
	if err != nil {
		return err
	}
	if err := checkNotOver(ctx, s, c, payment, id); err != nil {
		return err
	}
	spec := write.GetRequest()
	issued, err := cr.issue(ctx, s, c, write, id, list, payment.Resumed)
	if errors.Is(err, organiser.ErrLostPasses) {
		return explainLostPoll(err, id)
	}
	if err != nil {
		return command.WithHint(err, "poll %d is paid for; mend that, or name another file with --credentials, and run the command again: it writes the passes, and does not pay twice", id)
	}
	created := createdView{issuedView: issued, Skipped: list.Skipped, Resumed: payment.Resumed, Opens: display.LedgerTime(spec.GetOpensMs()), Closes: display.LedgerTime(spec.GetClosesMs())}
	if !cr.noWait {
		openCtx, cancel := context.WithTimeout(ctx, time.Duration(spec.GetKeygenWindowMs())*time.Millisecond+s.Timeout)
		defer cancel()
		_, err = voting.New(c).Open(openCtx, id)
		created.Open = err == nil
	}
	if printErr := s.Print(created); printErr != nil {
		return cmp.Or(err, printErr)
	}
	if errors.Is(err, client.ErrFalseAnswer) {
		return command.WithHint(err, "poll %d is paid for; run this command again with another gateway, which does not pay twice", id)
	}
	if hasEnded := command.Is[*client.FailedError](err) || api.ReasonOf(err) == api.Reason_REASON_GONE; err != nil && !hasEnded {
		return command.WithHint(err, "poll %d is paid for; run this command again to see it open, which does not pay twice", id)
	}
	return cmp.Or(err, payment.Conclude(ctx))
}

// checkNotOver forgets an earlier run's poll that has closed since: the same command may now be meant for the next one.
func checkNotOver(ctx context.Context, s *command.Session, c *client.Client, payment *paying.Payment, id uint64) error {
	if !payment.Resumed {
		return nil
	}
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	job, err := c.Job(ctx, id)
	if err != nil {
		return command.WithHint(err, "poll %d is paid for; run this command again, which does not pay twice", id)
	}
	if job.GetStage() <= api.Stage_STAGE_VOTING {
		return nil
	}
	again := "run this command again"
	if payment.Kept {
		again = "give another --reference"
	} else if err := payment.Forget(); err != nil {
		return err
	}
	return command.WithHint(api.Refuse(api.Reason_REASON_TOO_LATE, "an earlier run of this command made poll %d, which is over, and this run has made none", id),
		`"quorumglass poll show %d" says how it went; to pay for a new poll, %s`, id, again)
}

// issue writes a paid poll's register and its passes.
func (cr *creation) issue(ctx context.Context, s *command.Session, c *client.Client, write *api.Write, id uint64, list rollView, resumed bool) (issuedView, error) {
	if cr.electorate != nil {
		return issuedView{Poll: id}, cmp.Or(cr.standing.ListPoll(id), cr.keepCallback(s, cr.standing.Register, id))
	}
	config := organiser.RegisterConfig{Client: c, Job: &api.Job{Id: id, Requested: &api.Requested{Spec: write.GetRequest()}}, Dir: filepath.Dir(cr.issuer.path)}
	copy(config.Nonce[:], write.GetNonce())
	brief, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	register, err := cr.issuer.openRegisterOf(brief, s, config)
	if err != nil {
		return issuedView{}, err
	}
	defer register.Close()
	if list.File != "" {
		if err := register.KeepFirstColumns(list.read); err != nil {
			return issuedView{}, err
		}
	}
	first, err := register.Start(brief, list.Roll, resumed)
	if err != nil {
		return issuedView{}, err
	}
	if err := cr.keepCallback(s, register, id); err != nil {
		return issuedView{}, err
	}
	return cr.issuer.issue(ctx, s, c, id, register, first, list)
}

// keepCallback leaves the call to another command, since this one ends long before the poll does.
func (cr *creation) keepCallback(s *command.Session, register *organiser.Register, id uint64) error {
	if cr.plan.Callback == "" {
		return nil
	}
	s.Warn(`no node makes the callback: keep "quorumglass poll notify %d" running`, id)
	return register.SetCallbackURL(id, cr.plan.Callback)
}

// check refuses a poll that could only fail.
func (cr *creation) check(g *client.Genesis, spec *api.JobSpec) error {
	if open := time.Until(time.UnixMilli(spec.GetClosesMs())); open <= 0 || open > records.MaxDuration {
		return command.Usagef("the poll would close at %s; --closes must be in the next %.0f days", display.LocalTime(display.LedgerTime(spec.GetClosesMs())), records.MaxDuration.Hours()/24)
	}
	if _, latest := spec.CloseRange(); time.Until(time.UnixMilli(latest)) > records.MaxDuration {
		return command.Usagef("--latest-close must be in the next %.0f days", records.MaxDuration.Hours()/24)
	}
	needed := organising.WithDefaults(g, spec).GetMinBallots()
	if expected := spec.GetRollSize() + cr.plan.GivenSpare.Number; expected < needed && cr.electorate == nil {
		return command.Usagef("the poll could only fail: it needs %d ballots (--min-ballots), and has %s", needed, display.Count(expected, "voter"))
	}
	return nil
}

func (cr *creation) checkWeights(list rollView) error {
	if cr.electorate == nil {
		return explainExposed(cr.plan.CheckWeights(list.Roll))
	}
	return explainExposed(cr.plan.CheckWeightsOn(*cr.electorate))
}

func explainExposed(err error) error {
	if err == nil {
		return nil
	}
	return command.WithHint(command.UsageError{Err: err}, "give --votes-may-show, and the voting page tells the voters; or --weight-column none, and each has one vote")
}

// quote says what a poll will cost, and returns a spec that pays no more.
func (cr *creation) quote(ctx context.Context, s *command.Session, c *client.Client, spec *api.JobSpec, list rollView) (*api.JobSpec, error) {
	if err := cr.check(c.Genesis(), spec); err != nil {
		return nil, err
	}
	if err := cr.checkWeights(list); err != nil {
		return nil, err
	}
	s.WarnIfToy(c.Genesis())
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	quote, err := organising.New(c).Quote(ctx, spec)
	if err != nil {
		return nil, err
	}
	if warning := cr.mail.Warning(outbox.Addressed(list.Roll), 0, time.UnixMilli(spec.ClosesMs)); warning != "" {
		s.Warn("%s", warning)
	}
	warnOfSmallGroups(s, quote.Spec, list.Groups(list.Roll))
	voters, crowds := list.Roll.Size(), organising.Crowds(nil)
	if cr.electorate != nil {
		voters, crowds = cr.electorate.Crowds.Size(), cr.electorate.Crowds
		marks, err := cr.standing.PriceOfMarks(ctx, cr.standing.ID)
		if err != nil {
			return nil, err
		}
		if marks > 0 {
			s.Warn("members left this roll under version 3.0; telling the ledger, so that turnout leaves them out, costs %d more, once", marks)
		}
	}
	for _, warning := range organising.Warnings(quote.Spec, voters) {
		s.Warn("%s", warning)
	}
	v, err := newQuoteView(ctx, c, quote, cr.plan.Details(spec), voters)
	if err := cmp.Or(err, v.foretell(quote.Spec, list.Roll, crowds)); err != nil {
		return nil, err
	}
	if list.Encoding == roll.Windows1252 {
		v.Terms = append(v.Terms, plan.Term{Name: "Roll read as", Text: list.Encoding + `; if its groups have other letters, save it as "CSV UTF-8"`})
	}
	if cr.onlyQuote {
		if list.File != "" && !s.JSON {
			list.writeSummary(s.Notes)
		}
		v.Odds, v.Skipped = plan.Odds(quote.Spec, quote.Keepers), list.Skipped
		return nil, s.Print(v)
	}
	if !s.JSON {
		v.WriteText(s.Notes)
	}
	return quote.Spec, nil
}

func (cr *creation) prepare(s *command.Session, flags *pflag.FlagSet) (*api.JobSpec, rollView, error) {
	if err := cr.plan.settleQuestions(flags); err != nil {
		return nil, rollView{}, err
	}
	if url := cr.plan.Callback; url != "" {
		if err := outside.CheckURL(url); err != nil {
			return nil, rollView{}, command.UsageError{Err: err}
		}
	}
	if cr.plan.RollID != 0 { // which takes the network
		return nil, rollView{}, cr.issuer.readKey(s)
	}
	list, err := cr.plan.rollSource.load()
	if err != nil {
		return nil, rollView{}, err
	}
	if err := cr.issuer.readKey(s); err != nil {
		return nil, rollView{}, err
	}
	spec, err := cr.plan.spec(list, keyfile.Public(cr.issuer.key))
	return spec, list, err
}

type createdView struct {
	issuedView
	Skipped []int `json:"skipped_rows,omitempty"`
	// Resumed says that an earlier run of the command had requested it.
	Resumed bool `json:"resumed,omitempty"`
	// Open says that it has its key. It takes ballots from when it Opens.
	Open   bool      `json:"open"`
	Opens  time.Time `json:"opens,omitzero"`
	Closes time.Time `json:"closes"`
}

func (v createdView) WriteText(w io.Writer) {
	switch {
	case v.Open && v.Opens.After(time.Now()):
		fmt.Fprintf(w, "Poll %d will be open from %s until %s.\n", v.Poll, display.LocalTime(v.Opens), display.LocalTime(v.Closes))
	case v.Open:
		fmt.Fprintf(w, "Poll %d is open until %s.\n", v.Poll, display.LocalTime(v.Closes))
	default:
		fmt.Fprintf(w, "Poll %d was requested.\n", v.Poll)
	}
	v.issuedView.WriteText(w)
}

func cancelCommand() *cobra.Command {
	return command.OnPoll(&cobra.Command{
		Use:   "cancel POLL",
		Short: "Cancel a poll that has no ballot yet, and get back its fee, but not its charge",
	}, func(ctx context.Context, s *command.Session, c *client.Client, id uint64) error {
		key, err := s.Key()
		if err != nil {
			return err
		}
		job, err := c.AnyRecord(ctx, id)
		if err != nil {
			return err
		}
		if err := organising.New(c).Cancel(ctx, key, id); err != nil {
			return err
		}
		return s.Print(cancelledView{id, job.Spec().GetFee()})
	})
}

type cancelledView struct {
	Poll   uint64 `json:"cancelled"`
	Refund uint64 `json:"refund"`
}

func (v cancelledView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Poll %d is cancelled. Its fee of %s is refunded, and its charge is not.\n", v.Poll, display.Count(v.Refund, "coin"))
}
