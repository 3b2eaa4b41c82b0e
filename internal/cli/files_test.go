package cli

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
)

func TestCommandsKeepWhatIsThere(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run("key new keeper.key")
	s.Refused(command.ExitError, "exists already", "settings propose keeper.key --min-stake 5")
	s.Run("settings propose change.json --min-stake 5")
	s.Run("settings propose change.json --min-stake 6")

	s.Refused(command.ExitError, "nothing to back up", "console backup polls.sqlite --dir mistyped")

	s.Refused(command.ExitError, "9 replicas", "devnet --replicas 9")
	s.Refused(command.ExitError, "delete what it left", "devnet")
	unlock, err := lockDevnet(t.Context(), filepath.Join(s.Dir, "devnet"))
	if err != nil {
		t.Fatal(err)
	}
	defer unlock()
	s.Refused(command.ExitError, "running already", "devnet")
}

func TestGenesisIsFetchedFromTheNextGateway(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run("genesis fetch --genesis fetched.json --gateway http://127.0.0.1:1," + strings.Join(s.Network.GatewayURLs(), ","))
}
