package nodecmd

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/node/operator"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

type operatorView struct {
	Identity   display.HexBytes `json:"identity"`
	Name       string           `json:"name,omitempty"`
	Status     string           `json:"status"`
	Stake      uint64           `json:"stake"`
	Epoch      uint64           `json:"epoch"`
	Committees uint64           `json:"committees"`
	OpenPolls  uint32           `json:"open_polls"`
	Earned     uint64           `json:"earned"`
	Balance    uint64           `json:"balance"`
}

var statusMeanings = map[string]string{
	"present":   "it can be drawn",
	"away":      "the ledger has not heard from it lately; is it running?",
	"set aside": `it kept missing its work, and is not drawn for a while; run "quorumglass doctor"`,
	"leaving":   "keep it running until its open polls have ended and it has handed its ballots over; the stake may be held for longer",
	"left":      "its stake is back in its account, and it may be stopped",
}

func operatorStatus(o *api.Operator) string {
	switch {
	case o.GetLeft():
		return "left"
	case o.GetLeaving():
		return "leaving"
	case o.GetAway():
		return "away"
	case o.GetAsideUntilMs() != 0:
		return "set aside"
	}
	return "present"
}

func (v operatorView) WriteText(w io.Writer) {
	display.Table(w, func(w io.Writer) {
		fmt.Fprintf(w, "Operator\t%s\n", v.Identity)
		if v.Name != "" {
			fmt.Fprintf(w, "Calls itself\t%q\n", v.Name)
		}
		fmt.Fprintf(w, "Status\t%s: %s\n", v.Status, statusMeanings[v.Status])
		fmt.Fprintf(w, "Stake\t%d\n", v.Stake)
		fmt.Fprintf(w, "Key epoch\t%d\n", v.Epoch)
		fmt.Fprintf(w, "Committees\t%d, of which %d open\n", v.Committees, v.OpenPolls)
		fmt.Fprintf(w, "Earned\t%d\n", v.Earned)
		fmt.Fprintf(w, "Balance\t%d\n", v.Balance)
	})
}

// WithOperatorTools adds to the command that runs an operator those that its owner types.
func WithOperatorTools(node *cobra.Command) *cobra.Command {
	var keysDir string
	useIdentity := func(s *command.Session) { s.KeyPath = filepath.Join(keysDir, operator.IdentityFile) }

	status := command.Network(&cobra.Command{
		Use:               "status [IDENTITY]",
		Aliases:           []string{"earnings"},
		Short:             "Show an operator's standing and earnings; by default that of --keys",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}, func(ctx context.Context, s *command.Session, c *client.Client, args []string) error {
		useIdentity(s)
		identity, err := s.PublicKey(args)
		if err != nil {
			return command.WithHint(err, "give an operator's public key, or its keys folder with --keys")
		}
		return showOperator(ctx, s, c, identity)
	})
	writing := func(cmd *cobra.Command, write func(ctx context.Context, c *client.Client, key ed25519.PrivateKey, args []string) error) *cobra.Command {
		return command.Network(cmd, func(ctx context.Context, s *command.Session, c *client.Client, args []string) error {
			useIdentity(s)
			key, err := s.Key()
			if err != nil {
				return command.WithHint(err, "name the operator's keys folder with --keys")
			}
			if err := write(ctx, c, key, args); err != nil {
				return err
			}
			return showOperator(ctx, s, c, keyfile.Public(key))
		})
	}
	leave := writing(&cobra.Command{
		Use:   "leave",
		Short: "Stop being drawn, and get the stake back once its polls have ended and its ballots are handed over",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, c *client.Client, key ed25519.PrivateKey, _ []string) error {
		return c.Leave(ctx, key)
	})
	name := writing(&cobra.Command{
		Use:   "name NAME",
		Short: "Publish a name, which is shown as the operator's own claim",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, c *client.Client, key ed25519.PrivateKey, args []string) error {
		if err := genesis.CheckName(args[0]); err != nil {
			return command.UsageError{Err: err}
		}
		return c.Submit(ctx, key, &api.Write{Action: &api.Write_Register{Register: &api.Register{Name: args[0]}}})
	})
	for _, cmd := range []*cobra.Command{status, name, leave} {
		cmd.Flags().StringVar(&keysDir, "keys", "keys", "the operator's keys `folder`")
		cmd.Flags().MarkHidden("key")
		node.AddCommand(cmd)
	}
	return node
}

func showOperator(ctx context.Context, s *command.Session, c *client.Client, identity []byte) error {
	o, err := c.Operator(ctx, identity)
	if api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND {
		return command.WithHint(err, `an operator registers itself when "quorumglass operator" first runs with a funded account`)
	} else if err != nil {
		return err
	}
	balance, err := c.Balance(ctx, identity)
	if err != nil {
		return err
	}
	return s.Print(operatorView{
		Identity:   identity,
		Name:       o.GetName(),
		Status:     operatorStatus(o),
		Stake:      o.GetStake(),
		Epoch:      o.GetKey().GetEpoch(),
		Committees: o.GetCommittees(),
		OpenPolls:  o.GetOpenJobs(),
		Earned:     o.GetEarned(),
		Balance:    balance,
	})
}
