package auditcmd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

func CheckpointCommand() *cobra.Command {
	get := command.Network(&cobra.Command{
		Use:   "get",
		Short: "Print the log's latest checkpoint, with the replicas' signatures",
		Args:  cobra.NoArgs,
	}, getCheckpoint)
	compare := command.User(&cobra.Command{
		Use:   "compare FILE FILE",
		Short: "Check that two checkpoints are of one history, or name who signed both",
		Long: `Check that two checkpoints are of one history. If they are not, the ledger has
forked, and this names the replicas that signed both.

Each FILE is a checkpoint, a receipt, or an archive's proof.json or checkpoint.json.
Checkpoints of different sizes need a gateway to join them.`,
		Args: cobra.ExactArgs(2),
	}, compareCheckpoints)
	return command.Group("checkpoint", "Check that everybody is shown the same log", get, compare)
}

type checkpointView struct {
	Checkpoint string `json:"checkpoint"`
}

func (v checkpointView) WriteText(w io.Writer) { io.WriteString(w, v.Checkpoint) }

func getCheckpoint(ctx context.Context, s *command.Session, c *client.Client, _ []string) error {
	latest, err := c.Checkpoint(ctx, "")
	if err != nil {
		return err
	}
	return s.Print(checkpointView{latest.GetCheckpoint()})
}

type comparisonView struct {
	Sizes [2]int64 `json:"sizes"`
}

func (v comparisonView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "The checkpoints, of %d and %d events, are of one history.\n", v.Sizes[0], v.Sizes[1])
}

func compareCheckpoints(ctx context.Context, s *command.Session, paths []string) error {
	g, err := s.Genesis()
	if err != nil {
		return err
	}
	network, err := evidence.NewNetwork(g)
	if err != nil {
		return err
	}
	var files [2]*api.GetCheckpointResponse
	var v comparisonView
	for i, path := range paths {
		var eras []*api.LogProof
		files[i], eras, err = readCheckpoint(path)
		if err != nil {
			return err
		}
		then, err := network.Then(files[i].Checkpoint, eras...)
		if err != nil {
			return command.WithHint(command.CheckError{Err: fmt.Errorf("%s: %w", path, err)}, `"quorumglass genesis fetch" gets the genesis file with its later eras`)
		}
		tree, err := then.Checkpoint(files[i].Checkpoint)
		if errors.Is(err, client.ErrFork) {
			return err
		} else if err != nil {
			return command.CheckError{Err: fmt.Errorf("%s: %w", path, err)}
		}
		v.Sizes[i] = tree.N
	}
	if v.Sizes[0] > v.Sizes[1] {
		files[0], files[1] = files[1], files[0]
	}

	// The later file may hold the proof that joins them.
	err = network.CheckExtension(files[0].Checkpoint, files[1])
	if err != nil && !errors.Is(err, client.ErrFork) && !errors.Is(err, client.ErrLost) {
		err = joinCheckpoints(ctx, s, files[0].Checkpoint, files[1].Checkpoint)
	}
	if err != nil {
		return err
	}
	return s.Print(v)
}

func joinCheckpoints(ctx context.Context, s *command.Session, earlier, later string) error {
	c, err := s.Connect()
	if err != nil {
		return err
	}
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	err = c.Compare(ctx, earlier, later)
	if errors.Is(err, client.ErrFalseAnswer) {
		return command.WithHint(err, "this gateway's log does not hold the longer checkpoint; ask the gateway that gave it")
	}
	return err
}

// readCheckpoint finds the checkpoint in a file, and any proof of how it extends an earlier one.
func readCheckpoint(path string) (_ *api.GetCheckpointResponse, eras []*api.LogProof, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	if !bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
		return &api.GetCheckpointResponse{Checkpoint: string(text)}, nil, nil
	}
	found, receipt := new(api.GetCheckpointResponse), new(api.Receipt)
	if err := errors.Join(api.FromLaterJSON(text, found), api.FromLaterJSON(text, receipt)); err != nil {
		return nil, nil, fmt.Errorf("%s holds no checkpoint: %w", path, err)
	}
	if found.Checkpoint == "" {
		found.Checkpoint = receipt.GetProof().GetCheckpoint()
	}
	return found, receipt.Eras, nil
}
