package pollcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/paying"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

type extension struct {
	closes string
	paying paying.Flags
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
	e.paying.Add(cmd.Flags())
	return command.OnPoll(cmd, e.run)
}

// run saves its move as a payment, since "90m" is a later time at each run.
func (e *extension) run(ctx context.Context, s *command.Session, c *client.Client, id uint64) error {
	closes, err := plan.ParseTime(e.closes, time.Now())
	if err != nil {
		return command.UsageError{Err: err}
	}
	key, err := s.Key()
	if err != nil {
		return err
	}
	e.paying.About = id
	payment, err := paying.Begin(ctx, s, c, key, e.paying, "extension", id, e.closes)
	if err != nil {
		return err
	}
	defer payment.Unlock()
	job, err := c.Job(ctx, id)
	if err == nil && job.ClosesMs() != closes.UnixMilli() {
		job, err = payForMove(ctx, s, c, payment, job, func() ([]byte, error) {
			return organising.New(c).SignExtension(ctx, key, job, closes, payment.Nonce())
		})
	}
	if cut, ok := errors.AsType[organising.ProxiesEndError](err); ok {
		return command.WithHint(err, `"quorumglass roll proxy %d --until TIME" moves their end`, cut.Roll)
	}
	if api.ReasonOf(err) == api.Reason_REASON_STALE {
		return command.WithHint(err, `another move came first, so this one was not made; "quorumglass poll show %d" has the close`, id)
	}
	if err != nil {
		return err
	}
	if err := s.Print(newMovedView(job)); err != nil {
		return err
	}
	return payment.Conclude(ctx)
}

func payForMove(ctx context.Context, s *command.Session, c *client.Client, payment *paying.Payment, job *api.Job, sign func() ([]byte, error)) (*api.Job, error) {
	if _, err := payment.Pay(ctx, s, c, sign); err != nil {
		return nil, err
	}
	write, _, err := c.ReadWrite(payment.Write)
	if err != nil {
		return nil, err
	}
	return organising.New(c).JobWithMove(ctx, job, write.GetMove()), nil
}

func closeCommand() *cobra.Command {
	return command.OnPoll(&cobra.Command{
		Use:   "close POLL",
		Short: "Close a poll early",
		Long: `Close a poll in about three seconds, which is the least notice that voters get. It must
have its minimum of ballots, and be past its --earliest-close, unless everybody has
voted and nobody may change their vote. It is safe to run again.`,
		Example: `  quorumglass poll close 7 && quorumglass results 7 --wait`,
	}, func(ctx context.Context, s *command.Session, c *client.Client, id uint64) error {
		key, err := s.Key()
		if err != nil {
			return err
		}
		job, err := organising.New(c).CloseNow(ctx, key, id)
		if command.Is[*client.UnsettledError](err) {
			return command.WithHint(err, "run this command again")
		}
		if err != nil {
			return err
		}
		return s.Print(newMovedView(job))
	})
}

type movedView struct {
	Poll   uint64                `json:"poll"`
	Closes time.Time             `json:"closes"`
	Moves  resultview.CloseMoves `json:"close_moves,omitempty"`
}

func newMovedView(job *api.Job) movedView {
	return movedView{job.GetId(), display.LedgerTime(job.ClosesMs()), organising.Moves(job)}
}

func (v movedView) WriteText(w io.Writer) {
	verb := "closes"
	if v.Closes.Before(time.Now()) {
		verb = "closed"
	}
	fmt.Fprintf(w, "Poll %d %s at %s.\n", v.Poll, verb, display.LocalTime(v.Closes))
}
