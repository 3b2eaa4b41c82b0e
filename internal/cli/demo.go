package cli

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/auditcmd"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/resultview"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const (
	demoOperators = 14
	demoWindow    = time.Minute
	demoFee       = 1000

	// Starting the network is work of the same kind as making the poll's key, so it
	// shows how long this machine needs. The poll stays open for several times that.
	demoVotingPerStart = 6
	minDemoVoting      = 12 * time.Second
	maxDemoVoting      = 5 * time.Minute
)

// A demo runs one poll on a network of its own, and tells what happens.
type demo struct {
	*command.Session
	host   string
	port   int
	voters int
	voting time.Duration
	stay   bool

	network *devnet.Network
	client  *client.Client
	began   time.Time
	saying  sync.Mutex
}

func demoCommand() *cobra.Command {
	var d demo
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run a poll from request to audit on a network on this machine",
		Long: `Start a network on this machine, run a poll with simulated voters, kill a member of
its committee on the way, and print and audit the tally. On a terminal the network
then stays up until Ctrl-C, with a console, a sample roll and
a mailbox for polls of your own. Nothing is left behind.

This one machine is every party and holds every key, so it could read any ballot.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			d.Session = &command.Session{Out: cmd.OutOrStdout(), Notes: cmd.ErrOrStderr()}
			return d.run(cmd.Context())
		},
	}
	cmd.Flags().StringVar(&d.host, "host", loopback, "the gateways' `address`; give this machine's own to vote from a phone")
	cmd.Flags().IntVar(&d.port, "port", 8080, "the first gateway's port, or the next free one")
	cmd.Flags().IntVar(&d.voters, "voters", 100, "how many simulated voters")
	cmd.Flags().DurationVar(&d.voting, "closes", 0, "how long after its request the poll closes (default 12s, or more on a slow machine)")
	// Keeps the network up to be tried. Off, so that a script which runs the demo ends. Turn it on under a pipe or
	// a service. Not measured, and no journal entry.
	cmd.Flags().BoolVar(&d.stay, "stay", false, "stay up afterwards even if the output is not a terminal")
	return cmd
}

func (d *demo) say(format string, args ...any) {
	d.saying.Lock()
	defer d.saying.Unlock()
	fmt.Fprintf(d.Out, "%5.1fs  %s\n", time.Since(d.began).Seconds(), fmt.Sprintf(format, args...))
}

func (d *demo) run(ctx context.Context) error {
	d.began = time.Now()
	dir, err := os.MkdirTemp("", "quorumglass-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if err := d.found(dir); err != nil {
		return err
	}
	defer d.network.Stop()
	d.say("Starting %d ledger replicas, %d gateways and %d operators, each a process of its own",
		len(d.network.Ledgers), len(d.network.Gateways), len(d.network.Operators))
	if err := d.network.Start(ctx); err != nil {
		return err
	}
	if d.voting == 0 {
		d.voting = demoVoting(time.Since(d.began))
	}
	if err := d.runPoll(ctx); err != nil {
		return err
	}
	if !d.stay && !command.IsTerminal(d.Out) {
		return nil
	}
	return d.play(ctx)
}

// demoVoting is how long the poll stays open on a network that took so long to start.
func demoVoting(start time.Duration) time.Duration {
	return min(max(demoVotingPerStart*start, minDemoVoting), maxDemoVoting).Round(time.Second)
}

func (d *demo) found(dir string) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	// Only gateways need be reachable from a phone. Their ports come first.
	const gateways, roomForGateways = 2, 20
	public, private := devnet.FreePorts(d.host, d.port), devnet.FreePorts(loopback, d.port+roomForGateways)
	d.network, err = devnet.New(devnet.Config{
		Binary:   binary,
		Dir:      dir,
		Profile:  "standard",
		Ledgers:  3,
		Gateways: gateways,
		Stakes:   devnet.EqualStakes(demoOperators),
		Priced:   true,
		Address: func(node *devnet.Node) (string, error) {
			if node.Kind == devnet.Gateway {
				return public(node)
			}
			return private(node)
		},
	})
	if err != nil {
		return err
	}
	d.Gateways = d.network.GatewayURLs()
	d.client, err = client.New(client.Config{Genesis: d.network.Genesis, Gateways: d.Gateways})
	return err
}

// request asks for a poll of one question. The treasury is also its registrar.
func (d *demo) request(ctx context.Context, voters int, voting time.Duration, text string, options ...string) (uint64, error) {
	return organising.New(d.client).Request(ctx, d.network.Treasury, &api.JobSpec{
		Title:           text,
		Questions:       []*api.Question{{Text: text, Options: options, Min: 1, Max: 1}},
		Committee:       organising.SmallCommittee,
		Threshold:       organising.Majority(organising.SmallCommittee),
		Registrar:       keyfile.Public(d.network.Treasury),
		MaxVoters:       uint32(voters),
		MaxWeight:       uint64(voters),
		MinBallots:      1,
		ClosesMs:        time.Now().Add(voting).UnixMilli(),
		KeygenWindowMs:  max(demoWindow, voting).Milliseconds(),
		DecryptWindowMs: demoWindow.Milliseconds(),
		Fee:             demoFee,
	})
}

func (d *demo) runPoll(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, d.voting+3*demoWindow)
	defer cancel()
	id, err := d.request(ctx, d.voters, d.voting, "What should go on the old car park?",
		"A public garden", "A library", "A covered market", "Leave it as it is")
	if err != nil {
		return err
	}
	d.say("Requested poll %d for %d voters, to close in %v", id, d.voters, d.voting)

	var sent []uint64
	work, workCtx := errgroup.WithContext(ctx)
	work.Go(func() error { return d.narrate(workCtx, id) })
	work.Go(func() (err error) {
		sent, err = d.simulateVoters(workCtx, id)
		return err
	})
	if err := work.Wait(); err != nil {
		return err
	}
	result, err := observing.New(d.client).Result(ctx, id)
	if err != nil {
		return err
	}
	if !slices.Equal(result.Counts, sent) {
		return command.CheckError{Err: fmt.Errorf("the tally is %v, and the voters' own count is %v", result.Counts, sent)}
	}
	d.say("The tally equals the simulated voters' own count")

	report, err := audit.Live(ctx, d.client, id, audit.Options{})
	if err != nil {
		return err
	}
	if !report.Established {
		return auditcmd.PrintAudit(d.Session, report, false)
	}
	d.say("The poll passes. A full audit has checked every ballot and proof, and establishes this result:")
	v := resultview.New(result)
	v.WriteQuestions(d.Out, v.Questions)
	return nil
}

// narrate says when each stage begins, and when each quarter of the voters has voted.
func (d *demo) narrate(ctx context.Context, id uint64) error {
	var lastStage api.Stage
	var lastQuarter int
	for job, err := range d.client.Follow(ctx, id) {
		if err != nil {
			return err
		}
		stage, quarter := job.GetStage(), 4*int(job.GetTurnout().GetBallots())/d.voters
		if stage != lastStage {
			d.say("%-10s  %s", stage.Name(), announce(job))
		} else if quarter != lastQuarter {
			d.say("%-10s  %s", stage.Name(), resultview.DescribeProgress(job))
		}
		lastStage, lastQuarter = stage, quarter
	}
	return nil
}

func announce(job *api.Job) string {
	n, t := job.Spec().GetCommittee(), job.Spec().GetThreshold()
	switch job.GetStage() {
	case api.Stage_STAGE_KEYGEN:
		return fmt.Sprintf("%d operators were drawn by lot; together they make a key that nobody will hold", n)
	case api.Stage_STAGE_VOTING:
		return "each ballot is encrypted to that key, with a proof that it is valid"
	case api.Stage_STAGE_DECRYPTING:
		return fmt.Sprintf("the sum of %s is fixed; any %d members can open that, and only that", display.Count(job.GetTurnout().GetBallots(), "ballot"), t)
	}
	return resultview.DescribeProgress(job)
}

// simulateVoters spreads the ballots over most of the voting time, kills a
// member halfway through, and returns the counts of the votes that got receipts.
func (d *demo) simulateVoters(ctx context.Context, id uint64) ([]uint64, error) {
	poll, err := voting.New(d.client).Open(ctx, id)
	if err != nil {
		return nil, err
	}
	spec := poll.Job.Spec()
	counts := make([]uint64, len(spec.GetQuestions()[0].GetOptions()))
	gap := time.Until(time.UnixMilli(spec.GetClosesMs())) * 3 / 4 / time.Duration(d.voters)

	var mu sync.Mutex
	var voters errgroup.Group
	voters.SetLimit(256)
	start := time.Now()
	for serial := 0; serial < d.voters && ctx.Err() == nil; serial++ {
		time.Sleep(time.Until(start.Add(time.Duration(serial) * gap)))
		if serial == d.voters/2 {
			d.killDealer(poll.Job)
		}
		voters.Go(func() error {
			choice := min(rand.IntN(len(counts)), rand.IntN(len(counts))) // the first options are liked best
			err := d.vote(ctx, poll, serial, choice)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				counts[choice]++
			} else if api.ReasonOf(err) == api.Reason_REASON_TOO_LATE {
				return nil // a slow machine only lowers the turnout
			}
			return err
		})
	}
	return counts, voters.Wait()
}

func (d *demo) vote(ctx context.Context, poll *voting.Poll, serial, choice int) error {
	pass := organising.New(d.client).Issue(d.network.Treasury, poll.Job.GetId(), uint32(serial), 1)
	ballot, err := poll.Make(pass, []voting.Answer{{choice}})
	if err == nil {
		_, err = voting.New(d.client).Cast(ctx, ballot.Data)
	}
	return err
}

func (d *demo) killDealer(job *api.Job) {
	member := job.GetDealings()[0].GetMember()
	node := d.network.Operator(job.GetDrawn().GetCommittee()[member-1].GetOperator())
	node.Kill()
	d.say("%-10s  killed member %d (%s), which helped to make the key", "Fault", member, node.Name)
}
