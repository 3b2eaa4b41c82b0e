package cli

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/plan"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

type creation struct {
	plan      pollFlags
	issuer    issuer
	noWait    bool
	onlyQuote bool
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
max, score, labels, optional, variance and ties. Its other keys are named like the
flags, which outrank them.

If the roll has a group column, results are given for each group too.`,
		Example: `  quorumglass poll create --title "Lunch?" --option Soup --option Salad --voters 30 --closes 20m
  quorumglass poll create budget.yaml --roll members.csv`,
		Args: cobra.MaximumNArgs(1),
	}
	cmd.Flags().SortFlags = false
	cr.plan.addFlags(cmd.Flags())
	cr.issuer.addFlags(cmd.Flags())
	cmd.Flags().BoolVar(&cr.noWait, "no-wait", false, "do not wait for the poll's key")
	cmd.Flags().BoolVar(&cr.onlyQuote, "quote", false, "only say what the poll would cost, and the odds that its votes could be read")
	return userCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if len(args) == 1 {
			err := underFlags(cmd.Flags(), func() error { return cr.plan.load(args[0]) })
			if err != nil {
				return err
			}
		}
		return cr.run(ctx, s, cmd.Flags())
	})
}

func (cr *creation) run(ctx context.Context, s *session, flags *pflag.FlagSet) error {
	spec, list, err := cr.prepare(s, flags)
	if err != nil {
		return err
	}
	key, err := s.key()
	if err != nil {
		return err
	}
	c, err := s.connect()
	if err != nil {
		return err
	}
	if open := time.Until(time.UnixMilli(spec.GetClosesMs())); open <= 0 || open > records.MaxDuration {
		return usagef("the poll would close at %s; --closes must be in the next %.0f days", localTime(ledgerTime(spec.GetClosesMs())), records.MaxDuration.Hours()/24)
	}
	needed := client.WithDefaults(c.Genesis(), spec).GetMinBallots()
	if expected := spec.GetRollSize() + cr.plan.GivenSpare.Number; expected < needed {
		return usagef("the poll could only fail: it needs %d ballots (--min-ballots), and has %s", needed, count(expected, "voter"))
	}
	s.warnIfToy(c.Genesis())
	spec, err = cr.quote(ctx, s, c, spec)
	if err != nil || cr.onlyQuote {
		return err
	}
	s.warnOfSmallGroups(spec, list.Roll)
	requestCtx, cancel := s.limit(ctx)
	id, err := c.Request(requestCtx, key, spec)
	cancel()
	if err != nil {
		return hintIfUnanswered(err, `the poll may exist all the same; look with "quorumglass poll list --mine" before you ask again`)
	}
	register := newRegister(c.Genesis(), id, filepath.Dir(cr.issuer.path))
	register.Voters = list.Roll
	issued, err := cr.issuer.issue(ctx, s, c, spec, register, 0, list)
	if err != nil {
		return withHint(err, `poll %d was requested; get its passes with "quorumglass poll issue %d --first 0" and the same --roll or --voters`, id, id)
	}
	created := createdView{issuedView: issued, Closes: ledgerTime(spec.GetClosesMs())}
	if !cr.noWait {
		openCtx, cancel := context.WithTimeout(ctx, time.Duration(spec.GetKeygenWindowMs())*time.Millisecond+s.timeout)
		defer cancel()
		_, err = c.Open(openCtx, id)
		created.Open = err == nil
	}
	if printErr := s.print(created); err == nil {
		return printErr
	}
	return err
}

// quote says what a poll will cost, and returns a spec that pays no more.
func (cr *creation) quote(ctx context.Context, s *session, c *client.Client, spec *api.JobSpec) (*api.JobSpec, error) {
	ctx, cancel := s.limit(ctx)
	defer cancel()
	quote, err := c.Quote(ctx, spec)
	if err != nil {
		return nil, err
	}
	v := quoteView{Fee: quote.Fee, Charge: quote.Charge, Total: quote.Total()}
	if cr.onlyQuote {
		v.Odds = plan.Odds(quote.Spec)
		return nil, s.print(v)
	}
	if !s.json {
		v.writeText(s.notes)
	}
	return quote.Spec, nil
}

type quoteView struct {
	Fee    uint64 `json:"fee"`
	Charge uint64 `json:"charge"`
	Total  uint64 `json:"total"`
	Odds   string `json:"-"`
}

func (v quoteView) writeText(w io.Writer) {
	fmt.Fprintf(w, "This poll costs %d: a fee of %d, which comes back if it fails, and a charge of %d, which does not.\n", v.Total, v.Fee, v.Charge)
	if v.Odds != "" {
		fmt.Fprintln(w, v.Odds)
	}
}

func (cr *creation) prepare(s *session, flags *pflag.FlagSet) (*api.JobSpec, rollView, error) {
	questions, err := cr.plan.questions(flags)
	if err != nil {
		return nil, rollView{}, err
	}
	list, err := cr.plan.rollSource.load()
	if err != nil {
		return nil, rollView{}, err
	}
	if err := cr.issuer.prepare(s); err != nil {
		return nil, rollView{}, err
	}
	spec, err := cr.plan.spec(questions, list.Roll, keyfile.Public(cr.issuer.registrar))
	return spec, list, err
}

type createdView struct {
	issuedView
	Open   bool      `json:"open"`
	Closes time.Time `json:"closes"`
}

func (v createdView) writeText(w io.Writer) {
	if v.Open {
		fmt.Fprintf(w, "Poll %d is open until %s.\n", v.Poll, localTime(v.Closes))
	} else {
		fmt.Fprintf(w, "Poll %d was requested.\n", v.Poll)
	}
	v.issuedView.writeText(w)
}

func cancelCommand() *cobra.Command {
	return pollCommandWith(&cobra.Command{
		Use:   "cancel POLL",
		Short: "Cancel a poll that has no ballot yet, and get its fee back",
	}, func(ctx context.Context, s *session, c *client.Client, id uint64) error {
		key, err := s.key()
		if err != nil {
			return err
		}
		if err := c.Cancel(ctx, key, id); err != nil {
			return err
		}
		return s.print(cancelledView{id})
	})
}

type cancelledView struct {
	Poll uint64 `json:"cancelled"`
}

func (v cancelledView) writeText(w io.Writer) {
	fmt.Fprintf(w, "Poll %d is cancelled, and its fee refunded.\n", v.Poll)
}
