package main

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/restage"
)

type restaging struct {
	settings           settings
	stage              restage.Stage
	profile, published string
	breakdowns         []string
}

func restageCommand() *cobra.Command {
	var r restaging
	cmd := &cobra.Command{
		Use:   "restage FILE",
		Short: "Cast a real election, budget or survey on a new network, by the command line",
		Long: `Cast a real election, budget or survey on a new network, by the command line, and audit it.
It fails unless each total is the sum of the file's ballots.

FILE is ranked ballots (.blt, or PrefLib's .toi), a Pabulib budget (.pb), or a survey (.csv)
with a column called weight, and questions in columns such as Q1, Q2_1 and Q2_2.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return r.run(cmd, args[0]) },
	}
	r.settings.addBinary(cmd)
	cmd.Flags().StringVar(&r.published, "published", "", "a JSON `file` with the winners, and perhaps the quota and stages, that the result must have")
	cmd.Flags().StringSliceVar(&r.breakdowns, "breakdowns", nil, "a survey's `columns` of groups")
	cmd.Flags().DurationVar(&r.stage.Open, "open", 5*time.Minute, "how long the voters have")
	cmd.Flags().Uint32Var(&r.stage.Committee, "committee", 11, "how many members")
	cmd.Flags().Uint32Var(&r.stage.CellMinimum, "cell-min", 0, "the survey's cell minimum (default 5)")
	cmd.Flags().StringVar(&r.profile, "profile", "standard", "toy or standard")
	cmd.Flags().StringVar(&r.stage.Dir, "dir", "", "keep the network, the poll's files and result.json in this new `folder`")
	return cmd
}

func (r restaging) run(cmd *cobra.Command, path string) error {
	election, err := restage.Read(path, r.breakdowns)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	published, err := os.ReadFile(r.published)
	if err != nil && r.published != "" {
		return err
	}
	if r.stage.Dir == "" {
		if r.stage.Dir, err = os.MkdirTemp("", "quorumglass-restage-"); err != nil {
			return err
		}
		defer os.RemoveAll(r.stage.Dir)
	}
	result, err := r.hold(cmd, election)
	if err != nil {
		return err
	}
	cmd.Printf("The audit passes, and the totals are right for everyone and for the %d of %d groups that are released.\n", result.Released(), len(result.Groups))
	if r.published == "" {
		return nil
	}
	if err := result.Compare(published); err != nil {
		return err
	}
	cmd.Println("The result is the published one.")
	return nil
}

func (r restaging) hold(cmd *cobra.Command, election *restage.Election) (_ *restage.Result, err error) {
	s := r.stage
	if s.Binary, err = findProduct(r.settings.Binary); err != nil {
		return nil, err
	}
	if s.Dir, err = filepath.Abs(s.Dir); err != nil {
		return nil, err
	}
	s.Log = cmd.OutOrStdout()
	s.Network, err = devnet.New(devnet.Config{
		Binary: s.Binary, Dir: filepath.Join(s.Dir, "network"), Profile: r.profile, Ledgers: 3, Gateways: 2, Stakes: devnet.EqualStakes(int(s.Committee) + 2),
	})
	if err != nil {
		return nil, err
	}
	defer s.Network.Stop()
	if err := s.Network.Start(cmd.Context()); err != nil {
		return nil, err
	}
	return s.Hold(cmd.Context(), election)
}
