package nodecmd

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func signBoxCommand() *cobra.Command {
	return command.User(&cobra.Command{
		Use:   "sign-box SHARD BOX-KEY ADDRESS",
		Short: "Vouch for your box in a new shard, with the keeper's key of --key; this needs no network",
		Long: `Sign the public key of the box that you will run in a new shard, with the keeper's key
of --key. Shards are numbered from 0, and a new one takes the next number. Send the line
that this prints to whoever runs "quorumglass settings propose --add-box".`,
		Args: cobra.ExactArgs(3),
	}, func(_ context.Context, s *command.Session, args []string) error {
		shard, err := strconv.Atoi(args[0])
		if err != nil || shard < 0 || shard >= genesis.MaxShards {
			return command.Usagef("the shard is %q; want a number from 0 to %d", args[0], genesis.MaxShards-1)
		}
		public, err := keyfile.ParsePublic(args[1])
		if err != nil {
			return command.UsageError{Err: err}
		}
		key, err := s.Key()
		if err != nil {
			return err
		}
		return s.Print(boxView{genesis.NewBox(key, shard, public, args[2])})
	})
}

type boxView struct{ genesis.Box }

func (v boxView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "%x,%s,%x\n", []byte(v.Key), v.Address, []byte(v.Signature))
}

// shardChanges are what a proposal does to the shards.
type shardChanges struct {
	boxes, moves   []string
	closed, opened []uint
}

func (c *shardChanges) addFlags(flags *pflag.FlagSet) {
	flags.StringArrayVar(&c.boxes, "add-box", nil, "a box of a new shard, as the `line` that sign-box prints; give one for each keeper, in the replicas' order")
	flags.StringArrayVar(&c.moves, "move-box", nil, "a box's new address, as `KEY,ADDRESS`")
	flags.UintSliceVar(&c.closed, "close-shard", nil, "the `numbers` of shards that should get no new polls")
	flags.UintSliceVar(&c.opened, "open-shard", nil, "the `numbers` of closed shards that should get polls again")
}

// apply leaves the settings' own list as it is.
func (c *shardChanges) apply(settings genesis.Settings, roster genesis.Roster) ([]genesis.Shard, error) {
	if len(c.boxes)+len(c.moves)+len(c.closed)+len(c.opened) == 0 {
		return settings.Shards, nil
	}
	var shards []genesis.Shard
	for _, shard := range settings.AllShards() {
		shards = append(shards, genesis.Shard{Boxes: slices.Clone(shard.Boxes), Closed: shard.Closed})
	}
	if len(c.boxes) > 0 {
		added, err := parseBoxes("add-box", c.boxes)
		if err != nil {
			return nil, err
		}
		shards = append(shards, genesis.Shard{Boxes: added})
	}
	for _, move := range c.moves {
		if err := moveBox(shards, move); err != nil {
			return nil, err
		}
	}
	for _, number := range slices.Concat(c.closed, c.opened) {
		if number >= uint(len(shards)) {
			return nil, command.Usagef("there is no shard %d: they are numbered from 0 to %d", number, len(shards)-1)
		}
		shards[number].Closed = slices.Contains(c.closed, number)
	}
	if err := roster.CheckShards(shards); err != nil {
		return nil, command.UsageError{Err: err}
	}
	return shards, nil
}

func parseBoxes(flag string, lines []string) (boxes []genesis.Box, err error) {
	for _, line := range lines {
		parts := strings.Split(line, ",")
		if len(parts) != 3 {
			return nil, command.Usagef("--%s %s: want KEY,ADDRESS,SIGNATURE, as `settings sign-box` prints it", flag, line)
		}
		key, badKey := keyfile.ParsePublic(parts[0])
		signature, badSignature := hex.DecodeString(parts[2])
		if err := errors.Join(badKey, badSignature); err != nil {
			return nil, command.Usagef("--%s: %v", flag, err)
		}
		if err := checkAddress(flag, parts[1]); err != nil {
			return nil, err
		}
		boxes = append(boxes, genesis.Box{Key: genesis.Hex(key), Address: parts[1], Signature: signature})
	}
	return boxes, nil
}

func moveBox(shards []genesis.Shard, move string) error {
	keyText, address, _ := strings.Cut(move, ",")
	key, err := keyfile.ParsePublic(keyText)
	if err != nil {
		return command.Usagef("--move-box %s: want KEY,ADDRESS: %v", move, err)
	}
	for _, shard := range shards {
		if at := slices.IndexFunc(shard.Boxes, func(b genesis.Box) bool { return string(b.Key) == string(key) }); at >= 0 {
			shard.Boxes[at].Address = address
			return checkAddress("move-box", address)
		}
	}
	return command.WithHint(command.Usagef("--move-box: the settings have no box with the key %s", keyText), "a box inside a replica moves with that replica")
}

func writeShards(w io.Writer, shards []genesis.Shard) {
	for number, shard := range shards {
		state := "open"
		if shard.Closed {
			state = "closed"
		}
		if shard.Inner() {
			state += ", inside the replicas"
		}
		fmt.Fprintf(w, "shard %d\t%s\n", number, state)
		for i, box := range shard.Boxes {
			fmt.Fprintf(w, "  box %d\t%x,%s\n", i+1, []byte(box.Key), box.Address)
		}
	}
}

// parseShards reads founding's --shard flags.
func parseShards(lists []string) (shards [][]string, err error) {
	for _, list := range lists {
		addresses := strings.Split(list, ",")
		for _, address := range addresses {
			if err := checkAddress("shard", address); err != nil {
				return nil, err
			}
		}
		shards = append(shards, addresses)
	}
	return shards, nil
}
