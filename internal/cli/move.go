package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
)

type extension struct {
	closes string
	paying paymentFlags
}

func extendCommand() *cobra.Command {
	var e extension
	cmd := &cobra.Command{
		Use:   "extend POLL",
		Short: "Keep an open poll open for longer",
		Long: `Move an open poll's close to a later time, up to the latest close that "poll show"
gives. Voters' open pages learn of it, and the result shows each move.

If it exits with 4, or is cut short, run it again: the close is moved only once.`,
		Example: `  quorumglass poll extend 7 --closes "2030-05-02 18:00"`,
	}
	cmd.Flags().StringVar(&e.closes, "closes", "", "the new close: a `time` from now such as 90m, or a date and time")
	cmd.MarkFlagRequired("closes")
	e.paying.add(cmd.Flags())
	return pollCommandWith(cmd, e.run)
}

// run saves its move as a payment, since "90m" is a later time at each run.
func (e *extension) run(ctx context.Context, s *session, c *client.Client, id uint64) error {
	closes, err := plan.ParseTime(e.closes, time.Now())
	if err != nil {
		return usageError{err}
	}
	key, err := s.key()
	if err != nil {
		return err
	}
	e.paying.about = id
	payment, err := s.beginPayment(ctx, c, key, e.paying, "extension", id, e.closes)
	if err != nil {
		return err
	}
	defer payment.unlock()
	job, err := c.Job(ctx, id)
	if err == nil && job.ClosesMs() != closes.UnixMilli() {
		job, err = payForMove(ctx, s, c, payment, job, func() ([]byte, error) { return c.SignExtension(ctx, key, job, closes) })
	}
	if api.ReasonOf(err) == api.Reason_REASON_STALE {
		return withHint(err, `another move came first, so this one was not made; "quorumglass poll show %d" has the close`, id)
	}
	if err != nil {
		return err
	}
	if err := s.print(newMovedView(job)); err != nil {
		return err
	}
	return payment.conclude(ctx)
}

func payForMove(ctx context.Context, s *session, c *client.Client, payment *payment, job *api.Job, sign func() ([]byte, error)) (*api.Job, error) {
	if _, err := payment.pay(ctx, s, c, sign); err != nil {
		return nil, err
	}
	write, _, err := c.ReadWrite(payment.write)
	if err != nil {
		return nil, err
	}
	return c.JobWithMove(ctx, job, write.GetMove()), nil
}

func closeCommand() *cobra.Command {
	return pollCommandWith(&cobra.Command{
		Use:   "close POLL",
		Short: "Close a poll early",
		Long: `Close a poll in about three seconds, which is the least notice that voters get. It must
have its minimum of ballots, and be past its --earliest-close, unless everybody has
voted and nobody may change their vote. It is safe to run again.`,
		Example: `  quorumglass poll close 7 && quorumglass results 7 --wait`,
	}, func(ctx context.Context, s *session, c *client.Client, id uint64) error {
		key, err := s.key()
		if err != nil {
			return err
		}
		job, err := c.CloseNow(ctx, key, id)
		if is[*client.UnsettledError](err) {
			return withHint(err, "run this command again")
		}
		if err != nil {
			return err
		}
		return s.print(newMovedView(job))
	})
}

type movedView struct {
	Poll   uint64     `json:"poll"`
	Closes time.Time  `json:"closes"`
	Moves  closeMoves `json:"close_moves,omitempty"`
}

func newMovedView(job *api.Job) movedView {
	return movedView{job.GetId(), ledgerTime(job.ClosesMs()), client.Moves(job)}
}

func (v movedView) writeText(w io.Writer) {
	verb := "closes"
	if v.Closes.Before(time.Now()) {
		verb = "closed"
	}
	fmt.Fprintf(w, "Poll %d %s at %s.\n", v.Poll, verb, localTime(v.Closes))
}

type closeMoves []client.Move

func (moves closeMoves) sentences() []string { return moves.sentencesWith(localTime) }

func (moves closeMoves) sentencesWith(shown func(time.Time) string) (all []string) {
	for _, m := range moves {
		verb := "extended the poll"
		if m.To.Before(m.From) {
			verb = "brought the close forward"
		}
		all = append(all, fmt.Sprintf("At %s the organiser %s, from %s to %s.", shown(m.At), verb, shown(m.From), shown(m.To)))
	}
	return all
}

func (moves closeMoves) writeText(w io.Writer) {
	for _, sentence := range moves.sentences() {
		fmt.Fprintln(w, sentence)
	}
}
