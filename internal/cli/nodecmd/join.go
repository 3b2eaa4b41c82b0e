package nodecmd

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func joinCommand() *cobra.Command {
	var founder ceremony.Founder
	var keeper *string
	cmd := &cobra.Command{
		Use:   "join FOLDER --number N --keeper KEY --keys FOLDER --data FOLDER",
		Short: "Take one keeper's part in a founding, on that replica's machine",
		Long: `Take one keeper's part in founding the network that FOLDER/plan.json describes.

Run this on your replica's machine, up to three times. Each time it writes a file
into FOLDER for you to send to all the other keepers, and names those that you must
have from them before you run it again. Nothing in FOLDER is secret.

The last time it prints the network's id. Compare that with every other keeper's, by
voice or face to face, before anybody starts a replica.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			founder.Folder = args[0]
			founder.Keeper, err = keyfile.ParsePublic(*keeper)
			if err != nil {
				return command.Usagef("--keeper: %w", err)
			}
			progress, err := founder.Join()
			if errors.Is(err, ceremony.ErrFounded) {
				return command.WithHint(err, "start the replica; with no data folder it copies the ledger from the others")
			} else if err != nil {
				return command.WithHint(err, "check the folders, the flags and the files that were copied, and run this again; "+
					"only if a card or a deal is still blamed must all keepers start again, with empty keys and data folders and only the plan")
			}
			writeProgress(cmd.OutOrStdout(), founder, progress)
			return nil
		},
	}
	keeper = addFounderFlags(cmd, &founder)
	cmd.MarkFlagRequired("keeper")
	return cmd
}

func addFounderFlags(cmd *cobra.Command, founder *ceremony.Founder) (keeper *string) {
	flags := cmd.Flags()
	flags.IntVar(&founder.Number, "number", 0, "your replica's place in the plan, from 1")
	keeper = flags.String("keeper", "", "the public `KEY` of your offline key, which \"quorumglass key new\" makes")
	flags.StringVar(&founder.KeysDir, "keys", "", "the `folder` for the replica's secrets")
	flags.StringVar(&founder.DataDir, "data", "", "the replica's data `folder`")
	for _, name := range []string{"number", "keys", "data"} {
		cmd.MarkFlagRequired(name)
	}
	return keeper
}

// writeRound says which of a ceremony's files must be carried next.
func writeRound(w io.Writer, folder string, wrote, awaits []string) {
	for _, name := range wrote {
		fmt.Fprintf(w, "Send %s to every other keeper.\n", filepath.Join(folder, name))
	}
	if len(awaits) > 0 {
		fmt.Fprintf(w, "Run this again when the folder also has %s.\n", strings.Join(awaits, ", "))
	}
}

func writeProgress(w io.Writer, founder ceremony.Founder, progress ceremony.Progress) {
	plan := progress.Plan
	fmt.Fprintf(w, "You are replica %d of %q, at %s. %d of its %d replicas must agree.\n",
		founder.Number, plan.Name, plan.Replicas[founder.Number-1].Address, plan.Signers, len(plan.Replicas))
	writeRound(w, founder.Folder, progress.Wrote, progress.Awaits)
	if progress.Genesis == nil {
		return
	}
	fmt.Fprintf(w, "Founded network %x\n", progress.Genesis.ID())
	fmt.Fprintf(w, "Its genesis file is %s\n", filepath.Join(founder.Folder, "genesis.json"))
	fmt.Fprintf(w, "Check that every other keeper has the same id, and keep an offline copy of %s.\n", founder.KeysDir)
}
