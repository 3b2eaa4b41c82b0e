package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/liar"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
)

// castDisk is a generous guess at what one cast's networks write.
const castDisk = 1 << 30

func replicaCommand() *cobra.Command {
	var s settings
	var config liar.Config
	var casts []string
	var keep string
	cmd := &cobra.Command{
		Use:   "dishonest-replica",
		Short: "Have one replica of three, and two of five, forge, lie and fork",
		Args:  cobra.NoArgs,
	}
	s.addBinary(cmd)
	flags := cmd.Flags()
	flags.StringVar(&s.Dir, "dir", "", "keep the nodes' data under this `folder`, and not in the temporary one")
	flags.StringVar(&keep, "keep", "", "put the nodes' data and logs in this new `folder`, and leave them there")
	flags.StringVar(&config.Profile, "profile", "standard", "standard or toy")
	flags.IntVar(&config.Members, "members", trial.Members, "the size of every committee")
	flags.StringSliceVar(&casts, "casts", nil, fmt.Sprintf("play only these of %q", liar.Casts))
	flags.StringSliceVar(&config.Only, "acts", nil, "play only these of "+strings.Join(liar.Acts(), ", "))
	// Saves the six minutes of the last five acts (docs/lab.md). Off, because their lies then go untried. Turn it
	// on for a first look (journal/lying-replica.md).
	flags.BoolVar(&config.Quick, "quick", false, "leave out the acts that take a network of their own, and minutes")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		chosen := slices.DeleteFunc(slices.Clone(liar.Casts), func(c liar.Cast) bool { return casts != nil && !slices.Contains(casts, c.String()) })
		unknown := func(act string) bool { return !slices.Contains(liar.Acts(), act) }
		if len(chosen) < len(casts) || slices.ContainsFunc(config.Only, unknown) {
			return fmt.Errorf("there is no such cast or act; see %s --help", cmd.CommandPath())
		}
		config.Binary, err = findProduct(s.Binary)
		if err != nil {
			return err
		}
		config.Dir = keep
		if keep == "" {
			var remove func() error
			config.Dir, remove, err = lab.Scratch(s.Dir, uint64(len(chosen))*castDisk)
			if err != nil {
				return err
			}
			defer remove()
		}
		return playCasts(cmd, chosen, config)
	}
	return cmd
}

// playCasts plays them side by side, since each mostly waits for its polls to close.
func playCasts(cmd *cobra.Command, casts []liar.Cast, config liar.Config) error {
	findings := make([]trial.Trial, len(casts))
	var playing errgroup.Group
	for i, cast := range casts {
		playing.Go(func() error { return liar.Run(cmd.Context(), cast, config, &findings[i]) })
	}
	if err := playing.Wait(); err != nil {
		return err
	}
	out, passed := cmd.OutOrStdout(), true
	for i, cast := range casts {
		fmt.Fprintf(out, "%s, with Q = %d\n", cast, cast.Signers)
		passed = findings[i].Conclude(out, nil) && passed
		fmt.Fprintln(out)
	}
	if !passed {
		fmt.Fprintln(out, "FAIL:", cmd.Name())
		return errDoesNotCount
	}
	fmt.Fprintln(out, "PASS:", cmd.Name())
	return nil
}
